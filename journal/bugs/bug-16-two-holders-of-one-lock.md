# Bug 16: two programs of the SDK both got the journal's lock

**How it showed.** Two copies of a program started together after a crash. Both opened the journal, and one invoice was paid twice.

**The cause.** The lock was one socket's name. Finding it dead, removing it and listening were three steps, so the slower program removed
the faster one's live socket.

**The fix.** No name is used twice. Each contender listens under a new name, renames its socket into the folder `PATH.locks`, and has the
lock once no other socket there answers. Contenders that see each other give way to the lowest name, so one of them wins. A holder of
version 0.1.0 is still noticed. The journal could also forget a key through a flipped bit in its name or a lost end. So each line now has a
checksum that covers the line before, and `PATH.length` holds the length that was last synced.

**The test.** `tests/wallets/a_key_pays_once.test.js` (a start after a crash), and the last two tests of `sdk/test/journal.test.ts`. They
failed before, and pass now. The narrower race, after an orderly stop, did not show in the one run before the fix.

**The cost.** Two syncs for each group of writes, in place of one. Lines have a third element, which 0.1.0 passes over, but a journal to
which 0.1.0 then adds lines is refused. Lines that 0.1.0 wrote have no checksum. A program of 0.1.0 does not see the new lock.
`BrowserJournal` is unchanged, and cannot tell if the browser has cleared its storage. That breaks no promise, which is for crashes and false answers: no wallet can tell a journal that is wholly gone from a new one.

**A second way to two holders.** If the journal's path was a link to a file that did not exist yet, the first program locked the link's name, and
every later one the file's. The file is now made before its real path is looked up. The last test of `sdk/test/journal.test.ts` failed before that.
