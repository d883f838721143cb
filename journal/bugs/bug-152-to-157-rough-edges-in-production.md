# Bugs 152, 153 and 155 to 157: rough edges in production

A review of `5c0b2fb9` ran Trellis as operators would. These findings lose no money, so they waited behind those that can. All are now mended.

| Bug | How it showed | The cause |
| --- | --- | --- |
| 152 | After a planned switchover, every payment got `try_later` for 1,796 s | The pools keep their connections to the old primary, which is now read-only, for sqlx's default lifetime of 30 minutes. sqlx also takes only one host in a URL |
| 153 | After 1,000 remittances to unknown numbers, another customer's valid one got `partner_unavailable` | A partner's allowance of look-ups is one number for the whole firm, and running out has no error code of its own |
| 155 | SIGHUP ended a gateway with no line in its log. A late PKCS#11 token or a busy port gave exit code 2, after which the systemd units never start the service again. A gateway with an expired partner certificate stayed ready | The gateway handles no SIGHUP. Passing faults share an exit code with mistakes in the settings. `/ready` does not look at the certificate |
| 156 | A proxy that speaks HTTP/1.1 gave "frame with invalid size". `token=Firm%20Vault` did not find "Firm Vault". An S3 prefix with `ü` was stored percent-encoded | The client speaks only HTTP/2, and does not say so. Neither URI is percent-decoded. A byte order mark and a LATIN1 database were part of this bug, and are mended |
| 157 | With 160,000 status checks a second, the lab's load grew to 40 GB, and reported an idle network as having failed | Waits count from when a payment fell due, and the verdict ignores how late the load itself was |

**The tests** were expected to fail, and each shows one case of its bug. They now pass, in `tests/gateway/known_issues.test.js`.

**153 is mended,** as [its own entry](bug-153-one-payroll-used-up-a-firms-look-ups.md) tells.

**152 is mended,** and its test now passes. [The gateway's engine](../the-gateways-engine.md#the-database) says how.

**157 is mended.** A run stops as void once more than one of its payments in a hundred has left over 1 s late, and its phases are then not judged. The tests are
`a_load_that_fell_behind_is_not_taken_for_a_slow_network` and `a_load_that_falls_behind_stops_and_waits_for_no_client`.

**155 is mended.** [SIGHUP reloads](../reloading-and-deploying.md). A busy port and an absent token give exit code 1. A refused PIN still gives 2, since a loop of restarts would lock the token.
The exit code was only half of it: with `RestartSec=1`, systemd's default limit of five starts in ten seconds would have given up too, so the units lift it.
An expired partner certificate fails `/ready`. That has a price: twins expire together, and a balancer then drops the firm's own payments too. So one alert comes three weeks ahead, and another pages two days ahead.

**156 is mended.** An error on a connection that was made names HTTP/2. Speaking HTTP/1.1 too was set aside: streams of submissions and thousands of waiting requests need HTTP/2.
Simply decoding would have lost what users have. `object=a%20b` had *made* a key with that very label, and an archive for `zürich` lies under `z%C3%BCrich`.
So a label is first sought as written, and an encoded prefix is kept if anything is under it.
