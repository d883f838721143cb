# Bug 15: an admin signed what a node said was in force

**How it showed.** `trust propose --move-node` went through a node that served a map with its own key in the validator's place. The edit
took effect, with that key.

**The cause.** `--move-node`, `--charter`, `--junk` and `--set-issuer` copy what the admin leaves unnamed, and copied it from unproved
replies. The expiry came from the node's time.

**The fix.** Those four follow the map from the genesis, and take the rulebook with seals (`crates/cli/src/trust/proved.rs`). The genesis
may come from the node, because the edit names its network by that hash, and so is void if the genesis is false. The sealed ledger must have
closed after the command began. Otherwise a node could prove an older map, and bring back a key that had just been replaced. The node's time
can only shorten an edit's life. `--network` pins the network, for a key that serves on two.

**The test.** `tests/wallets/an_admin_signs_only_what_was_asked.test.js`: the tests of a changed key, of a motion's unnamed parts and of an
older map failed before, and pass now.

**The cost.** Those four wait for the next ledger, which is up to 8 s on an idle network, and fail on a stalled one. After a restart of the
network they need `--restarts-in`. A machine whose clock is over 50 s ahead cannot draft them.

**A slow clock still let the node hide a change** that was younger than the error. It proved the firm's newest serial and an older map, and the admin signed a valid edit that brought the replaced key back.
Now the map must also be of no earlier ledger than the serial. If both are old, the edit is void. "nor can it if the admin's clock is slow" failed before, and passes. It costs nothing.
With `--unproved-serial` there is no such ledger, and the node is trusted anyway.

**That failed for an edit that was still pending.** An edit has its serial some ledgers before it takes effect. So the node proved both serial and map from in between, and the admin again signed the old key, with a valid serial.
Now `--move-node` refuses if the proved edits have a pending one that retires that node or changes more than its address. "nor by proving a ledger in which the change of key was still pending" failed before, and passes.
The cost is that such a move waits for up to ten minutes, or is made with `--put-node`. The other three are motions, which a later decision makes void.

**A second reading** of that check, in which nothing was run, found no way past it. A firm has only one pending edit, which the ledger of the serial proves. If the later map already has its effect, the move differs from it only in the address, and is allowed.

**The serial,** and the decision that a motion follows, are proved too: see [bug 72](bug-72-serials-used-up-in-the-ledger.md).
