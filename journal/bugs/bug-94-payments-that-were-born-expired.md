# Bug 94: a gateway signed payments whose lifetime was used up

`tests/gateway/faults_and_restores.test.js` wants 90% of its remittances to go through, and once got 662 of 763. That was put down to a busy machine.

**The cause.** We listed each remittance that failed, with the time that it had left when it was signed, beside the campaign's faults. Most had
been signed *after* their expiry, by up to 2.5 s, or had ended with `quote_expired` for a quote that the client never saw. A remittance's expiry is fixed when it is
quoted and announced. The campaign freezes a gateway for up to 9 s, and its payments last 5. Every request to that firm went to the frozen gateway, and waited.
When it woke, the sender signed them all, and each key was spent on a final `expired`. How many depended on which gateway the freeze hit.

**The fix.**

- If agreeing a remittance has taken over half of a payment's lifetime, nothing is signed. The answer is `partner_unavailable`, and the same key can be sent again.
- A partner's gateway that leaves a request unanswered for a second loses its place as the first to be tried.

**The test.** `tests/gateway/a_partner_hangs.test.js` got `expired` before, and passes now. The campaign is unchanged. We ran its schedule five times, by turns,
at a load of about 100:

| | Went through, of those that should |
| --- | --- |
| Before | 822 of 835, and 667 of 748, which is under 90% |
| After | 759 of 759, 727 of 731, and 867 of 870 |

**What it cost.** A partner that always takes over half a lifetime to answer can no longer be paid.

## Plain payments had the same fault

**How it showed.** On a busy machine, `tests/compliance/holds.test.js` once waited in vain for five held payments of one customer to be made.
That run kept no logs, so that this was its cause is inferred. We stopped all nodes for 2.2 s at a time during that wait, and the test
then failed in the same way in 3 runs of 3. No review was stuck. All were allowed, and their payments had expired, several of them signed
after their expiry, by up to 3.3 s.

**The cause.** A plain payment's expiry was fixed when its request arrived. It then waited up to 10 s for the screening service, and up to
10 s for the change of its payer's earlier payments. Payments that are released together wait for each other, and in that test they last 6 s.

**The fix.** Nobody has been told a plain payment's expiry before it is signed, so the transaction that signs it now sets it, as for sweeps
and freezes. Only a remittance brings an expiry along (`Pay::agreed_expiry_ms`).

**The tests.** Both of `tests/gateway/lifetimes.test.js` failed before, and pass now. `holds.test.js` is unchanged. With the same stops of the
nodes, the five payments were made in 6 runs of 6, on both databases. In one of those runs another of its tests did not end, since a remittance
that was signed with 4.7 s left expired during the stops.

**What it cost.** A payment that had to wait can stay pending that much longer after its request.

## Three more ways

An attack on these fixes found them by reading.

- A remittance's time was checked when its partners had answered. It could then still wait for the intake, the screening service or a frozen gateway of its own firm.
- That check went by the gateway's own lifetime, and not by the expiry that was agreed. A desk whose clock is slow could have a payment signed that had expired. And where
  half a lifetime is longer than a quote lasts, the client still got a final `quote_expired` for a quote that it never saw.
- The transaction that signs read the clock before it had waited for its connection and its lock.

**The fix.** That transaction reads the clock once it has the lock, and itself refuses a remittance that has used up half of the time from its reservation to its agreed
expiry. The answer is `partner_unavailable`, and the key and the money stay free. `quote_expired` is final only for a quote that the client gave.

**The tests.** Two of `payments_get_a_chance.rs` failed before and pass now, and the third is their control. The second test of `a_partner_hangs.test.js` gets `quote_expired` if that change is taken out. It holds a link up, and not a process: since
bug 24's mend a gateway that has stood still answers `try_later` when it wakes, so the first test no longer reaches this fix.

**What it cost.** A remittance whose quote is about to expire may be told to try again, and then gets `quote_expired`.
