# The keys of the back office's forms

## The problem

Each showing of the refund's form, or the treasury's, had a random idempotency key. That made a double click safe, and nothing else. Independent tests in Chromium paid twice in four ways (bugs 305 to 308).
After Back, the browser fetched the page anew and put the typed values beside a new key. Or the first order was held or stalled, its page showed no trace of it, and a person typed it again.
A page from the back/forward cache had the reverse fault: a new order met a used key (bugs 514 and 711).

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
| --- | --- |
| `autocomplete="off"` alone | It rests on the browser, and a person who types the order again still pays twice |
| A key from the count of the payment's refunds | After Back the page has a new count, and so a new key |
| A second page that confirms every order, with a premise that the writer checks | It costs a click on every order, which staff learn to give unread. A held order changes no sum, so the premise would miss it |
| Searching the books for a like order | It misses one that is on its way to the ledger, or was sent to a copy on another database |
| **A key from what is ordered, and from the count of like orders** | Chosen |

## How it works

The key is a keyed hash of the act and a number. The act is the payment and the amount, or a treasury order's kind, issuer and bank reference. The gateway goes through those keys until it finds one that the books lack.
If an earlier one has paid or still may, the form is sent under that key, which pays nothing more. The answer lists those orders, and its button carries the next key.
So two like orders meet in the one check that already holds across twins, copies and restores: a key pays once. No record, rule of deciding or premise was added.

A refund's reason is no part of the act, since a person who types it again uses other words. Nor is a treasury order's amount, since a corrected amount under the same bank reference is also a doubtful second order.

Pages also show orders that have no answer yet, from the open reviews and the appends in flight. That is for the person who would order another amount, and no promise rests on it.
All forms have `autocomplete="off"` as well, through one function.

## What it costs, and what is left

A second like order takes one more click. Each form reads one row for each like order before it. An order through the API has the back end's key, so a form does not count it as alike.
A copy whose books lack the first order sends the same key, and so pays nothing, but shows the first order's page without calling it a repeat.
