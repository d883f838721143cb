# Bug 142: a restored machine could serve an earlier ledger, and an archive an abandoned chain

## The node

**The cause.** "Reads never go backward" rested on the node's own memory and on its quorum's. A snapshot with the machine's memory never asks its quorum again, and on a
tight map that quorum may have forgotten too. Only the client knows what it was told.

**The fix.** A reply has `Trellis-Tip`, and a request may name a ledger in `Trellis-Min-Ledger`. One layer in front of all routes holds the request for up to 1 s,
and then refuses it with `try_later`.

| Option | Why not |
| --- | --- |
| One number for all of a client's nodes | One liar names ledger 10¹⁸, and every honest node refuses the client for good |
| **One number for each node,** and across nodes only a ledger that the caller has proof of | Chosen. A liar locks out only itself |
| The client compares each `as_of` | It must parse every kind of reply, and a node that is 50 ms behind could not wait |
| A new error code | Every client already knows what to do on `try_later` |

The lab's clients name no ledger, since its checks are there to see what a node does by itself.

**The tests.** `nor_for_a_client_whose_node_was_put_back_whole` and `no_route_answers_from_before_the_ledger_that_a_client_names` fail on the earlier program.

## The gateway

Its books change only by ledgers that seals prove, so an earlier ledger can only delay them. But reconciliation compared the books at whichever ledger a node gave,
and so called them balanced on the word of a node that had gone back. It now names the books' last ledger.
`books_are_not_called_balanced_on_the_word_of_a_node_that_lacks_their_last_ledger` failed before that.

## The archive

**The cause.** A node compared the archive with its own ledgers only as it archived them. That comes in rounds, and from the oldest on, so after a long history the
abandoned chain was served until the node had read back all that the chains share.

**The fix.** Until the node has passed the archive's end, it compares its newest ledger about once a second, and walks back to the split if that differs.

**What has no fix.** Before the node holds a ledger from after the split, nothing on its machine says which chain was kept.

**The test.** `readers_lose_the_other_chain_as_soon_as_the_node_holds_a_ledger_that_differs`.

## An attempt to break it

By reading, no route goes backward for a client that names a ledger: the layer is in front of all of them, and a read of the indexes waits for the served tip or fails. No node's word binds another, and
the SDK passes a ledger on only once its receipt is verified. The console's pages name no ledger.

But the lab's pollers had begun to name ledgers, with the client that they use. A node that went backward would then have hidden its tip from them, and the check of order could not have failed on a poll. They name none again.
