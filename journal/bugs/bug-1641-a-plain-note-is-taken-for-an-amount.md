# Bug 1641: a payout's file is refused for a plain note before an amount

**Found by** an independent test of the fix of [bug 1543](bug-1543-a-currency-hid-a-split-amount.md), which brought it in.

**How it showed.** With the columns `to,note,amount` in USD, the rows `abe,Unit 4,200.00`, `abe,UK 1,300.00`, `abe,+254700000001,50` and `abe,INV–12,500.00` each made the whole file a `bad_request`. Release 0.2.0 accepted them. Nothing is paid, and the error says to add quotes.

**The cause.** `may_lead_an_amount` in `payouts/doubts.rs` took these for a currency or a sign: any word of two to four letters that begins as the asset's code does, up to four letters with a symbol, which any dash outside ASCII passes for, and `+`.

A later independent test found the same after an amount: `ana,1500,13th month salary` was refused, since any text could follow what looked like cents.

**What was tried.** Only a word from a list of currencies made digits a part of an amount. An independent test found that this [paid wrong amounts](bug-1543-a-currency-hid-a-split-amount.md).

**What is mended.** After an amount, a note that begins with an ordinal, a percentage or a date needs no quotes.

**The rest is a limit.** `Unit 4,200.00` has the shape of `USDT 4,200.00`, and `900,2 weeks` that of `12,5 rent`. A wrong payment is worse than a refusal, so they need quotes.

**The tests** are in `tests/gateway/payout_files.test.js` and `payouts/doubts.rs`.
