# Bug 48: expired payments blocked a lane

**How it showed.** After a stall of over 75 s, a node confirmed no new payment for 18 to 86 s, though the network was idle.

**The cause.** A payment in the lane's queue was never judged again. The lane's window grows only by what is confirmed, so expired payments left
its head four to a round trip, and new ones waited behind them.

**The fix.** After each ledger, a queued payment whose expiry the ledger's time has reached is judged and answered. That walk over the pending
payments was made already, so it needed no index by expiry.

**Tests.** `expired_payments_hold_no_lane_up.rs`, in the simulator.

**Cost.** One comparison for each queued payment and ledger.
