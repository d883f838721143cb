# Bug 1543: a currency or a sign hid an amount that a comma had split

**Who found it.** An independent test of clients' requests. It is what was left of [bug 1460](bug-1460-half-an-amount-passed-for-a-note.md).

**How it showed.** With the columns `to,note,amount`, the rows `abe,US$1,200.00`, `abe,usd 1,200.00` and `abe,-1,200.00` each paid 200.00.

**The cause.** The check knew only the asset's exact code, and symbols with no letters.

**The fix.** It also knows signs, the code in any case, and up to four letters that have a currency's symbol or begin as the code does, such as `KSh` for KES.

**What that left.** Any other word was read as the beginning of a note, so `Rs 1,200.00` still paid 200.00. Guessing by a word's shape also refused plain notes ([bug 1641](bug-1641-a-plain-note-is-taken-for-an-amount.md)).

**The second fix** is a list, in `payouts/currencies.rs`: Unicode's currency symbols, ISO 4217's codes, and about ninety local abbreviations and names. The word next to the digits counts, so `salary Rs 1,200.00` is caught too. An amount such as `050.00` is doubted after any text.
Doubting every word was not taken, since ordinary files have `week 1,900.00`. So `pay 1,200.00` still reads as the note `pay 1` and 200.00, as does a currency's name that the list lacks.

**The test** is "beside the name of any currency" in `tests/gateway/payout_files.test.js`, which failed before.
