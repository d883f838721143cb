# Bug 1834: a reply lacks the payee's name (open)

**Who found it.** An independent test of the fix for [bug 1830](bug-1830-names-cost-nothing.md).

**How it shows.** The payee's gateway went down for 20 s just after it had authorized a remittance. The money arrived, but the sender's reply took 15 s. That reply and the webhook `payment.confirmed` lacked the payee's name.
A repeat with the same key had it, once that gateway was back. So two replies to one request differ, and a back end that keeps only the webhook never gets the name.

**The cause.** The payee's firm tells the name only once the remittance is paid. The sender's gateway waits up to 15 s for it, then answers without it, and fetches it later.

**What could be tried.** None of these has been.

| Option | Against it |
| --- | --- |
| Stop waiting once no gateway of that firm takes a connection | The reply is quick, but still lacks the name |
| Hold the webhook until the name has come | A partner's outage then delays word of a payment that is final |
| Send a second webhook when the name comes | Back ends must learn a new event, and the replies still differ |
| Never put a fetched name into the reply or the webhook, but only into the record | They then agree and never wait, but programs that read the name there break |
| Send the name with the authorization, under a key that only the paid transfer reveals | It needs a secret of the payee's firm to reach the ledger after the payment, without that firm |

**The test** is `tests/gateway/a_reply_names_the_payee_each_time.test.js`, which is expected to fail. It keeps the payee's gateway down until the reply and the webhook have come.
