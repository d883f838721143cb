# Bug 537: a lagging copy shows an old balance

**Who found it.** An independent test of suspected faults of gateways. It is what is left of [bug 190](bug-190-a-lagging-copy-denies-a-remittance.md).

**How it shows.** A copy of a gateway on a database of its own hears no node for 3 s. It shows 1,000 that the other copy has spent, and says `not_found` of a new customer.

**The cause.** Twins learn of each other's answers through their database. Copies on two databases have only the ledger, and a read does not wait for that.

**It is open.** No payment or refusal rests on such a read any more, since those wait for [the present](the-present-and-grounds.md). These ways to mend reads were weighed, and none was built:

| Way | Against it |
| --- | --- |
| Each read waits for a witness | A read would take a ledger, and none would be answered in a stall. A copy's witnesses would also beat the other copy's payments in the conflict check |
| Refuse reads after 2 s without a node | To a lone gateway whose nodes hang, that looks the same, and its books are right. It would lose its reads, and a copy would still be wrong for 2 s |
| Do either only once another copy has been seen | The copy in this case has seen no other since it started |
| A back end names the last ledger that it knows of, as it can at a node | It is exact and costs nothing. But it adds to the API, and helps only back ends that use it. This is the one to try next |
