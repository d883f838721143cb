# Bug 139: the back office reported the opposite of what happened

| It showed as | The cause | The mend |
| --- | --- | --- |
| A double click on Save said "nothing was saved", and saved | The second copy was a stale form | A stale form that asks for what is stored has succeeded. The first copy also runs to its end, although the browser has dropped it |
| During a stall, a refund "did not work" and was logged as failed, and then paid | Pages and the audit log knew two outcomes, and the API has three | An error that leaves the request open is `undecided`. A refund's page asks the books whether it was signed |
| During a stall, a block gave raw JSON | The wait for the beacon stood outside the page's code | Forms wait themselves, and say that the change is in force. Any other error becomes a page if a browser asks |
| The CSV of a failed reconciliation had 0 differences on every line | An alarm belongs to no asset | The columns `alarms`, `complete` and `balanced`, and a line even if there is no money |
| U+202E in a name showed 1,240.75 USD as "DSU 57.042,1" | Escaping HTML leaves such characters in force | Each is shown by its number, in one pass over the finished page |
| "500 USD, 9000 USD" saved 9000 | The limits were collected into a map | It is refused |
| The download ignored the day in the form | It was a link | It submits the form |

**Why not `<bdi>` alone.** It must be remembered at every place that shows a text, and a text can end it with U+2069. It remains for names in scripts that are written from right to left.
Refusing such characters in a name would not do either: partners' texts and stored names have them too.

**Why no script.** A script could disable the button after one click. But the pages have none, and a second tab sends the same stale form.

A firm's name may begin with a hyphen, which a spreadsheet takes for a formula, so the CSV puts an apostrophe before it. No customer's text is in a CSV or a header.

**Tests.** `tests/compliance/office_tells_the_truth.test.js`, in Chromium, with a beacon, and with all nodes frozen.
