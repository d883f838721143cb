# Bug 1173: a node behind relays turned its clients away in every slot

**Who found it.** Seed 829 of the simulator, on one build.

**How it showed.** Seven validators, all needed, were joined by a few links, and ran one slot at a time. Ledgers closed every 2.7 s and took payments, but one node answered `stalled` to each of its own.

**The cause.** That node heard a peer over a link that worked one way, so only ledgers with its batches showed that it was heard. It believed that for 2 s after each, which was less than a slot took.

**The fix.** It believes so for one and a half intervals between slots, if that is longer.

**What it costs, and what is left.** Where slots are over 1.3 s apart, a node that already depends on relays finds a further cut that much later.

**The test.** `a_node_behind_relays_takes_payments_though_every_slot_is_overdue`, in `sim`, which stages it by hand.
