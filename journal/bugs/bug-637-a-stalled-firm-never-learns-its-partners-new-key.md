# Bug 637: a stalled firm never learnt its partner's new key

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** A stalled firm was off while its partner replaced a dead validator. Every peer then started from a snapshot. The firm's node stayed at `STARTING`.

**The cause.** The signatures on a change of keys were kept only by nodes that applied its ledger.

**The fix.** A store that fills a snapshot's gap now takes those signatures from the ledgers that it fetches. A ledger also carries copies that it passed over, so each signature is checked, and only admins' are kept. A node that leaves that history out serves each firm's latest edit from its state.

**What it costs, and what is left.** A look at each notice of a skipped ledger. A gap that an earlier release filled is not searched again, so there too only a firm's latest edit is served. Searching on demand was rejected, since a peer could make a node read ten minutes of ledgers for each request.

**The test.** `a_stalled_firm_learns_of_a_change_of_keys_from_peers_that_skipped_it`, in `sim`, with and without the old history.
