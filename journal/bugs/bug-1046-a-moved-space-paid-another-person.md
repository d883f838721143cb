# Bug 1046: a moved space paid another person

**Who found it.** An independent test of the fix to [bug 334](bug-334-a-part-of-a-name-took-a-remittance.md).

**How it showed.** A remittance for "Eric Aho" paid "Erica Ho".

**The cause.** Two names agreed if they were the same without their spaces.

**The fix.** One may lack spaces that the other has, but none may move.

**The cost.** None.

**The test.** `names_do_not_agree_if_a_word_differs_or_is_missing`.
