# Bug 58: one lying firm can fill every disk (open)

## How it shows

`max_firm_bytes` bounds a firm's bytes in one ledger, but several ledgers close each second, and by default every node keeps them all.
`quicker_ledgers_let_a_firm_store_no_more_junk_than_its_ceiling_in_a_second` shows a firm storing more than that ceiling each second, and is expected to fail.

## Why it is open

No mend was built. Two were weighed.

- **Honest leaders could list only so many bytes a second of each firm.** That needs no new rule, but the liar still fills the ledgers that it leads itself. And
  the only figure at hand is `max_firm_bytes`, which as a rate is a terabyte a day at its default.
- **The charter could have a rate, and the state a bucket for each firm,** as for the growth of outputs. A batch is stored whether or not its payments are
  applied, so the bucket must decide whether a proposal is valid, by the state one window earlier. That is a new version of the protocol, with a new field
  in the rulebook and in snapshots. It is the real mend.
