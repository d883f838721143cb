# Bug 845: a firm whose sponsor had left gave no receipts

**Who found it.** An independent test of the operators' tools.

**How it showed.** After the sponsor was expelled, every receipt got `try_later` for good.

**The cause.** The gateway always asked a node for the sponsor's seals, and a node refuses a firm that its trust map lacks.

**The fix.** Once the sponsor has left, the gateway proves receipts for the first firm of the trust map. Naming no firm was tried first. The node then answered, but the gateway's own check of the receipt needs one.

**What it costs.** Nothing.

**The test** is "a firm whose sponsor was expelled gives receipts for payments from before and after" in `tests/gateway/membership.test.js`.
