# Bug 220: a token that was taken out of the file still worked

**How it showed.** A tool writes `gateway.toml` with a fixed `revision`. Someone adds a token, and the tool later writes its own file again. The gateway took that for a restored file, warned, and went on honouring the token.

**The cause.** [The log alone said which tokens are in force](../migrating-to-accounts.md), and a guess said whether a file was new. A wrong guess failed open.

| Option | Against it |
| --- | --- |
| Record every missing token as revoked | A twin that restarts before its file is updated, or any restored image, cuts off the newest token at all gateways |
| Only refuse, at that gateway, what its file lacks | The log keeps the token, so its payouts go on, and a restored folder that has it brings it back |
| **Refuse at that gateway, and also record a file that was written after the last edit and only takes away** | A new token must be in each twin's file, as it had to at `5c0b2fb9`. A restore that drops the files' times may revoke newer tokens |

A wrong guess now costs access, and never gives it. One case is left: if a tool fixes the file's time too, nothing tells it from an image. The token is then refused by each gateway that has that file, but stays in the log.

**The tests** are the two of `operating.test.js` that use `withTokenTakenOut`. Both got 200 before the mend. The test of twins had expected a new token to work where the file lacked it, and now expects 401.
