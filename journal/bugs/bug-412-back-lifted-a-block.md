# Bug 412: Back and Save lifted a colleague's block

**Who found it.** An independent test of the back office.

**How it showed.** One clerk ended a block, and another blocked again. The first went Back and pressed Save, which lifted the new block.

**The cause.** The browser put the earlier choice beside the hidden field of a newer page, so the form looked up to date.

**The fix.** Every form that posts is made by one function, which sets `autocomplete="off"`. A page from the cache keeps its old hidden field, and is [refused](bug-413-an-old-form-lifted-a-block.md).

**The cost.** The browser no longer keeps or suggests what was typed into those forms.

**The test.** `tests/compliance/forms_pay_once.test.js`, in Chromium with its back/forward cache on and off. It failed before.
