# Bug 321: a key shared its caller's buffer

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** `new Key(buffer)`, and the caller then wipes that Buffer. `exportSeed()` gives zeros. Money paid to the key's address is lost.

**The cause.** A Node `Buffer`'s `slice` is a view, and not a copy.

**The fix.** The key copies its seed. The decoder had the same flaw, and copies too.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which fails on release 0.2.0.
