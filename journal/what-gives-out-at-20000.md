# What gives out at 20,000

**The question.** [At full size](the-engine-at-full-size.md) the largest firm's door sheds at 20,000 orders a second, with half of its cores idle. Which queue stands, and is it for work or for waits?
One machine cannot say, since there all firms share a disk and the cores. Nodes are not the limit, so `small.toml` will do, with the firms' and databases' machines of full size: 74 cores.
