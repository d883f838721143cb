# Bug 703: a twin without nodes said that it was ready

**Who found it.** An independent test of a gateway's books.

**How it showed.** A twin lost all its nodes. After 65 s `/ready` was 200, and each payment got `try_later`.

**The cause.** `/ready` went by the database's last ledger, which the other twin kept recent.

**The fix.** It also fails once no node has answered this process for 30 s.

**The cost.** One small request a second to each node.

**The test.** `tests/gateway/cut_off.test.js`, which failed before.
