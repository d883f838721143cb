# Bug 1782: a desk's copy beside a busy gateway cannot quote (open)

**Found by** an independent test of the mend of [bug 1702](bug-1702-a-slow-copy-quoted-a-withdrawn-price.md), which caused it.

**How it showed.** A desk had a copy on another database, beside a gateway that took 50 payments a second. A partner that reached only the copy got `partner_unavailable` after 5 s for 9 quotes of 10.
Before that mend, all 8 took 10 to 30 ms. With both within reach, 1 of 8 failed, and the partner then moved over. No answer was wrong.

**The cause.** A quote now needs an append of the gateway's own, and the busy gateway keeps the copy's out of the ledger. That copy's orders already waited for the same reason.

**Why it is open.** We keep the mend, since without it a desk can pay a price that it has withdrawn. These ways were weighed, and none was built:

| Way | What stands against it |
| --- | --- |
| Take a node's word for the newest ledger, as reads do | A lagging or lying node then makes the desk pay an old price. A read only shows an old balance |
| Let a witness pass the conflict check | It is a new rule of the ledger |
| Have the busy gateway pause for the copy | It hears nothing of appends that lose |

**The test** is `tests/gateway/a_starved_copy.test.js`, which is expected to fail. It is marked `racy`, since the copy gets through any gap between the other's appends. On today's engine, a copy next to its node gave all 14 quotes beside 250 payments a second. One that hears its node up to 200 ms late gave none of five.
