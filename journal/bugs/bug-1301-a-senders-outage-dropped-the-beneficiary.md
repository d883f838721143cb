# Bug 1301: a sender's own outage dropped the beneficiary

**Who found it.** An independent check of clients' requests against the promises.

**How it showed.** A remittance settled, the partner's reply was lost, and the sender's gateway was down for 16 s. Its first answer and its webhook lacked `ivms101.beneficiary`, and later answers had it. The partner was up all that time.

**The cause.** The 15 s for which they wait for the name ran on while the gateway was down.

**The fix.** A gateway that starts begins that wait anew, for each name that has not been asked for yet.

**What is left.** The wait still runs on while a gateway is paused or starved, or if it died while it was asking.

**The test.** "a sender's own outage" in `tests/gateway/slow_partners.test.js`, which failed before.
