# The back office, for a clerk

**The problem.** In a trial in Chromium the money was always right, and yet ordinary jobs could not be done. Two remittances of one amount differed only in their time, and each had a button that refunded at once.
No page had a receipt. A block was a URL-encoded form somewhere in the audit log. A refused form lost what was typed. On a phone, tables were three times as wide as the screen.

## Refunds have one page

There were two forms, in the rows of two lists, with two routes. One refunded only whole remittances, and guessed from the books what a repeated click had done. Both are gone.
A row links to its entry's page, which names the sender, and so serves as the confirmation with no script. It costs one more click.

A refused form comes back with its old idempotency key, unless the refusal is recorded under that key. A new key every time could pay twice, and the old key every time could never be corrected.

Keeping what was typed has a trap. A stale form for controls says "allowed" because that is what its page showed. Shown again with a fresh version, it would lift a colleague's block at the next click.
So only the fields that the clerk changed are kept.

## Searching the audit log

| Option | Outcome |
| --- | --- |
| A full-text index | Not built. Every payment writes an entry and would pay for it, the two databases differ, and an erasure would have to clean it |
| A column for the customer | Not built. It would be outside the hash chain, so whoever can write to the database could hide an entry from searches unnoticed |
| `LIKE` over at most a million entries a page | Chosen |
| A partial index on the rare entries | Chosen too. At 1,000 payments a second, a million entries are 17 minutes, so a scan alone would not reach last week's block |

`node gateway/audit_searches.js`, a million entries in the page cache, six cores of a shared machine, three runs each, in ms:

| Search | SQLite | PostgreSQL |
| --- | --- | --- |
| A word in most entries | 3 | 4 to 6 |
| A word in ten | 269 to 281 | 473 to 526 |
| The one block, by a scan | 331 to 372 | 337 to 374 |
| The same among decisions | 2 to 3 | 5 to 6 |

Each insert now evaluates the index's condition. We did not measure that.

A clerk searches for the words that the page shows, and those are not stored. So one table of phrases serves both: it makes the sentence, and turns a word back into the actions that have it.
The first version let `%` match across slashes, and "save" found blocks. Sentences begin "Asked to": "Blocked maria" would be false whenever the request then failed.

## Narrow screens

Rows become cards. That needs each cell to know its column's name, and the pages allow no script or inline style. `table` adds the names to its rows' markup, so that no page can forget one.
The browser tests now fail on any table that is wider than its box.
