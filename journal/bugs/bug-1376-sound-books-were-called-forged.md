# Bug 1376: sound books were called forged

**Found by** an independent test of restores. The checksum of [bug 1149](bug-1149-reconciliation-misses-a-forged-transfer.md) brought it in, and no release had it.

**How it showed.** Two days after its upgrade, a firm restored a backup of 0.2.0 and ran `reconcile` before it started a gateway. From then on reconciliation said that balances had been changed. So it did a day after a twin of 0.2.0 had saved a ledger beside an upgraded gateway.

**The cause.** Only a gateway that started gave books a checksum. A command, or a gateway that was running, saved on without one, until the books were too late to get one.

**The fix.** Every save begins a checksum if there is none. That alone would let a forger delete it and wait for the next save. So the checksum now carries the close time at which it was begun, under its mask, and reconciliation holds that against the note in the spare copy. Whoever saves needs no note.

**What it costs.** A save that finds no checksum reads all balances. That happens once after a restore, and after each save of an older twin.

**What stays.** Books that 0.2.0 saves over a day after the upgrade look like those whose checksum was deleted. They get the alarm, which names both causes, until `rebuild`. The upgrade's steps rule that out.

**The tests** are in `tests/gateway/sound_books_reconcile.test.js`. The first three failed before the fix, and the last guards the alarm.
