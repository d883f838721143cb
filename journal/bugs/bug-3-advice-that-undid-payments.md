# Bug 3: after a restart of the network, the advised override undid payments

**How it showed.** Two firms of four restarted the network and confirmed 30 payments. One then lost its machine, with the folder `restarts/`.
When the firms that were left out came back, its status advised an override, and the three closed another chain.

**The cause.** A peer that claimed a later ledger was taken for a liar if a blocking set had accepted nothing in that slot. The firms that a
restart leaves out are just such a set.

**The fix.** The node now goes by signatures too. Its own seal, the seals of more firms than the margin, or its own statement from a window
later each show that a ledger was closed, and it then advises no slot up to that ledger. Its log says that it cannot prove the ledger, and
that a restart may be missing. The guides list `restarts/` among the files to back up. The simulator's operator no longer guesses: it acts
only on a slot that the node names, or on its word that it cannot prove a ledger.

Only the seals of firms that the node relies on count. At first all did, and in seed 1050 a liar outside everyone's quorum sets then kept
the advice away for good. Nor does a node advise anything while the peers that are ahead could prove their ledgers to it.

**An attempt that failed.** We first made that rule absolute. `a_peer_whose_headers_cannot_be_proved_…` then halted for good: a node can close
a ledger on its peers' acceptances without ever holding the commit certificate, and only a vote gets a wiped node past such a ledger. So there
is one exception. If a blocking set holds the latest ledger that is known, each of the node's quorums has a holder, and its votes can only
confirm those ledgers.

**The test.** `tests/operating/the-advice-after-a-lost-disk-undoes-no-payment.test.js`, which failed in review and passes now.

**What a second reader found.** The advice still named a closed slot if the survivors lost power just after their first ledger, before the
holder had the other's seal. No seal of the node's existed any more, and its statements were less than a window ahead. But the holder shows it
the survivors' certificate, with its own vote to commit. A peer's claim to a slot with such a vote is now believed.
`a_survivor_that_lost_its_machine_names_no_slot_of_the_first_ledgers_…` failed before and passes now. In return, a liar that claims a slot in which the
node did vote to commit turns the advice into `cannot prove ledger`, and the operator must ask the firms and give the slot by hand.

**The cost.** None in speed. Peers do not send the restart itself, so the status cannot name it.
