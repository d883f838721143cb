# Bug 195: an erasure missed queries, forms, and remittances within the firm

**How it showed.** By reading. An erasure looked for a customer in an entry's path and in JSON. But a payout in CSV names its payer in the query, as `?from=%2B12025550102`,
and the merchants' forms carry the search that they came from, escaped twice. Both stayed after an erasure that had been answered.

**The mend.** In a query or a form, a value that has the digits of one of the customer's numbers becomes `(erased)`. A number that staff typed into a search with spaces or hyphens is still missed.

**The test** is the first of `erasure.test.js`, whose customer now appears in both.

**A remittance within the firm** was missed too, as someone who followed the book found. It has two rows of details, one under each customer, and the gateway writes both names into each.
An erasure deleted only its customer's own. Such rows now name both customers, and erasing either deletes both. So the other customer's side loses its details too: a record has the row's hash, and half a row would fail it.
The second test of that file covers both directions.
