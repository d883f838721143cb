# Bug 512: a repeated offer named the wrong beneficiary

**Found by** an independent test of dealings between firms.

**How it showed.** A reply was lost, the number changed hands, and the offer was sent again. The sender's record named the new holder, and the former one was paid.

**Cause.** The second offer looked its payee up again, and took any authorization of that transfer for its own.

**Fix.** If the recorded credit is another, the answer names nobody, and the sender asks who was paid. An offer whose authorization has lapsed gets `try_later`.

That left a copy of the gateway that answers from stale books, before its append is refused. So the sender no longer believes the name in an answer if the offer may have been sent twice. It asks who was paid, which only the posted credit can say.

**Cost.** One more message for each remittance to a phone number that is under way while any message to that partner fails.

**Test.** `tests/gateway/the_right_payee.test.js`: "an offer that is repeated after its number has changed hands names the person who was paid".
`tests/gateway/repeated_offers.test.js` has the copy that lags, and failed before.
