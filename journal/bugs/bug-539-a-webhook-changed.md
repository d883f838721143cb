# Bug 539: a webhook came again with another body

**Found by** an independent test of suspected faults.

**How it showed.** A partner was silent for 15 s, so `payment.confirmed` went without a beneficiary. The gateway was killed during that call, and the event came again with one.

**Cause.** A body is written anew for each call, and the name had come meanwhile.

**Fix.** A name that comes more than 13 s after its remittance leaves its row in `recalls`, and webhooks leave such a name out. Storing the first body would have put personal details in one more table.

**Cost.** One more query for each group of webhooks with remittances. The reply that was given during the silence still lacks the name, and later replies have it. A webhook for the name would be a new event from posting, which would rename later events at a rebuild.

**Test.** `tests/gateway/slow_partners.test.js`: "a webhook that went out before its payee's name came never changes, and the payment has the name".
