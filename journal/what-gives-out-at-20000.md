# What gives out at 20,000

**The question.** [At full size](the-engine-at-full-size.md) the largest firm's door sheds at 20,000 orders a second, with half of its cores idle. Which queue stands, and is it for work or for waits?
One machine cannot say, since there all firms share a disk and the cores. Nodes are not the limit, so `small.toml` will do, with the firms' and databases' machines of full size: 74 cores.

**The next questions, for full size.** What do the mends give there? And do a freezable asset, an audit log and TLS keep their waits while a region loses power, four top firms lie, a gateway dies, and databases fail over or lose power?
