# Bug 1811: a double click or a reload in the back office did a second thing

**Found by** an independent test in Chromium.

**How it showed.** With clicks 200 to 450 ms apart, the second landed on the page that the first had brought. It hit "once more" under "Send it again", the next row's Void, or Resume under Pause. And reloading a refund that had been refused paid it, once the cause was gone.

**The cause.** Idempotency keys make the *same* act harmless, and these were other acts. The earlier tests clicked so fast that both clicks hit one page.

**The double click.** The stylesheet keeps clicks off every button that posts, for a page's first second. No form can leave that out.
At first that still paid twice on a busy machine, since a click can land before the stylesheet has arrived. So a form is `hidden` until the stylesheet shows it.

| Not taken | Why |
| --- | --- |
| Lay each page out so that nothing is under the pointer | It depends on the screen, and on each new form |
| Refuse a form that comes within a second of its page | The gateway does not know when a browser shows a page, and twins' clocks differ |

**The reload.** An answer that is no redirect sets a cookie with the request's hash, and the one reader of all forms turns away a request that brings its own cookie. Each showing of a form has a random field, so a person can still send the same again.
A browser that blocks cookies has only its own question before it posts again.

| Not taken | Why |
| --- | --- |
| Redirect to an answer that is kept in memory | A twin, or a restart, does not have it |
| Redirect to an address that holds the answer | It would put names in proxies' logs, and can pass their limit of 4 kB |
| `history.replaceState` | The pages have no script, and no standard says that it drops the request's body |

**In a stall,** only new orders and blocks were shown as waiting. `api/forms/waiting.rs` now shows every kind of decision in flight, and a treasury order with one has no form.

**What that left.** An independent test found three faults.

| How it showed | The fix |
| --- | --- |
| The wait only put the other act off. Clicks 1.2 s apart ended two holds or requests, and at 1.6 s Pause also resumed | An ended row stays in its list, since the address names it. Approve, Pause and Resume each keep a place of their own |
| A pane covered the whole form, so a click into a field and what was typed were lost | Only buttons wait |
| A capture that waited in a stall was not shown, and Void was offered | It is shown, as is the payment of a request |

**Still open.** The page that follows begins at its top. If the first was scrolled, a new row has come, or a treasury list was searched, another row's button can lie under the pointer after that second. Keeping the scroll position would take a script. This has no test.

**The tests** are `tests/compliance/forms_act_once.test.js` and `tests/gateway/office_second_click.test.js`.
