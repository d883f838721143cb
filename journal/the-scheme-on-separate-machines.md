# The scheme on separate machines

## The question

The scheme's target is 20,000 orders a second through four firms' gateways. Its bounds on p99 are 1.3 s, or 1.5 s with an exchange, 3 s under faults, and 10 s for a firm whose database fails over.

**Does it hold on the 130 validators of `meridian.toml`, with 100 Mbit/s outside the top tier, while a region is lost and the largest firm's database fails over?**

One 32-core machine cannot say. [The nodes alone fill it](meridian-with-room.md), and leave nothing for gateways, databases and back ends.
