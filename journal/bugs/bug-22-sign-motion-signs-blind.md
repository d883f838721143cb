# Bug 22: `gateway sign-motion` signed whatever a file said

**How it showed.** By reading. A file that was passed off as a new asset could replace the issuer of an asset that the customer already
issues, and add a stranger's key.

**The cause.** The command checked only that the customer was among the new keys. The same signature also counts as the consent of the
issuer that is replaced.

**The fix.** The operator says what the motion must do, with the options of `trust plan`: the asset, all its keys, and for a new asset its
decimals and whether it is freezable. Anything else is refused, and the command prints what it has signed. The network comes from the books.
`replaces` can only make the motion void, or make it need the firms, and the sponsor, serial and expiry only say when it can pass.

**Tests.** `tests/compliance/motions.test.js`. With the program from before the fix it fails at "it signs without being told what".

**What it cost.** Scripts that call `sign-motion` must add the options.
