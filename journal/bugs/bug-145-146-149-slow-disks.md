# Bugs 145, 146 and 149: slow disks, and no descriptors

**145 and 149 are mended. 146 is mended but for [disks that stall](../late-slots-lengthen-rounds.md#disks-that-stall).**

**145: `/ready` said 200 while the disk hung.** It read the view of the replica's last turn, and the replica was stuck in a sync. The replica now goes on, and refuses once a sync has taken 1.5 s. `/ready` also asks
whether the replica still answers, since a read or a write to the page cache can hang too. `a_hung_disk_sends_clients_away` is the test. A node that writes nothing does not notice, for up to the 8 s of a rest.

**146: slow disks collapsed the network.** The replica waited for each sync, and the lane window took slow slots for full links. [Writes as effects](../writes-as-effects.md) has the mend and the figures. With every sync at 100 ms,
p99 fell from 32 s to 2.4 s. At 200 ms it is around the 5 s that it should stay under, and with a stall of 2 s in one sync of 200 it is over its 4 s. The first has since come down to 4.2 to 4.7 s. The test of the second, in `slow_disks_cost_only_their_syncs`, is expected to fail.

**149: a node without a free descriptor stopped, and blamed its disk.** The store took any failed `open` for a failed disk. It now logs the lack and tries again every 100 ms. After ten minutes it stops, and names the
limit on open files. While the log waits for a descriptor, clients are sent away as for a slow disk. `a_lack_of_descriptors_is_waited_out` is the test.
