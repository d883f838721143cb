# Bug 44: a firm that edited its dead partners out lost its gateway and its wallets

**How it showed.** The firm's node came back by its new quorum set. Its gateway and its wallets demanded seals that satisfy the old one, which will never exist, and its own node refused to list the change.

**The cause.** Only nodes knew the rule of the newer set.

**The fix.** A reader takes a header from any quorum, if most of its own firm's validators have sealed it too. That never applies to a receipt. While the firm's set is unchanged and its keys are in use, the route still asks for seals that satisfy it. It falls back on any quorum's seals, and leaves the judging to the reader.

The obvious fix was to give readers the firm's signed edit, as nodes get it. We did not build that. A node knows from its state which serials are used up, but a wallet cannot tell a new edit from one
that the firm has long since replaced. Liars could have taken it back to any set that the firm ever signed.

**The tests.** The first two of `tests/operating/a-firm-that-stalled-alone-comes-back.test.js`, and three of the `missing_seals` vectors. `proof/stand_ins.py` has the model.

**The cost.** Liars that are a whole quorum, *and* hold most of the reader's own firm's validator keys, can now lead that reader to a false map without satisfying the firm's set.
The reader also needs a node that holds its firm's seals, which the firm's own do.
