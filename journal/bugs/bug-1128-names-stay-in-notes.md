# Bug 1128: an erasure left names and local numbers in notes

**Found by** the test of bug 210.

**How it showed.** A name, or a number without its country code, stayed in a note or a reason in the audit log.

**The cause.** The erasure knew only whole numbers.

**The fix.** It takes out every note on the customer's reviews, and any note or reason with one of its names of two or more words, or the last seven digits of one of its numbers.

**What it costs.** A note about a namesake goes too. A nickname or half a name in a note about somebody else stays: the gateway was never told the nickname, and taking every note with half a name was bug 902. A test of that is expected to fail.

**The test** is "go from what staff typed", in `tests/gateway/lost_or_erased.test.js`.
