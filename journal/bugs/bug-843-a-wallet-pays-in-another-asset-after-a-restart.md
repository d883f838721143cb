# Bug 843: a wallet paid in another asset after a restart

**Who found it.** An independent test of the operators' tools.

**How it showed.** A restart gave up the motion that had added UGX, and the firms then added EUR and UGX. `wallet pay … 500 UGX` said that it had paid
UGX, and paid 500 EUR.

**The cause.** The command believed its saved rulebook for any code that was in it.

**The fix.** A command that asks a node takes only the assets of the genesis for granted, and has any other proved anew. The saved rulebook only names
assets for `sign` and `verify`, which work offline.

**The cost.** Two more requests for each command that names an asset which was added after the genesis.

**The test.** `tests/operating/a-wallet-pays-the-asset-that-it-names.test.js`, which fails on release 0.2.0.
