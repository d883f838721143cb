# Bug 43: a firm that stalled alone stayed stalled after a change of keys

**How it showed.** In three ways. The firm replaced its admin key before it edited its set. Or it signed a later set with a new admin key, and then lost a disk. Or its dead partners came back under new keys.

**The cause.** A stalled node knew only the keys of its own old map, and peers kept no signatures on changes of keys.

**The fix.** A node keeps the signed edit of each change of keys, in `change-of-keys-N`. One whose run has a quorum's seals, but none that satisfy its set, asks its peer for those of its own firm and its partners.
It follows each that the firm's admin has signed, with a serial that its ledger has not seen used. It then links with the successors, and counts their seals toward its own quorum set.
The quorum must still be one of the map that it holds, so within the margin nothing rests on this.

Keeping those edits in the state would have carried them into snapshots. But nodes that were upgraded in place would then have made other snapshots than nodes that replayed.

**The tests.** `a_stranded_firm_comes_back_though_…`, and the last two of `tests/operating/a-firm-that-stalled-alone-comes-back.test.js`. The simulator no longer excuses a firm that has replaced its admin key.

`proof/stand_ins.py` has the model.

**A hole in the first fix.** The links went by the later map alone until the tip moved. A signed edit may have lapsed, so a liar that showed one could cut a stalled node off from the very partner that it
waited for, or stop it from listening. The links now keep every key of the node's own map. `a_change_of_keys_that_a_peer_shows_adds_links_and_takes_none_away` failed before.

**The cost.** Two new messages, one small synced file for each change of keys, and a second's wait for each run of 2,048 ledgers.

**What is left.** A peer has such an edit only if it applied that ledger with this version, by agreement, replay or restore. A search for a snapshot does not use these rules, so a stalled node replays.
