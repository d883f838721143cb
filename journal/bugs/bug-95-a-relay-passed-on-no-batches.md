# Bug 95: a relay passed on no batches

**How it showed.** In `a_node_keeps_up_through_a_relay_that_needs_it`, a payment had no answer for two minutes while ledgers closed.

**The cause.** A relay passes on 50 messages a second for a node that alone has asked for it. At 33 ledgers a second, that node's acceptances and seals are more than
that. They took each token as it came, and its batches got none.

**The fix.** Statements and seals stop being relayed sooner than batches and proposals do.

**The test.** `a_node_behind_a_relay_gets_its_payments_through_however_quick_the_ledgers`. **The cost.** A burst of relayed statements is a third shorter. That also
makes room under the bound of `nor_is_a_flood_multiplied_at_the_shipped_pace`, which had held only by chance. Laggards that need each other behind a relay closed 1,247 ledgers in 120 s over twenty seeds, where they had closed 1,503.
