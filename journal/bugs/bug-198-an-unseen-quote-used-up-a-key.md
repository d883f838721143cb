# Bug 198: a quote that the client never saw used up its key

**How it showed.** In the campaign of restores, a remittance that named no quote got a final `quote_expired`. No money moved.

**A wrong guess.** The campaign already allowed that answer for most orders, so we first allowed it for this one too. An independent reader refused that: the answer is final only for a quote that the client gave.

**The cause,** by reading. The gateway may fetch a quote itself, and checks that it has time left. But the order can then wait for the writer through a stall, and the writer refused any order whose terms had expired.

**The mend.** The writer records nothing for such an order, which gets `try_later`. So does one whose quote the firm's own desk finds expired, though that has no test. The campaign no longer allows that answer for any remittance without a quote.

**The test** is `an_expired_quote_uses_up_a_key_only_if_the_client_gave_it`, which failed before.
The randomized test of copies had relied on the bug: it sent orders again with their first terms, and so got no answer after the mend. It now renews them, as a gateway does. Its seeds and assertions are the same.
