# Bug 240: remittances took 20 s after a restore

**What happened.** In `scheme-faults.toml` at 3,000 orders a second, a firm's database went back 10 s. Its remittances then had a p99 of 20.5 s, against a bound of 10.

**The cause.** A reply or a webhook waits up to 15 s for details that the other firm can give back. A gateway asked each partner for 256 in one message, but a reply has room for about 50, and the next message
waited for it. Across an ocean that is 250 a second, and those ten seconds had about 4,400 with the largest partner. It also asked for the oldest first, and only the newest had anybody waiting.

**The mend.** Each partner gets 32 messages of 40 at once, newest first. A credit's details are asked for as soon as it is saved, since only a debit's can still be on their way.
One run at 2,000 orders a second, with just that restore and the failover, on eight busy cores, gave 6.1 s at the worst firm after the restore, and 4.7 s after the failover. Both include 2 s without a database.
`tests/gateway/recalls.test.js` fails without the mend.

**Wrong guesses.** We first blamed the 10 s for which a copy of a request waits on an orphaned transfer, and then the 15 s themselves. Shortening those would only have sent webhooks without their details.
