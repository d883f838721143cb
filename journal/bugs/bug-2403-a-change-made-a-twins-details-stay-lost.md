# Bug 2403: a change made details that only a twin had stay lost

**Found by** an independent check of clients' requests against the promises.

**How it showed.** One twin took a customer's name, and was down at a failover. The other then took her number. The first came back and put her name back, but it stayed lost, and remittances to her got `partner_unavailable`.

**The cause.** Her profile now named the new details, in which the name is marked as lost. Nothing led from those to the ones that had come back.

**The fix.** Details that lack a part name the hash of those that had it. Each gateway looks at up to 1,000 customers with lost details every 2 s. If those earlier details are back, it records the whole contact. Any request that changes the customer first wins, and a number that another customer has been given stays lost.

Filling the name in at each read would need no record. But a number counts only in the details that the profile names, so that would mend only half. Refusing such a change while a twin is away would help for just as long as the gateway is willing to wait.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug.
