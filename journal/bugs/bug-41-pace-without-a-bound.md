# Bug 41: validators passed a `ledger_ms` that halts the network, or crashes every node

**How it showed.** With a window of one slot, a motion for `ledger_ms=3000000` was endorsed. No later motion could pass, since each lapses after ten
minutes. Near 2^64, every node panicked on an addition.

**The cause.** Nothing bounded `ledger_ms` once the window was 1.

**The fix.** `Charter::check_pace` allows at most a minute, and at most two fifths of `max_lifetime_ms`, since wallets give a payment half of that.
Validators endorse no motion that raises the pace past it, and `trellis genesis` founds no such network. It is not a rule of apply, so all old
history replays. A network that is slower already can still add nodes, and vote for any faster pace.

**The tests.** `validators_pass_no_pace_*` in `crates/sim/tests/sim/decisions_hold_against_one_firm.rs`, `tests/operating/no-motion-stops-the-ledger.test.js`,
and, for the bounds themselves, `no_pace_is_endorsed_at_which_edits_or_payments_would_expire_between_ledgers`.

**The cost.** No network can choose ledgers more than a minute apart.
