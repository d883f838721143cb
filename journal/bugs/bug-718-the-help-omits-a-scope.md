# Bug 718: the help omitted the scope `treasury`

**Who found it.** An independent test of firms' work.

**How it showed.** `trellis gateway token --help` listed nine of the ten scopes.

**The cause.** The list was written by hand.

**The fix.** It is made from `Scope::ALL`.

**What it costs.** Nothing.

**The test** is `the_help_lists_every_scope` in `crates/cli/src/gateway.rs`.
