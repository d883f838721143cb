# Where a slow payment waited

**The problem.** In five calm runs of seven the slowest payment took about 6 s, and nothing said why. The lab split all waits at the proposal, but one payment in a million does not move a quantile,
and an operator had not even that.

| Option | |
| --- | --- |
| A `tracing` span around each step of each payment | A payment has no task of its own, so each would hold its span for a second, and pay an allocation whether or not it turned out slow. Not built |
| Spans for a sample, drawn when the payment arrives | Cheap, but it misses the one payment that matters. Not built |
| **Keep three times with each pending payment, and write one span at its end if it was slow** | Chosen. It adds 24 bytes to a pending payment, and one pass over those after each ledger |

The trace's id is the first half of the payment's id, so no context travels in batches or requests, and all nodes that a client tried write to one trace. The spans go to the log, with OpenTelemetry's
field names, where a collector can read them. No exporter is built in.

**What it does not see.** The span is that of the node which took the payment. It tells that a proposal was late, but not which leader failed. It leaves out the API's queue, which shows in the lab as the difference
from the client's own times. A node that is killed writes no span. After a stall every payment is slow, so only the slowest eight of each ledger are logged, and another payment of their batch must be judged by theirs.
The cost for payments that are not slow was not timed.
