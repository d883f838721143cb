# Bug 419: a partner can rewrite a restored beneficiary (partly open)

**Found by** an independent test of suspected faults.

**How it shows.** A sender is restored from before a remittance that named no `beneficiary`. The payee's firm gives back another name than it gave at first, and the sender's record shows that one, with no mark. No money moves.

**Cause.** The sender's record has the hash of the details as they were sent. The name comes after that record, so nothing that outlasts a restore covers it.

**Fix.** The [spare copy](../the-spare-copy.md) keeps the name, so restored books do not ask for it. That is tested in `tests/gateway/details_outlast_a_restore.test.js`.

The fault stays if the copy is lost too. For that, these mends were weighed. Only the second was built, and it was undone.

| Mend | What stands against it |
| --- | --- |
| Record the name's hash when it comes | It takes a new kind of record, which an older twin cannot read |
| Leave the name out after a restore | The test of this bug then passed, but "a restored firm gets the details of remittances and refunds back" failed. Every honest firm would lose names that the travel rule makes it keep, which is worse |
| Mark every name that is fetched again | A restored payment no longer reads as it did, also with an honest partner |
| Send the payee's firm a keyed hash of the name, to keep and give back, and mark only names that lack it | The best of these. It doubles the questions for each such remittance, and adds a write at the payee's firm. Both firms must know the new message |

Until then, a sender that gives a `beneficiary` is safe, since its own hash covers that.

**Test.** `tests/gateway/slow_partners.test.js`, expected to fail: "after the sender's restore, the payee's firm cannot name another beneficiary".
