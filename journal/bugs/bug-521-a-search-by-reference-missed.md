# Bug 521: a search by reference missed

**Who found it.** An independent test of the back office.

**How it showed.** The lists under *Merchants* said "Nothing matches" for a text with a space after it, and for a remittance's `reference` or `purpose`.

**The cause.** Searches were not trimmed. The column *Reference* shows four details of a remittance, and the search read none.

**The fix.** All pages trim what is searched for. *Incoming payments* also searches those details. The API does not, since its field `reference` never has them, and back ends rely on its index.

**The cost.** That page's search by reference reads all personal details. A reference that ends in a space can be found only through the API.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
