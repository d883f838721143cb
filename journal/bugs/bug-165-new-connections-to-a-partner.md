# Bug 165: long remittances to one partner stop for good

**How it showed.** In `tests/gateway/poison.test.js`, 500 back ends each sent remittances with 16 KB of details. About 60 a second were confirmed, and after 5,204 none, while both gateways were idle.

**The cause.** A message to a partner now stays open for a ledger, so a burst opens hundreds of connections. Each is a stranger's until its first message has been read, and all strangers share 256 KiB a second.
500 such messages need 35 s, and each is closed after 10. Their retries then opened as many again.

**The mend.** The sender paces the bytes that it puts on new connections, and otherwise waits for one that is idle. Reading strangers faster would have weakened the port's defence. A fixed bound on long messages under way would have capped
the rate to a distant partner for good, where this only slows its rise.
