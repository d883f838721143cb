# Moving a gateway's customers to a new seed

**The problem.** One seed held all of a firm's money for ever. A firm must be able to replace it, on a schedule or after a leak, without stopping.

| Question | Chosen | Instead of |
| --- | --- | --- |
| May a payment spend from old and new addresses together? | No. Old outputs are swept first | Several signers for one payer. A desk and a payee's firm both check that there is one, and that it is the one announced |
| Who signs a sweep? | The transaction that signs all payments, for each old output that an order brings up | A transaction of its own. With a million customers, one who wants to pay would then wait for its turn, and not for one ledger |
| How are old outputs found? | Each output records its seed, which never changes, under an index | A queue of customers to sweep, which races with deposits that are posted late or deferred |
| What about an output under review? | It stays, and a refund of it is signed by the old key | Carrying the review over to the new output, which restored books would forget |
| What if only an old address is frozen? | The whole account is | Spending from the new one, which would make a change of seed a way around a freeze |
| Do ids change? | No. They come from the first seed for ever | New ids, under which an old idempotency key would pay again |

**Restored books** may be from before the change. If they followed the ledger without the new addresses, each sweep would look like a theft, and its output
would be missed. So a gateway adopts every seed that has a file, and moves all customers, before it follows. The price is that putting the file in place
is already the decision.

**A trap in the rescan.** It took a payment for the books' own if the output's owner had signed. A payment from a customer's new address to its old one
leaves no entry and fails that test, so it would have been credited again. The rescan now asks whether any of that customer's keys signed.

**One trial,** on a machine that was busy with other work, so its times are no benchmark. Two gateways on PostgreSQL had 100,000 customers, 5,000 of them with
money, and 30 clients paid without a pause. All customers were moved in 18 s, and all money was swept after 30 s. Each of 9,761 payments was confirmed, the
slowest in 392 ms against 207 ms before the change, and the books matched the ledger. What the index on outputs costs a gateway that never changes its seed has not
been measured.
