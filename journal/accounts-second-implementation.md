# A second implementation of accounts, and how it is tested

**The problem.** Protocol 2 adds about 200 lines of rules to `docs/protocol.md`. One implementation cannot show whether that text is complete, or whether the
rules keep the promise that a transfer settles whole, once, and only by consent.

**What was done.** The Go replay was written from the text and the vectors, without the Rust source. It matched all 29 ledgers and 36 refusals of the vectors at the first try.
The text was vague only where no header depends on it, such as the reason for a bare transfer, and those places are mended. The one dangerous gap was for wallets: it told a
co-signer to check only its span, but in format 4 a signature with an empty span still acts for an account.

**Why there is an audit beside the replay.** A replay shows that nodes follow the rules, and not that the rules are right. So `check/accounts.go` has none of them. It reads
each ledger's events, and asks only who had consented and what adds up. For the conflict check, the first plan was to compare the names of each pair of accepted appends. That
is the rule again. Instead each append decides a numbered order, which a clone or a restored writer picks too, and no order may be decided twice.

**The bounds.** The vectors reach none, and nor does a run at 20 errands a second. The trial `account-bounds` reaches them all on real nodes. It uses the largest ledgers,
which leave 1 MiB for events, so that 14 appends fill the shared half. In its first run ledgers passed over an append 42 times for room, and every header matched.

**A bound for each sponsor.** At first only each account's entries were bounded. A full account of four-move initiations encodes to 32 MB, so one member's 32 accounts could keep 1 GB in every
node's memory and snapshots. Now a sponsor's accounts share 131,072 entries. That alone would let one sponsored firm shut another out, so each account is sure of 2,048: at most 95 MB for a member.
The count is summed when it is needed, and only above 2,048, so the state keeps no total that could go wrong.

**What the first run found.** It had 1,070 appends, 439 settled transfers and 165 answers of `conflict`. Every header matched, but `try-later` broke 13 times: a node that was cut off
said `stalled` or `pending` of what it had itself applied. Nodes then recognized a confirmed payment by its spent inputs, and an append has none. The first mend covered only actions, so the second run broke it
twice more, for a settled transfer. Nodes now look up the id of whatever has no inputs.

**The specimen.** Replacing the checker's recorded run with one that has accounts failed. It was 9.9 MB against 6.3, and six older doctorings failed on it, since they need particular cases.
So the old one stays, and also shows that protocol 1 still replays. The first 500 ledgers of the new one, 1.1 MB, are a second.

**The SDK** reads actions and signs none. Letting `signPayment` take the action as one more thing to name was the alternative. Nobody writes accounts from TypeScript
yet, and a caller could pass on a stranger's action as easily as a stranger's inputs ([bug 141](bugs/bug-141-a-signature-for-unnamed-inputs.md)).
