# Bug K8: a restore loses personal details that were answered (open)

**Found by** reading the guide, which admits it. Names, numbers, held requests, payouts' rows and the end of the audit log are only in the database, so a restore loses those from after its backup.

To keep them, some store that did not go back must have them. We worked through three, on paper, and built none:

| A second store | Why it does not close the bug |
| --- | --- |
| The ledger, encrypted | Every member keeps it for good, so an erasure must destroy a key. A key that follows from the seed cannot be destroyed. A random one is lost in the same restore |
| A partner's gateway | It works for a remittance, which that partner knows anyway, and is done. For the rest, a firm may have no partner, and could never be sure of an erasure |
| A file in the gateway's folder | It would cover a restore of the database alone. An image of the machine takes it back too, each twin has only its own part, and an erasure cannot reach a twin that is down or a copy of its folder |

So no fix covers every restore while erasures hold. The file would cover the commonest one, and is still worth building, together with a way for an erasure to wait for every twin.
Until then, PostgreSQL's synchronous standbys and archived log are that second store.

**The test** is `tests/gateway/details_outlast_a_restore.test.js`, which is expected to fail.
