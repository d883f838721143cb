# Bugs 152, 153 and 155 to 157: rough edges in production (open)

A review of `5c0b2fb9` ran Trellis as operators would. These findings lose no money, so they wait behind those that can. Bug 152 ended with [the gateway's engine](the-gateways-engine.md). No other fix has been tried, but for the two parts of 156 that are named.

| Bug | How it showed | The cause |
| --- | --- | --- |
| 152 | After a planned switchover, every payment got `try_later` for 1,796 s | The pools keep their connections to the old primary, which is now read-only, for sqlx's default lifetime of 30 minutes. sqlx also takes only one host in a URL |
| 153 | After 1,000 remittances to unknown numbers, another customer's valid one got `partner_unavailable` | A partner's allowance of look-ups is one number for the whole firm, and running out has no error code of its own |
| 155 | SIGHUP ended a gateway with no line in its log. A late PKCS#11 token or a busy port gave exit code 2, after which the systemd units never start the service again. A gateway with an expired partner certificate stayed ready | The gateway handles no SIGHUP. Passing faults share an exit code with mistakes in the settings. `/ready` does not look at the certificate |
| 156 | A proxy that speaks HTTP/1.1 gave "frame with invalid size". `token=Firm%20Vault` did not find "Firm Vault". An S3 prefix with `ü` was stored percent-encoded | The client speaks only HTTP/2, and does not say so. Neither URI is percent-decoded. A byte order mark and a LATIN1 database were part of this bug, and are mended |
| 157 | With 160,000 status checks a second, the lab's load grew to 40 GB, and reported an idle network as having failed | Waits count from when a payment fell due, and the verdict ignores how late the load itself was |

**The tests** are expected to fail, and each shows one case of its bug. They are in `tests/gateway/known_issues.test.js`.

**152 is mended,** and its test now passes. [The gateway's engine](the-gateways-engine.md#the-database) says how.

**157 is mended.** A run stops as void once more than one of its payments in a hundred has left over 1 s late, and its phases are then not judged. The tests are
`a_load_that_fell_behind_is_not_taken_for_a_slow_network` and `a_load_that_falls_behind_stops_and_waits_for_no_client`.
