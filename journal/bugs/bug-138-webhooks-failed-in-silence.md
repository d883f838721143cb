# Bug 138: webhooks failed in silence, and could have an empty secret

**How it showed.** The secret `whsec_` was accepted, so anyone could sign a deposit's event. After 28 failed calls the log had no line. `Retry-After: 120` was followed by a call after 1 s, and calls had no `User-Agent`.

**The cause.** The library takes any base64 for a secret, and a call's result was an `Option`, which has no room for a reason.

**The mend.** A secret needs the 24 bytes that Standard Webhooks asks for. A failure carries its reason, also for the screening service, and the log gets one in 10 s for each of the two: a line for each call
would be thousands a second from a back end that is down. The reason leaves out the URL, which may hold a password.

`Retry-After` puts off the event that it answers, and no other, since one poisoned event must not hold up the rest. It counts for ten minutes at most, because the gateway takes anything later for the work of a wrong clock.

**Tests.** The last of `tests/gateway/requests.test.js`, and of `files.test.js` beside it.
