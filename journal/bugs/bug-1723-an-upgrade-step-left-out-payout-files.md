# Bug 1723: an upgrade step left out payout files that are now refused

**Found by** an independent test that sent the same files to a gateway of 0.2.0 and to a new one.

**How it showed.** The changelog said to write amounts with all their decimals. These rows do, and 0.2.0 paid them, but now their whole file gets `bad_request`, and nothing is paid:

- `ana;12.345`, in a file with semicolons or tabs, for an asset with three decimals.
- `ana,50000,17` and `ana,50000,12 days`, for an asset with none.
- A row with one more comma at its end than the first row.

**The cause.** The rules in `payouts/doubts.rs` and `sheet.rs` are meant, since each such row can be read in two ways. The step was written with only assets of two decimals in mind.

**The fix.** Step 5 for gateways names these files and their cures. The program has not changed, so there is no new test. `tests/gateway/payout_files.test.js` tests the rules, in USD.
