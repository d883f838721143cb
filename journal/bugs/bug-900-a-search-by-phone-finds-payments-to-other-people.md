# Bug 900: a search by phone number found payments to other people

**Who found it.** An independent test of the mends.

**How it showed.** A customer with the id `1001` had a number, and was never paid. A search for that number found a remittance to another firm's
`1001`, and a payment with the key `1001`.

**The cause.** The mend of bug 522 added the holder's id to the words of the search.

**The fix.** The holders are kept apart, and match only a payee of this firm.

**The test.** `a search by a phone number finds no payment whose key is its holder's id`, in `tests/gateway/requests.test.js`.
