# Bug 1641: a payout's file is refused for a plain note before an amount

**Found by** an independent test of the fix of [bug 1543](bug-1543-a-currency-hid-a-split-amount.md), which brought it in.

**How it showed.** With the columns `to,note,amount` in USD, the rows `abe,Unit 4,200.00`, `abe,UK 1,300.00`, `abe,+254700000001,50` and `abe,INV–12,500.00` each made the whole file a `bad_request`. Release 0.2.0 accepted them. Nothing is paid, and the error says to add quotes.

**The cause.** `may_lead_an_amount` in `payouts/doubts.rs` took these for a currency or a sign: any word of two to four letters that begins as the asset's code does, up to four letters with a symbol, which any dash outside ASCII passes for, and `+`.

A later independent test found the same after an amount: `ana,1500,13th month salary` was refused, since any text could follow what looked like cents.

**The fix.** On both sides, only marks or a word from [the list of currencies](bug-1543-a-currency-hid-a-split-amount.md) make digits a part of an amount. A phone number is none.
`ana,950,120 hours` stays refused. It has the shape of `ana,1,200 bonus`, which would pay a thousandth of its amount.

**The tests** are the two named "needs no quotes" in `tests/gateway/payout_files.test.js`, which failed before.
