# Bug 1145: a restart with a timeless file revokes a token only at one gateway

**Who found it.** A reading of the documents and the journal.

**How it showed.** A tool takes the newest token out, and fixes the file's `revision` and its time. After a restart, a twin still honours the token.

**The cause.** That file is the same, in every byte and in its time, as one that a restore has put back.

**It is open.** A reload does record the removal, since the process knows the file before. For a start, these ways were weighed, and none was built:

| Way | What stands against it |
| --- | --- |
| Count every such file as a removal | It fails closed, and is one condition in `policy/file.rs`. But each restored folder would revoke the later tokens at all twins, stop their payouts, and strike the later partners. The tests in `policy/tests.rs` hold the gateway to the opposite, since a restore must need no operator |
| Refuse to start | The same promise stands against it, and the token would still work at the twin |
| Note in the folder which file it last ran with | An image takes that note back too, as it should. But putting back only the file, or a folder without its spare copy, would count as a removal |

**The test.** "so does a restart" in `tests/gateway/policy_has_one_owner.test.js`, which is expected to fail.
