# Bug 67: one lie about the time locked a wallet's money

**How it showed.** A node reported a time ten years ahead. The payment that was signed neither went through nor expired, and every later one
waited for its change.

**The cause.** The wallets bounded only how old a close time was. The Rust wallet took the lifetime from the same reply.

**The fix.** A time more than a quarter of a lifetime ahead of the machine's clock needs a sealed header, or else the next node is asked.
The lifetime comes from the genesis. A payment that an older version signed under a false time is no longer taken up at the opening, so its
inputs are free, and spending them makes it void.

**The test.** `tests/wallets/every_payment_comes_to_an_end.test.js`, whose three tests besides the controls failed before, and pass now. The
old payment is tested in the SDK alone. `a_slow_clock_does_not_stop_a_wallet.test.js` pays with a clock that is a day slow.

**The cost.** Opening a Rust wallet fetches the genesis. With a slow clock each reading of the time takes a proof, and the Rust wallet
cannot make that proof on a network that has been restarted. There the clock must be set.
