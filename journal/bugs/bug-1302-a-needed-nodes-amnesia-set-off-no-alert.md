# Bug 1302: a needed node's amnesia set off no alert

**Who found it.** An independent check of the promises, with a real Prometheus and the shipped rules.

**How it showed.** One firm of five was down, and another's validator came back with an empty disk. `TrellisAmnesia` did not fire. That firm, the only one that can give the override,
was first paged by `TrellisNotServing`, after ten minutes.

**The cause.** The alert went by the stage `amnesia`. A node that the others need hears no quorum, and so stays at `starting`.

**The fix.** The alert reads a new gauge, `trellis_amnesia`. It is 1 in the stage `amnesia`, and in `starting` if the vote journal says that a loss keeps the validator silent.
Reporting the stage `amnesia` earlier was rejected, since clients and the simulator take `starting` to mean that no quorum has been heard.

**What it costs.** Operators must load the new `deploy/alerts.yml`. The former rule works as before.

**The test.** `tests/operating/a-silent-validator-pages-its-firm.test.js` takes the series from the shipped rule, and reads it from real nodes. It was seen to fail with the former program and rule.
