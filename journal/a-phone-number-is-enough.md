# A phone number is enough

**The problem.** A sender had to name the payee's firm and the desk. Asking every firm told them all the number. Two firms could have one number for different people. And the limit on
look-ups counted only unpaid payees, so a reviewer bought 3,000 names for 30 dollars in 20 s. Of the options below, only the chosen ones were built.

## Who is asked

| Option | Against it |
| --- | --- |
| A central directory, as Mojaloop has | It hears every look-up, and the network has no hub |
| Hashes of numbers on the ledger | A country has about a billion numbers, so all can be tried |
| **Each firm tells its partners its prefixes** | A firm can claim too much |

So a partner is believed for one country, unless the operator says more. A rival in the payee's country still hears the number, and can say that it has it. A look-up therefore gives
every firm that says so, names those that were silent, and chooses none.

## The token

A stored token would be lost in a restore. An encrypted id would hide the payee's number from the sender's screening and records. So the token is a keyed hash of the partner, the number, the id
and the name, and the remittance still names the number. The name is in it because a firm may use numbers as ids.

## The limits

| Option | Against it |
| --- | --- |
| Count paid payees in the old allowance | It would stop honest remittances at 1,000 new payees a day |
| Let only large payments lift the count | No default suits all assets |
| **Limit what a partner is told, and never what it pays** | Beyond the limit, a remittance that names no beneficiary has `(withheld)` in its record |

Look-ups count apart from unpaid payees. Where two firms serve one prefix, each honest look-up is a miss at one of them, and would otherwise soon stop remittances to it.
A declined beneficiary also gives a name away to whoever tries a list, so wrong names are limited too. A partner can still learn that a number is a customer's by paying it.

## The best quote

Taking the first answers would favour the nearest desk, so all get the same second. A quote sets no money aside, so a desk could always win with a price that it never honours.
Reserving money for quotes would let any partner tie it up for nothing. Such a desk is passed over instead, for a time that grows fourfold.

## Lists

Medians of 100 requests, from `node gateway/list_load.js` on PostgreSQL and six cores of a busy machine. None took over 34 ms.

| Customers | A page of 100 | A page of 1,000 | The back office's page | A look-up |
| --- | --- | --- | --- | --- |
| 1,000 | 5.8 ms | 16.9 ms | 8.1 ms | 8.8 ms |
| 1,000,000 | 3.7 ms | 12.1 ms | 4.4 ms | 8.1 ms |

## A request that has just expired

Paying another firm's expired request got `partner_unavailable`. The payee's firm went by its last ledger, which on a resting network is seconds old. It sent an authorization that had
already expired, and the sender waited out its 10 s. Now that firm first waits for a ledger that is past the expiry, if that is less than 0.7 s away. A slower ledger can still lose that race.

## A request that expires while it is being paid

The wait of 0.7 s above lost the race to a slow ledger, to screening, and to a slow desk. The payee's firm now authorizes first. If the request expires within the 5 s of that authorization, it answers only once the request is paid or a ledger is past its expiry.
`tests/gateway/slow_partners.test.js` shows it with a slow desk. A partner that keeps making offers which it never pays can still hold up a request whose code it has.
