# Bug 1641: a payout's file is refused for a plain note before an amount (open)

**Found by** an independent test of the fix of [bug 1543](bug-1543-a-currency-hid-a-split-amount.md), which brought it in.

**How it showed.** With the columns `to,note,amount` in USD, the rows `abe,Unit 4,200.00`, `abe,UK 1,300.00`, `abe,+254700000001,50` and `abe,INV–12,500.00` each made the whole file a `bad_request`. Release 0.2.0 accepted them. Nothing is paid, and the error says to add quotes.

**The cause.** `may_lead_an_amount` in `payouts/doubts.rs` takes these for a currency or a sign: any word of two to four letters that begins as the asset's code does, up to four letters with a symbol, which any dash outside ASCII passes for, and `+`.

**Why it is open.** No fix was tried. The gateway cannot tell `UK 1` from `USh 1` without a list of currencies' names, and the rule was kept because bug 1543 paid a wrong amount. The changelog's upgrade step names these rows.

**The test** is the last in `tests/gateway/payout_files.test.js`, and is expected to fail. The one before it shows that quotes cure the same rows.
