# Meridian with processors to spare

## The question

The 137 nodes of `meridian.toml` fill one 32-core machine. There, at 6,000 payments a second, the calm p99 is now 2 to 4 s where `5c0b2fb9` has 1.2, with `overloaded` refusals.
Under faults it is 5 to 25 s ([the runs](early-listing.md#on-real-processes)).

**Is today's node slower than `5c0b2fb9` at full size, and over 3 s under faults, also when it has enough processors, or only when it is starved?**

One machine cannot say. Seven of eight cores were once nearly full, so the smallest trial is fourteen for the nodes, and one for the clients.
