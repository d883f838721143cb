# Bug 1522: a whole journal is called behind, on nodes that forget history

**Open.** No mend has been tried.

**Who found it.** An independent test of upgrades.

**How it showed.** All of a wallet's nodes had forgotten the time since its last check. Though its journal had every payment, it asked for a `resume` before it paid in a second asset, after a payment that left no change,
and in the SDK after release 0.2.0 was killed in a rush. Release 0.2.0 paid in all three.

**The cause.** That of [bug 614](bug-614-an-old-unanswered-payment-locks-a-wallet.md). Without a baton only the history can show that no copy of the journal has paid, and that history is gone.
To pay all the same would let a restored journal pay twice. A wallet that pays away all it has meets this after each long pause.

**The test.** `tests/wallets/forgotten_history_stops_no_wallet.test.js` has one that is expected to fail.
