# Bug 153: one payroll used up a firm's look-ups

**How it showed.** An employer sent 1,100 remittances to stale numbers at one partner. After about 1,000, another customer's remittance to a valid new payee got `partner_unavailable`, for the rest of the day.

**The cause.** A firm lets each partner ask about 1,000 new payees a day that it does not pay, so that nobody collects its customers' names by trying numbers. That was one number for the partner's whole firm,
and running out had no error code of its own.

**The mend** has three parts.

- Rows of [payouts](../payouts.md) count against a second allowance, `unpaid_payout_payees_per_day`, which the payee's firm sets. The default of 10,000 is for payrolls of 500,000 with one stale number in 100.
- An offer carries its sender's pseudonym, and a sender must leave as much of an allowance free as it has used. The first gets half, the second a quarter, and so on. The first part alone would have left the bug for
  a back end that loops over `/v1/remittances`, and between two employers' payouts.
- Running out is `too_many_look_ups`, with the status 429.

The partner itself says whether an offer is a payout's, and whose it is, so a hostile one has both allowances. That is why an offer under the second never yields a name before it is paid.
Such a partner can still learn whether 11,000 numbers a day are customers', where it was 1,000. A firm that minds can lower the setting.

**What is left.** Ten senders who each use up their share leave nothing for an eleventh. `GET /v1/firms/{firm}/payees/{payee}` names no sender, so it can still use up the first allowance.

**The tests.** "one customer's stale numbers do not stop another's remittance" was expected to fail, and did. It asked only for another code than `partner_unavailable`, which the new code alone would have given, so it now asks for `confirmed`.
`payouts.test.js` has the same for payouts.
