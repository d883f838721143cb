# Bug 636: a stalled firm stays stalled after its partner is expelled

**Open.** A mend was built and taken out again, since no mend is safe without the firm's own consent.

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it shows.** A firm needs a partner that has died. The others expel that partner, so the map in force gives the firm a quorum. Its node stays stalled until the firm sends an edit of its own.

**The cause.** The ledgers up to the expulsion ran under the old map, so the node still wants the partner's seal on them.

**The attempt.** Peers sent the signed expulsion with the later changes of keys. The stalled node checked that the admins of a quorum of its map had signed it, struck the partner from its quorum set,
and still demanded a quorum's seals. In the simulator the firm then came back, also from an empty disk.

**Why it was taken out.** Take five firms that need four, and a sixth, E, that needs all five. Compare two runs:

1. The partner P is dead, and the other four honestly expel it.
2. P is well, and has closed ledger n with the other four. Those lie to E: they seal another ledger n, and sign an expulsion of P. P's messages to E are slow.

E hears the same in both. In the second, E and P are intertwined, so they are promised the same ledgers. That is the very protection for which E chose P. A rule that goes on in the first run forks E in the second.
Only a signature of E's or P's own admin tells them apart. One case is left to try: an expulsion that E's admin has itself signed.

**What the operator is told.** The status used to say only `waiting for centre-1`, as in a stall of the whole network. It now also names the validators that have `gone ahead`, and says which edit frees the firm.
`/v1/node` has them in `slot.left_behind_by`. That is no mend, and the list is only those peers' word. The last test of `tests/operating/a-node-shows-only-the-present-chain.test.js` follows the advice, and failed before.

**The tests.** `tests/open-bugs/ledger/bug_636_a_stalled_firm_stays_stalled_after_its_partner_is_expelled.py` is expected to fail.
`a_stalled_firm_goes_on_without_an_expelled_partner_once_its_own_admin_agrees`, in `sim`, has the way out.
