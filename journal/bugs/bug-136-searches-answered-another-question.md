# Bug 136: searches answered another question

**How it showed.** `?state=expired` listed all payments, since the filter is called `status`. `?search=+12025550188` found nothing, because a URL's plus is a space. So did a search with a space after it.

**The cause.** serde passes over unknown fields. `deny_unknown_fields` could not mend that, since most routes read their query into two types, and routes without parameters never read it.

**The mend.** One layer checks each request against the parameters that the OpenAPI document gives its route, so a new route is covered without a thought. Each page lists its own.
Bodies refused unknown fields already, but took an array for an object, and kept the last of two limits or details with one name. Both are errors now, as is a `required_details` that no person can have.

A search tries each thing that its text may mean, in `typed::readings`. Rewriting the text to one form would have lost idempotency keys that really have a space or a hyphen.
Paths and payments stay strict: there a guess would move money.

**Tests.** `tests/gateway/requests.test.js` sends an unknown parameter and an unknown field to every route in the document, and the parameter to every page.
