# Bug 1702: a copy with a slow clock quoted a withdrawn price

**Found by** an independent check of clients' requests against the promises. Release 0.2.0 has it too.

**How it showed.** A desk had a copy on another database, whose clock was 3 s slow and whose nodes were out of reach for 2.5 s. Meanwhile the rate went from 130 to 100. A quote that was asked for after that `PUT` had been answered had 130, and the desk paid it.

**The cause.** The `PUT` is answered a second after its ledger, so the desk quoted at once if its last ledger was less than a second old. That compared the validators' clock with its own, and so the second grew by its clock's error.

**The fix.** The desk now also needs a proof that compares no two clocks. An append that it signed after a question came shows that its books have every ledger from before that question. It notes when that question came, by the steady clock, and quotes at once only for a second from then. The old test stays, since the steady clock stands still while a machine is suspended. So the desk waits in every case in which it did before.

**What it costs.** A quote takes one ledger, and perhaps an empty append, unless another has done so in the last second. Before, that was so only on a resting network. A remittance at a desk's known price asks for no quote.
On a local network that was closing ledgers, the median of 20 quotes, 1.5 s apart, went from 11 or 12 ms to 73 to 76, in three alternating runs on a shared machine. A copy beside a busy gateway can now hardly quote ([bug 1782](bug-1782-a-starved-copy-cannot-quote.md)).

**What was not changed.** A trade with no quote still gets its second of grace by the machine's clock (`PriceBoard::honours`). By reading, a slow clock stretches that only until the copy has posted the append with which the `PUT` ends, and for the 250 ms in which a trade that it has checked by then must be decided. The sender must also still offer the old price. Nobody has staged that.

**The test** is `tests/gateway/a_slow_clock_quotes_no_old_price.test.js`. It failed before the fix.
