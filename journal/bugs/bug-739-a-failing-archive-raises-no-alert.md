# Bug 739: a failing archive raised no alert

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** With `every_s = 600` and an archive that was down, `TrellisArchiveFailing` did not fire in 17 minutes.

**The cause.** The alert wanted a new failure every 5 minutes, and the node tried less often.

**The fix.** The gauge `trellis_archive_failing` is 1 from a failure until a round succeeds, and the alert reads that too.

**The test.** The instance `seldom` in `deploy/alerts.test.yml` tests the rule.
