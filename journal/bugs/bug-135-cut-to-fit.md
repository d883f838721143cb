# Bugs 135 and 137: records were cut to fit, and statements shared their references

**How it showed.** Two ids of 54 characters gave one `customerIdentification`, and a name of 130 letters was cut to 100. A name of 86 Burmese letters was refused, because the limit counted bytes.
A remittance with 16 details got `bad_request`, and its mended copy `key_reused`. Both sides of a transfer had one `AcctSvcrRef`, so an importer that reads both statements could drop an entry.

**The causes and mends.**

- The gateway took longer names than IVMS101 does. A name now has the standard's 100 characters, so it always fits. Ids keep their 64, since addresses follow from them. A sender whose id does not fit must be described by the request.
  We weighed a digest in the id's place, but a compliance officer could not look that up. A refund cannot be given an `originator`, so there the party is left out: the remittance that it returns has it.
- Texts count characters. Sixteen details of four-byte characters would then overflow the 32 KiB that a partner reads, so they keep their former total of 8,192 bytes as a bound of its own.
- The gateway adds the sender's phone number after the key is reserved, and recorded every final error from there on. `bad_request` is no longer recorded. Checking before the reservation looked simpler, but is wrong:
  a repeat of a paid request would get `bad_request` once the customer had gained a phone number. A key that has waited in a review is already bound to its request, so it gets a recorded `declined`.
  So do a partner's unusable address and a desk's malformed leg, which are no fault of the request.
- Statements cut notes and names at 140 characters. A note now takes several lines, and a long name is repeated whole.
- `AcctSvcrRef` was the entry's cursor, which is unique only for one customer. It is now a digest of the firm, the customer, the cursor and the payment. The cursor is in `NtryRef`.

**Tests.** `tests/gateway/requests.test.js`, on both databases.
