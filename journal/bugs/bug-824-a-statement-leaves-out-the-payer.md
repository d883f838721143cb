# Bug 824: a statement left out a payer

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** Ana paid 100.00 and a desk's joint address 0.01, in one payment. The payee's statement named only the desk.

**The cause.** A joint address stood for all of a payment's signers.

**The fix.** It stands only for its own keys.

**What it costs, and what is left.** A key that signs for a joint address, and also spends its own output in the same payment, is still not named.

**The test.** `a_statement_names_every_payer`, in `node`.
