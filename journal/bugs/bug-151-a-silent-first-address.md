# Bug 151: a name's silent first address hid its second

**How it showed.** Each validator's name had two addresses, and the first dropped packets. No ledger closed in 45 s. It worked if the first address refused.

**The cause.** A node tried a name's addresses one after another, with no limit for each, so the first used up the handshake's 8 s at every try.

**The mend.** Each further address is tried 250 ms after the one before, beside it, and the first to connect wins (`node/src/links/dial.rs`).

**The test** is `a_silent_first_address_does_not_hide_the_second`. Its silent address is a listener whose queue is full.
