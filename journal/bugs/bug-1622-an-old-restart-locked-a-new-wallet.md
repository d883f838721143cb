# Bug 1622: an old restart locked a new wallet

**Who found it.** An independent attempt to break the mend of bug 1364, which had caused it.

**How it showed.** A new key's first payment in a second asset got "journal behind". The network had been restarted before the key was made, the wallet lacked that restart, and its nodes had forgotten that time.

**The cause.** To save a request, a journal's first check did not look for restarts. A later one found the restart, took it for new, and read history again from before it.

**The fix.** The first check looks too, at each node that it reads. Asking only one, to save requests, caused [bug 1721](bug-1721-a-left-out-node-hid-an-old-restart.md).

**What is left.** A journal from 0.2.0 has noted no restart. At such nodes it can ask for a `resume` once, as in [bug 1522](bug-1522-a-whole-journal-is-called-behind.md). That follows from the code, and was not staged.

**The test** is in `tests/operating/a-wallets-care-about-restarts-stops-no-payment.test.js`, and failed for both wallets before the fix.
