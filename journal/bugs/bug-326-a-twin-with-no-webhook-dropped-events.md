# Bug 326: a twin with no webhook dropped the other's events

**Who found it.** An independent test of the books and their webhooks.

**How it showed.** A firm added `[webhook]` to its twins one at a time, while events came faster than its back end took them. Of 6,000 payments, 2,000 to 4,000 were never told, and `pending_webhooks` was 0.

**The cause.** Twins share one cursor. The one with no webhook moved it past all events each second, as if it spoke for the firm.

**The fix.** Each gateway with a webhook keeps a row in `webhook_senders`. One without removes its own row, and passes over events only while the table is empty. Both happen under the cursor's lock.

A mere heartbeat would drop events whenever the twin with the webhook is down for longer than its limit. A long limit would keep events for a lone gateway whose section was removed on purpose. Naming the gateway tells those two apart.
The policy in the account's log would be the natural place, but its record cannot grow.

**The cost.** A migration, and a short transaction each second. If a firm's only gateway gets another host name as it loses its `[webhook]`, the next 7 days' events are kept as pending. A twin of an older version still passes over events.

**The test.** `tests/gateway/webhooks.test.js`, "wait for the twin that has a webhook", which failed before.
