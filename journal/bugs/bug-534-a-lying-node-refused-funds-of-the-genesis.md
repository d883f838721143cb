# Bug 534: a lying node caused a refusal of funds from the genesis

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** One node called a customer's output in the genesis spent, and the other was down. Her payment of 25 out of 700 got a final `insufficient_funds`.

**The cause.** No ledger shows such an output, so the gateway asked nodes about it, and believed those that answered.

**The fix.** The gateway signs the sweep from the genesis's own amount, and goes by whether its books have the credit. Nothing proves that someone else has spent the output, so books that began with their account never believe it, however many nodes say so.

Books that were upgraded from outputs have no record of sweeps before their base, and believed any node that answered. They now do so only for a customer who is as the base had it, since the old books have credited its outputs. For any other, all listed nodes must answer.

**What is left.** A firm that had books before its account, if all its listed nodes lie. Those books may have spent the output with no record that the account's log has. Closing that needs a proof of one output's spent bit, which no node gives.

**The cost.** 8 more bytes of memory for each output in the genesis. A customer whose output someone else has spent gets `try_later` in place of `insufficient_funds` in that asset, for good.

**The test.** `payments_wait_for_an_output_of_the_genesis_just_until_its_sweep_is_posted_whatever_a_node_says`, and `upgraded_books_do_not_take_one_nodes_word_about_a_customer_who_came_later`.
`books_that_began_with_their_account_do_not_take_the_word_of_all_nodes` has two liars. The same case with upgraded books is expected to fail.
