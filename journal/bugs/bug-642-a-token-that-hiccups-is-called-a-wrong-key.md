# Bug 642: a hardware token's hiccup was called a wrong key

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** `CKR_DEVICE_ERROR` from a login or a decryption ended a start with exit code 2, which is never retried. The message said that the secret might be damaged.

**The cause.** Every error of those two calls counted as a refusal.

**The fix.** Errors of the device, its memory or the session count as failures of the token, and exit with 1.

**What it costs, and what is left.** A vague code, such as `CKR_GENERAL_ERROR`, still exits with 2. It could stand for a refused PIN, and retrying that would lock the token.

**The test.** `a_token_that_hiccups_is_asked_again_but_one_that_refuses_the_pin_is_not`, in `keys`.
