# Bug 1022: a frozen disk with the log on it held clients

**Who found it.** An independent test of nodes under faults.

**How it showed.** Standard error was a file on the disk that froze. Payments, the status and the metrics got no reply.

**The cause.** Each thread wrote its own log lines. The replica's hung in the very warning about the disk, where the watchdog did not look.

**The fix.** A thread of their own writes the lines, through `tracing-appender`. The watchdog also covers the taking in of inputs.

**What it costs, and what is left.** Lines are dropped while 8,192 wait. A node that is killed or aborts may lose its last few.

**The test.** `an_output_that_takes_nothing_holds_up_nobody_who_logs`, in `node`.
