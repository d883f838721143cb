# Bug 413: an old form lifted a later block

**Who found it.** An independent test of the back office.

**How it showed.** A page stayed open while a block was ended and set again. Its "allowed" was then saved.

**The cause.** The form was compared with the present controls by their values, which were the same again.

**The fix.** It also carries the ledger that last changed them. A refused form comes back as "blocked" if either its sender or a colleague chose that.

**The cost.** A form is also refused if a colleague has saved the same controls again meanwhile.

**The test.** `tests/compliance/forms_pay_once.test.js`, which failed before.
