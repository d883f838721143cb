# Bugs 210 and 211: an erasure took too little from the audit log, and a rebuild too much

## 210: a phone number with spaces stayed

**How it showed.** The buttons on the merchants' pages carry the page's search in a hidden field, to lead back to it. The log kept a form's body as it came, so a search for
`+1 202 555 0177` was stored, escaped twice, as `%252B1%2B202%2B555%2B0177`. An erasure looked for the digits in a row.

The test found two more ways in, which we had not thought of: a reviewer's note with such a number, and an API request that was refused because its `to` had spaces. A name in a search stayed too.

**The mend.** Teaching the erasure every escape would have left the names. So the search is no longer logged at all, since it says nothing about what was done. The other fields are logged decoded, as the object `form`.
The erasure reads a party's number with the same function as the search boxes, and takes out any typed field that has all its digits, however they are spaced.

**What stays.** A name in a note or a reason, and a number without its country code. Neither can be told from other text.

## 211: a rebuild repeated old erasures

**How it showed.** An erasure covers the log up to the entry that is newest when it is posted. `trellis gateway rebuild` posts every ledger again and keeps the log. So if the id had been given a name again,
the old erasure took that out too, and with it the record of which partners had looked the new customer up.

**The mend.** The table `finished_erasures` is kept with the log. A rebuild keeps both, and a restore takes both back, so that the erasure is made again just when it has to be.
We did not cut at the ledger's close time: entries carry a gateway's clock, and one that runs ahead would leave names behind.

**The tests** are in `tests/gateway/erasure.test.js`. Both failed on both databases before the mends.
