# One version of the protocol

**The problem.** The program could run three versions of the protocol, and no network ran any of them yet. A new network started on
the third, but only 7 of the simulator's 215 scenarios did. So the tests mostly defended rules that nobody would use.

**What was done.** The third version is now the only one, and is numbered 1. These went with the older two: the branches for spent
pages, segment files, forwarders and prompt assets; a second encoding and hash of the rulebook; the versions of edits; one kind of
message; and two fields of the overload report. A payment's first byte used to be a version of the protocol. It is now the payment's
*format*, with the same bytes. Giving every payment an extension would have left one format, but at two more bytes each.

**Testing upgrades without a second version.** The charter's `protocol`, the nodes' announcements, the safety check of an upgrade and
the stop of an outdated node all remain. Three ways to test them were weighed.

| Option | Why it lost or won |
| --- | --- |
| A Cargo feature that raises the newest version | Cargo unifies features, and `cargo test` would leave a `trellis` with that feature in `target/release`. Every crate would also be compiled twice. |
| A setting in `node.toml` | An operator could make a node promise a version that it cannot run. |
| A field of `Hooks`, which `trellis` never sets | Chosen. The lab's nodes set it, and the tests of the guide start their own program again as a node. |

The test version changes no rule. So nothing yet tests a rule that depends on the version, and the first real upgrade must bring such a test.
