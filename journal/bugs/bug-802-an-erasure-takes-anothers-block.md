# Bug 802: an erasure gave another customer's block to the erased one

**Found by** an independent test of a recorded cluster.

**How it showed.** A number went from Ann to Bob, and Bob was blocked by it. After Ann was erased, the audit log said that she was blocked.

**The cause.** The erasure put her id in place of any number that she had ever had.

**The fix.** The number becomes `(erased)`, as it does in a body.

The log cannot tell who had a number when, since a `PUT` in it may have failed. So a change of controls by number gets a second entry, with the customer's id, which says who was blocked.

**What it costs.** That entry. Older entries have none, but the account's records have their blocks.

**The test** is "takes a number out of any path, and gives the erased customer no other's entries", in `tests/gateway/erasure.test.js`.
