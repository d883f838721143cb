# Bug 1744: an uncertified folder of 0.2.0 does not print its `certify` command

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** Release 0.2.0 made the folder, and nobody certified it before the upgrade. A start then refused to open an account, and did not print the command that 0.2.0 printed.

**The cause.** A gateway asks for an empty account only for a seed that `init` has noted as new, and 0.2.0 left no such note.

**It stays open,** as a break that we keep. Nothing tells that folder from one into which the seed of a gateway from before accounts was copied, and an empty account would shut that gateway's books out for good.
Files' times do not outlast a copy, and a warning beside the command is easily passed over. Such a folder has no account and no money. The error and the changelog give two remedies: the command that `init` printed, or a new folder.

**The test** is in `tests/gateway/a_used_seed.test.js`. It shows that the first remedy works, and one part is expected to fail.
