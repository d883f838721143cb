# What became of the known faults of gateways

A reading of the documents, the journal and the tests of release 0.2.0 listed faults that had no test. These are the verdicts on those about answers, tools and partners' allowances.

| The fault | Verdict |
| --- | --- |
| Keys that restored old books had forgotten pay after the upgrade | Mended, but for two cases of an operator who is wrong: [bug 330](../bugs/bug-330-forgotten-keys-pay-after-the-upgrade.md) |
| An upgrade with the wrong database opens an empty account | Mended, also in a new folder: [bug 333](../bugs/bug-333-an-upgrade-with-the-wrong-database.md) |
| A partner claims any remittance to the reserve as a redemption | Mended, also for what 0.2.0 took: [bug 335](../bugs/bug-335-a-fee-became-a-redemption.md) |
| Of two refunds of one remittance, one was `declined` | Not seen again. [Bug 509](../bugs/bug-509-a-lagging-sender-declined-a-refund.md) gives just that answer, and is mended |
| A lying node causes a false `insufficient_funds` for money of the genesis | Mended, unless all listed nodes lie to books from before accounts: [bug 534](../bugs/bug-534-a-lying-node-refused-funds-of-the-genesis.md) |
| A copy shows a balance from before a confirmed payment | Mended, unless its nodes lag with it: [bug 537](../bugs/bug-537-a-lagging-copy-shows-an-old-balance.md) |
| A gateway that runs through a restart shows lost ledgers | Mended by the same check, from the new chain's first ledger on |
| Nothing tells of a lost answer that was never saved | Mended: [bug 1141](../bugs/bug-1141-a-lost-answer-was-never-told.md) |
| After an overload, honest remittances get `too_many_look_ups` | Reproduced with an outage, and mended: [bug 1142](../bugs/bug-1142-an-outage-used-up-the-look-ups.md) |
| Reconciliation passes money that was moved between two customers | Open if the encoded balances are forged too: [bug 1149](../bugs/bug-1149-reconciliation-misses-a-forged-transfer.md). Otherwise mended: [bug 1150](../bugs/bug-1150-reconciliation-missed-the-view.md) |
| The printed log does not mark a payment that lapsed | Mended: [bug 1143](../bugs/bug-1143-a-lapsed-payment-read-as-paid.md) |
| Four late mends had no test | A funding under review has one. A dropped decision on a treasury order, an older file that struck partners, and an expired quote of the firm's own desk still have none of their own |
| A remittance's first answer lacks the beneficiary if the partner is silent | Left. Only the partner has the name, and holding the answer back would hide a payment that has been made. `slow_partners.test.js` shows that the webhook never changes |
| A partner's unpaid offers hold up a payment request | They delay its payment, but no longer prevent it: [bug 1151](../bugs/bug-1151-unpaid-offers-hold-up-a-request.md) |
| A token that a timeless file drops works at a twin | Open at a restart, where nothing can tell it from a restore: [bug 1145](../bugs/bug-1145-a-restart-revokes-a-token-only-locally.md) |
| An upgrade frees credits if it learns of a loss during its sweep | Mended earlier, and now tested by `tests/releases/late_loss.test.js` |
| A partner that claims a prefix hears numbers, and can say that it has them | It has no fix within Trellis: [bug 1146](../bugs/bug-1146-a-partner-can-claim-any-number.md) |
| A partner can test many numbers, and a restore resets the counts | The numbers are settings. The reset is open: [bug 1147](../bugs/bug-1147-a-restore-renews-a-partners-allowance.md) |
| A lone gateway takes itself for a rival | Mended: [bug 538](../bugs/bug-538-a-lone-gateway-took-itself-for-a-rival.md) |
| A row that cannot be converted stops the upgrade after its sweep | [Mended](../tools-check-before-they-destroy.md). A base that does not fit in memory also fails at that trial, while the old program still runs. Millions of payments have not been tried |
| Senders, or one caller of a route, use up a firm's look-ups | The route can name its sender. The rest is open: [bug 1144](../bugs/bug-1144-senders-use-up-a-firms-look-ups.md) |
| A stolen seed opens the records from before its replacement | No fix exists. Empty books must be rebuilt from the seeds and the ledger alone, and every member has the ledger. A thief with a seed has all that this rebuild has for that seed's records. Keys that are destroyed as time passes (forward secrecy) would make a lost database lose the balances. Writing the books anew under the next seed takes no ciphertext back from the members |
| A desk that breaks its quotes is passed over only until a restart | Mended: [bug 1148](../bugs/bug-1148-a-restart-forgives-a-desk.md) |
| A sponsor certifies another gateway under its firm's name | It is paid only if it comes first, but is still heard: [bug 1464](../bugs/bug-1464-a-sponsor-certifies-another-gateway.md) |
