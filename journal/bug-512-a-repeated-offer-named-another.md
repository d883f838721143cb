# Bug 512: a repeated offer named the wrong beneficiary

**Found by** an independent test of dealings between firms.

**How it showed.** A reply was lost, the number changed hands, and the offer was sent again. The sender's record named the new holder, and the former one was paid.

**Cause.** The second offer looked its payee up again, and took any authorization of that transfer for its own.

**Fix.** If the recorded credit is another, the answer names nobody, and the sender asks who was paid. An offer whose authorization has lapsed gets `try_later`.

**Cost.** One more message in that case. A twin that answers from stale books, before its append is refused, can still name the former holder. That takes a lost reply, a change of hands and a lagging twin at once.

**Test.** `tests/gateway/the_right_payee.test.js`: "an offer that is repeated after its number has changed hands names the person who was paid".
