# When `gateway.toml` gets its next revision

**The problem.** A file with the log's `revision` counts as an edit of the newest, so the number says "this file has seen that policy". The gateway must write the number and record the policy,
and can die or be overtaken by a twin in between. [Bug 405](bugs/bug-405-an-overtaken-edit-undoes-a-revocation.md) showed that the order matters.

| Option | Verdict |
| --- | --- |
| The number first | It was the bug. An overtaken file keeps a number that it has not earned |
| The number first, and back again after a refusal | A crash before the refusal leaves it |
| The number last | It looked right. But in a stall an operator takes a mistaken edit back before it is recorded. The log then gets the mistake, and the corrected file passes for an older one, which is [bug 401](bugs/bug-401-a-rule-that-was-taken-back.md) again |
| The number last, and remember the edits in memory | The same, after a restart during the stall |
| **A comment first, which names the edit, and the number last** | Chosen. The file counts as numbered just if the log has an edit that it names. The comment travels with the text, and earlier programs ignore it |

A reload also knows what a start cannot: that this file has replaced the one in force. So a reload that only takes tokens away is recorded even if a tool has fixed the file's number and its time.
At a start, nothing tells such a file from an image. Its missing tokens are then refused only at that gateway, as [bug 220](bugs/bug-220-a-removed-token-still-worked.md) describes.
