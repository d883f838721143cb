# Bug 1590: a node that was paused hid its hung disk

**Who found it.** A developer, who traced a failure of CI.

**How it showed.** `a_hung_disk_sends_clients_away` once failed with "/ready never said disk is slow or has hung". It did not print what `/ready` said instead. Two ways to that were found, and the log cannot tell which it was.

| Cause | Evidence |
| --- | --- |
| The process stood still for 3 s, or its clock jumped, while the disk hung | A pause of 3.3 s at that point of the test gave that very failure. `/ready` said "starting or catching up" for all 30 s |
| The test chose a port and let go of it before its node listened. Another test's node took it, and answered in its place | Of 1,100 runs of the file's two tests, 40 or 50 at once, 8 failed as a lost or shared port makes them fail. None had CI's very message |

None of those runs showed a hang that the watchdog missed.

**The cause in the node.** After a pause, a node is in doubt until a quorum has shown it the present. The API learns that the doubt is over only once the writes so far are published.
So with a hung disk the doubt never ended, and `/ready` and all reads gave it as their reason. Clients were sent away all the same, and the status and the metric named the disk.

**The fix.** A node that is in doubt, and whose disk is slow, names the disk.

The four tests of the node that need to know its port now hold it with a socket that does not listen. Their disks make no real syncs, since a slow one could end in the middle of a staged hang.
The test of the hang stages it again, up to twice, if the node was in doubt and so rightly refused all reads. With the ports held, 800 of 800 such runs passed.

**The test.** `tests/operating/a-hung-disk-is-named-after-a-pause.test.js`. It was seen to fail first.
