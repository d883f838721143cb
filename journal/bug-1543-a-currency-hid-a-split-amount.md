# Bug 1543: a currency or a sign hid an amount that a comma had split (partly open)

**Who found it.** An independent test of clients' requests. It is what was left of [bug 1460](bug-1460-half-an-amount-passed-for-a-note.md).

**How it showed.** With the columns `to,note,amount`, the rows `abe,US$1,200.00`, `abe,usd 1,200.00` and `abe,-1,200.00` each paid 200.00.

**The cause.** The check knew only the asset's exact code, and symbols with no letters.

**The fix.** It also knows signs, the code in any case, and up to four letters that have a currency's symbol or begin as the code does, such as `KSh` for KES.

**What is left.** Any other word is read as the beginning of a note, such as `KSh 1` in a payout of USD. Doubting those would refuse `week 1,900.00` and `r1,200.00`, which ordinary files have. Such a row pays less than was meant, to the right payee.

**The test.** "any spelling of its currency" in `tests/gateway/payout_files.test.js`, which failed before. The last test there shows what is left, and is expected to fail.
