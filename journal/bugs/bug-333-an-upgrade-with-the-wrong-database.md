# Bug 333: an upgrade with the wrong database lost the books

**Who found it.** The guide admitted it, and an independent test of suspected faults reproduced it.

**How it showed.** With one wrong letter in `database`, the new program opened an empty account. The old books were then refused for good, an old key paid again, and so did a blocked customer.

**The cause.** An empty database always meant a new firm.

**The fix.** No empty account is opened from a folder that has an old gateway's `last_ledger_file`, or a certificate for an upgrade. A firm that has truly lost its books says so with `upgrade --without-books`, and gets a key prefix.

A new folder that has only the seed shows neither sign, and there the gateway printed the command that certifies an empty account, just as the guide's step 4 leads an operator to expect. Now `init` notes the seed that it draws, and the gateway prints that command for no other seed.
If an admin certifies one all the same, `import --sweep` gives the books a key prefix, as in [bug 330](bug-330-forgotten-keys-pay-after-the-upgrade.md).

**What it costs.** A new firm cannot swap the seed of `init` for one of its own before it has an account.

**The test** is "a slip in `database` opens no empty account" in `tests/releases/checked.test.js`. `tests/gateway/a_used_seed.test.js` has the new folder.
