# Bug 1152: a restore changed the payee that a refund's answer showed

**Who found it.** The campaign of restores, once its comparison of answers had been [made strict again](../checks/gateway-fault-tests-restored.md).

**How it showed.** A refund to another firm was sent again after a restore had taken its details, and the two final answers differed. No money moved wrongly.

**The cause.** An answer without details takes `to` from the request. A refund's request has the other firm's name there, while its first answer has the id of the refunded payment.

**The fix.** Such a refund's `to` is empty, as it is in `GET /v1/payments/{id}`.

**The cost.** None.

**The test.** `tests/gateway/faults_and_restores.test.js`. It meets this case only when a restore happens to take a refund's details.
