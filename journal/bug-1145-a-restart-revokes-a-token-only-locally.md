# Bug 1145: a restart with a timeless file revokes a token only at one gateway

**Who found it.** A reading of the documents and the journal.

**How it showed.** A tool takes the newest token out, and fixes the file's `revision` and its time. After a restart, a twin still honours the token.

**The cause.** That file is the same, in every byte and in its time, as one that a restore has put back.

**It is open.** No rule can treat the two differently. Recording the removal in both cases would let every restored folder revoke the later tokens and strike the later partners, which breaks the promise that a restore needs no operator. A reload does record it, since the process knows the file before.

**The test.** "so does a restart" in `tests/gateway/policy_has_one_owner.test.js`, which is expected to fail.
