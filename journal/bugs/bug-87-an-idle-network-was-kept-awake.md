# Bug 87: a firm that was down kept an idle network awake

**How it showed.** With one firm of five down, an idle network closed a ledger every 2 s, and not every 8.

**The cause.** A node that lacks a link to a voter that it may need keeps asking for relays. It did so with a reminder, and a reminder tells peers that
its slot is wanted.

**The fix.** A resting node renews its relays without a reminder, and a request for relays no longer ends a rest. A node that does want the slot says so
with `Due`.

**Test.** `an_idle_network_rests_as_long_with_a_firm_down`, which closed 40 ledgers in 80 s before.

**Cost.** Up to two more small messages with each request for relays.
