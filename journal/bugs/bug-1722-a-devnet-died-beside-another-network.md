# Bug 1722: a devnet died beside another network

**Who found it.** An independent comparison of the clients with those of release 0.2.0, which does not have it.

**How it showed.** If `TRELLIS_NODE` named a running node of another network, `trellis devnet` started its nodes and then exited with advice about `--home`, an option that it lacks.

**The cause.** `trellis wallet` pays nothing while that variable names another network. The check was in the code that opens any wallet's folder, which the devnet also uses for its first payment and to fund its gateways' customers.

**The fix.** Only the command `trellis wallet` reads the variable.

**The test** is in `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, and failed before the fix.
