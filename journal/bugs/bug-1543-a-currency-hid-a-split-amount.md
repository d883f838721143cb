# Bug 1543: a currency or a sign hid an amount that a comma had split

**Who found it.** An independent test of clients' requests. It is what was left of [bug 1460](bug-1460-half-an-amount-passed-for-a-note.md).

**How it showed.** With the columns `to,note,amount`, the rows `abe,US$1,200.00`, `abe,usd 1,200.00` and `abe,-1,200.00` each paid 200.00.

**The cause.** The check knew only the asset's exact code, and symbols with no letters.

**The fix.** It also knows signs, the code in any case, and up to four letters that have a currency's symbol or begin as the code does, such as `KSh` for KES.

**What that left.** Any other word was read as the beginning of a note, so `Rs 1,200.00` still paid 200.00. Guessing by a word's shape also refused plain notes ([bug 1641](bug-1641-a-plain-note-is-taken-for-an-amount.md)).

**The second fix** was a list of currencies: Unicode's symbols, ISO 4217's codes, and about ninety local names. An independent test found that it paid wrong amounts which had been refused before.
`1,200/month` and `1,200USDT` ordered 1.00, `12,50 rent` 12.00, and `USDT 1,200.00` 200.00. `S/ 1,200.00`, `1'200,50` and `pay 1,200.00` were still misread. Whatever the list lacked was paid, and no such list is complete.

**The third fix** deletes the list. If the digits at a comma can be a number's thousands or cents, the row is refused, whatever stands beside them. The only exceptions are shapes in which no amount ends: an ordinal, a percentage and a date. So what the rule does not know is refused. The price is quotes around `week 1` before `900.00`.

**The tests** are the tables in `payouts/doubts.rs`, and `tests/gateway/split_amounts.test.js`, which failed before.
