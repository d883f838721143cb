# Bug 511: lost details passed for none between partners

**Found by** an independent test of partners.

**How it showed.** After a restore, a look-up said `name: null`, an IVMS101 record had no beneficiary, and a remittance got a final `declined` for lack of a number.

**The cause.** Callers had to remember a flag, and only two did.

**The fix.** They read a name or a number through methods that give `try_later` if it is lost.

**What it costs.** Remittances and refunds from or to such a customer wait until it is put again.

**The test** is "hold up what would tell a partner that there are none", in `tests/gateway/lost_or_erased.test.js`.
