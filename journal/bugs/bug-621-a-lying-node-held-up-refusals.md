# Bug 621: a lying node held up refusals for ever

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** One of two nodes called a swept output of the genesis unspent. A payment above its customer's balance got `try_later` for as long as the lie lasted.

**The cause.** Any node's word kept the output among those that may yet be credited.

**The fix.** That of [bug 534](bug-534-a-lying-node-refused-funds-of-the-genesis.md): the wait ends once the books have the sweep.

**The cost.** One query for each such output at a start.

**The test.** `payments_wait_for_an_output_of_the_genesis_just_until_its_sweep_is_posted_whatever_a_node_says`.
