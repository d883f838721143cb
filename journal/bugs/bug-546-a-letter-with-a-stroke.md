# Bug 546: a letter with a stroke declined a payout

**Found by** an independent test of connectors.

**How it showed.** `Michal` did not agree with `Michał`. So too with ø, đ, Arabic vowel marks, `‘`, `–` and `・`.

**Cause.** Only accents that Unicode decomposes were dropped, and only ASCII punctuation split words.

**Fix.** Latin letters are transliterated by the crate `any_ascii`, Hebrew and Arabic vowel marks are dropped, and anything but a letter, a mark or a digit splits words. Other scripts are not transliterated, since 李明 and 黎明 would become one name.

**Cost.** One more small dependency.

**Test.** `names_agree_however_they_are_written`, and the test of [bug 334](bug-334-a-part-of-a-name-took-a-remittance.md).
