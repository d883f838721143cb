# Bugs

One file for each bug that was found in version 0.1.0 or since: how it showed, its cause, the fix, the test and the cost. The
[known issues](../../docs/known-issues.md) say which are still open. Earlier ones are in [one list](../checks/bugs-found.md).

| Bug | What went wrong |
| --- | --- |
| [1](bug-1-a-skipped-check-counted-as-passed.md) | A check that was skipped counted as passed |
| [2](bug-2-an-old-override.md) | An old override cancelled the fence of a later loss |
| [3](bug-3-advice-that-undid-payments.md) | After a restart of the network, the advised override undid payments |
| [4](bug-4-a-rotten-last-write.md) | A rotten last write of the vote journal passed for a torn one |
| [5](bug-5-an-old-disk.md) | A node with an old disk voted and answered before it had caught up |
| [6](bug-6-restore-after-a-restart.md) | A network that had been restarted could not be rebuilt from its archives |
| [7](bug-7-list-of-tables.md) | One flipped bit in the indexes gave wrong balances, or aborted the node |
| [8](bug-8-bad-sector.md) | One unreadable sector hid the rest of a segment, or the whole vote journal |
| [9](bug-9-failed-sync.md) | After a failed sync, a node served as durable a ledger that its disk lacked |
| [10](bug-10-archive-lags-behind-a-snapshot.md) | No ledger was archived while a snapshot was copied |
| [11](bug-11-archive-of-two-chains.md) | A node that gave up a chain left its archive a mixture of two |
| [12](bug-12-an-override-crossed-a-restart.md) | A node under an override took the ledgers of a restart that it was never given |
| [13](bug-13-draft-pays-the-node.md) | A draft gave a signer's output to whomever the node named |
| [14](bug-14-exchange-understated-inputs.md) | A node that understated an input made an exchange give it away |
| [15](bug-15-edit-copies-a-false-map.md) | An admin signed what a node said was in force |
| [16](bug-16-two-holders-of-one-lock.md) | Two programs of the SDK both got the journal's lock |
| [17](bug-17-wallet-forgets-its-keys.md) | Damage made the Rust wallet forget idempotency keys |
| [18](bug-18-cosigners-own-outputs.md) | A drafter could spend a co-signer's own outputs |
| [19](bug-19-keys-of-small-order.md) | Nothing refused a key that anyone can sign for |
| [20](bug-20-old-map-as-verified.md) | `trust show --genesis` called an old map verified |
| [21](bug-21-sdk-rejects-a-true-receipt.md) | The SDK rejected a true receipt |
| [22](bug-22-sign-motion-signs-blind.md) | `gateway sign-motion` signed whatever a file said |
| [23](bug-23-wallet-folders-not-synced.md) | A wallet's folders and joint keys were not synced |
| [24](bug-24-a-restored-image-pays-again.md) | A gateway that was restored from an image paid as if nothing were lost |
| [25](bug-25-restored-books-refund-twice.md) | Restored books refunded twice without the newest seed or a rescan |
| [26](bug-26-a-rescan-misses-a-part.md) | A rescan missed the part of a payment that went to a new address |
| [27](bug-27-a-refused-credit-is-refused-again.md) | A credit that was allowed since the backup was refused again |
| [28](bug-28-a-restore-forgets-spending.md) | A restore forgot the day's spending |
| [29](bug-29-resume-takes-things-on-trust.md) | `resume` took the wait on trust, and restored books told old events as new |
| [30](bug-30-a-partner-keeps-a-tenth.md) | A partner kept a tenth of a refund |
| [31](bug-31-small-outputs-are-stuck.md) | After a change of seed, outputs below the least amount were stuck |
| [32](bug-32-too-little-is-not-fragmented.md) | Too little money was called `too_fragmented` |
| [33](bug-33-gaps-in-crediting.md) | Three gaps in crediting |
| [34](bug-34-a-gateway-after-its-nodes-absence.md) | A gateway stopped for good after its own nodes were away |
| [35](bug-35-a-relay-captured-links.md) | A relay at one listed address captured honest links |
| [36](bug-36-a-closed-link-had-no-limit.md) | What a closed link had sent was checked for free |
| [37](bug-37-a-claim-kept-a-laggard-behind.md) | One liar kept a returning node behind |
| [38](bug-38-a-withheld-seal.md) | One withheld seal on a change of the map kept a new validator out |
| [39](bug-39-half-installed-restart.md) | A half-installed restart halted the network with every firm up |
| [40](bug-40-void-restart-stays-on.md) | A motion that changed nothing did not end an installed restart |
| [41](bug-41-pace-without-a-bound.md) | Validators passed a `ledger_ms` that halts the network, or crashes every node |
| [42](bug-42-an-override-that-nobody-named.md) | A halted network needed an override that its node did not name |
| [43](bug-43-keys-changed-during-a-stall.md) | A firm that stalled alone stayed stalled after a change of keys |
| [44](bug-44-readers-of-a-stalled-firm.md) | A firm that edited its dead partners out lost its gateway and its wallets |
| [45](bug-45-firms-that-need-each-other.md) | Firms that need each other |
| [46](bug-46-a-needed-node-with-amnesia.md) | A needed node with amnesia halts an honest quorum |
| [47](bug-47-a-thin-link-filled-with-copies.md) | A thin link filled with copies |
| [48](bug-48-expired-payments-blocked-a-lane.md) | Expired payments blocked a lane |
| [49](bug-49-failed-merge.md) | A failed merge of the indexes went unnoticed |
| [50](bug-50-too-many-tables.md) | A plain restart threw away large, sound indexes |
| [51](bug-51-damaged-output.md) | One damaged output was never mended |
| [52](bug-52-fetching-stops-pruning.md) | A node that fetched skipped history stopped pruning |
| [53](bug-53-archive-down.md) | While its archive was down or unmounted, a node stopped or could not start |
| [54](bug-54-full-disk.md) | A node whose disk had filled could not prune its way out |
| [55](bug-55-indexes-wait-for-a-gap.md) | With `fetch_history_from`, the indexes might never answer |
| [56](bug-56-unread-streams.md) | Streams that were never read took memory without bound |
| [57](bug-57-abandoned-requests-for-the-margins.md) | Abandoned requests for the margins piled up |
| [58](bug-58-junk-fills-disks.md) | Nothing bounded how fast one lying firm could fill every disk |
| [59](bug-59-watchers-memory.md) | A watcher's memory grew by a fifth in a long run |
| [60](bug-60-one-ledger-of-long-remittances.md) | One partner could stop a gateway's books for good, with one ledger |
| [61](bug-61-a-silent-database.md) | A database connection that went silent hung the gateway |
| [62](bug-62-any-firms-node.md) | A gateway could not follow the node of a firm that it does not rely on |
| [63](bug-63-a-liars-ledgers-in-memory.md) | A lying node made a gateway hold 1.6 GB |
| [64](bug-64-a-start-under-a-fast-clock.md) | A gateway that started under a fast clock stayed stopped |
| [65](bug-65-a-gateway-that-cannot-start.md) | A gateway could not start with a limit in a newer asset, or after a passing error of its database |
| [66](bug-66-wallets-stay-with-a-stalled-node.md) | Wallets stayed with a stalled node |
| [67](bug-67-one-lie-about-the-time.md) | One lie about the time locked a wallet's money |
| [68](bug-68-pay-waits-for-ever.md) | After a failed write, `pay` never returned |
| [69](bug-69-drafts-below-the-least-amount.md) | Under a least amount, an issuer's drafts all expired |
| [70](bug-70-sdk-without-bounds.md) | The SDK could not open a large journal, and read replies of any size |
| [71](bug-71-expulsion-voided-by-its-target.md) | A firm could void its own expulsion by signing it |
| [72](bug-72-serials-used-up-in-the-ledger.md) | In the ledger, one edit could use up a firm's serials |
| [73](bug-73-the-api-fell-open.md) | A stream outlived the start of tokens, and a restart opened the API |
| [74](bug-74-old-signatures-come-back.md) | An abandoned restart, or an issuer's old motion, could become valid again |
| [75](bug-75-old-freezes-and-old-rules.md) | New books knew no earlier freeze, and a twin kept old rules |
| [76](bug-76-work-outside-the-budgets.md) | Requests, handoffs and reads of history escaped their budgets |
| [77](bug-77-a-start-passed-for-an-overload.md) | A start passed for an overload |
| [78](bug-78-timers-that-disagreed.md) | Needed validators left each other's rounds |
| [79](bug-79-floods-and-forgeries.md) | Floods and bad signatures stayed within the limits |
| [80](bug-80-slow-after-a-shortage-of-bandwidth.md) | The network stays slow after a shortage of bandwidth |
| [81](bug-81-a-liar-frames-a-leader.md) | One liar got honest leaders passed over |
| [82](bug-82-lying-leaders-cost-too-much.md) | Lying leaders cost more than was promised |
| [83](bug-83-a-cut-was-found-late.md) | A node found out late that it was cut off |
| [84](bug-84-a-node-that-drops-payments.md) | A node that dropped payments cost each of a gateway's 3.7 s |
| [85](bug-85-payments-wait-for-dust.md) | A gateway's payments waited for dust, and its reviews for one unanswered screening |
| [86](bug-86-receipts-from-an-archive.md) | An archive was not always enough for a receipt |
| [87](bug-87-an-idle-network-was-kept-awake.md) | A firm that was down kept an idle network awake |
| [88](bug-88-catching-up-slows-the-others.md) | A node that caught up an hour nearly doubled the others' p99 |
| [89](bug-89-no-rolling-upgrade.md) | A network of 0.1.0 cannot be upgraded node by node |
| [90](bug-90-a-least-amount-stops-the-beacon.md) | A new least amount stopped a firm's refusals and changes |
| [91](bug-91-a-liar-doles-out-a-flood.md) | A lying node could hold up the bulk deposits that wait, and with them the books |
| [92](bug-92-fewer-retired-keys-mislead.md) | It took fewer retired keys to mislead a reader that holds an old map |
| [93](bug-93-a-slow-back-end-locks-the-books.md) | A slow back end could lock the books, and stop its webhooks for good |
| [94](bug-94-payments-that-were-born-expired.md) | A gateway signed payments whose lifetime was used up |
| [95](bug-95-a-relay-passed-on-no-batches.md) | A relay passed on no batches |
| [96](bug-96-an-expelled-firm-was-served.md) | An expelled firm was served for 256 windows |
| [97](bug-97-leaders-blamed-for-a-partition.md) | Honest leaders were blamed for a partition |
| [98](bug-98-waiting-for-history.md) | A node that got no batches waited up to two seconds for each ledger |
| [99](bug-99-laggards-fell-silent.md) | Laggards that need each other fell silent |
| [100](bug-100-a-label-without-its-checksum.md) | A damaged label could still keep a node from starting |
| [101](bug-101-ledgers-are-repaired-one-at-a-time.md) | Lost ledgers were repaired one at a time |
| [102](bug-102-a-ledger-closed-on-a-certificate-alone.md) | Under an override, a node closed a ledger without its own quorum's acceptance |
| [103](bug-103-a-backlog-passes-for-an-overload.md) | After a blackout, new payments waited behind its backlog |
| [104](bug-104-a-lost-handoff-was-noticed-late.md) | A lost handoff was noticed late |
| [105](bug-105-a-restore-lacked-a-decided-body.md) | A network that was restored from one archive halted |
| [106](bug-106-a-fork-went-unnoticed-on-one-side.md) | A node stayed up beside a fork, since the other side had stopped first |
| [107](bug-107-a-deleted-file-in-use.md) | A node went on writing to a file that had been deleted |
| [108](bug-108-an-edit-that-came-and-went.md) | An edit that came and went could halt the network |
| [109](bug-109-a-decided-proposal-pushed-out.md) | A leader could push its decided proposal out, and so stop a restart |
| [110](bug-110-a-claim-kept-back-the-advice.md) | A liar's claim kept a node with amnesia from naming its override |
| [111](bug-111-slow-ledgers-and-failing-firms.md) | With ledgers 3 s apart, payments took over 5 s while two firms failed or returned |
| [112](bug-112-a-relays-reminders-hid-its-requests.md) | A relay's own reminders kept its requests for seals from being answered |
| [113](bug-113-left-out-of-a-slow-ledger.md) | With ledgers 3 s apart, a payment that one leader leaves out takes over 5 s |
| [114](bug-114-a-hole-in-a-pruned-volume.md) | A hole in a pruned volume was never fetched |
| [115](bug-115-a-burst-held-up-other-firms.md) | One firm's burst held up the other firms' payments |
| [116](bug-116-two-keys-one-payment.md) | Two equal orders became one payment, and both were told "confirmed" |
| [117](bug-117-a-flood-made-a-deposit-of-a-remittance.md) | A flood decided whether a payment of several outputs was a remittance |
| [118](bug-118-two-rescans-at-once.md) | Two rescans at once entered a payment's late part twice |
| [119](bug-119-large-payments-swell-the-indexes.md) | Large payments could keep a node's indexes from ever catching up |
| [120](bug-120-a-paused-leader-buried-in-copies.md) | With ledgers 3 s apart, a leader that paused was buried in relayed copies |
| [121](bug-121-a-refund-was-not-found.md) | Restored books said that a remittance had never been received |
| [122](bug-122-a-proposal-outlasts-its-round.md) | With ledgers 3 s apart, a leader on a thin link cannot send its proposal within its round |
| [123](bug-123-a-slow-bare-quorum.md) | A bare quorum with a silent cut made too little progress after an override |
| [124](bug-124-a-message-that-does-not-decode.md) | A drawn run stopped at a message that does not decode |
| [125](bug-125-a-move-after-an-import.md) | Books that moved just after an import raised a false alarm |
| [126 to 129](bug-126-to-129-the-database-goes-back.md) | More ways in which a gateway's database goes back |
| [130 and 131](bug-130-and-131-an-address-for-each-customer.md) | Each customer has one address, and a pile of outputs |
| [132 and 133](bug-133-files-of-customers-were-misread.md) | Files of customers were misread in silence |
| [134](bug-134-a-mistaken-database.md) | A mistaken `database` made other books, and a remote one was not verified |
| [135 and 137](bug-135-cut-to-fit.md) | Records were cut to fit, and statements shared their references |
| [136](bug-136-searches-answered-another-question.md) | Searches answered another question |
| [138](bug-138-webhooks-failed-in-silence.md) | Webhooks failed in silence, and could have an empty secret |
| [139, in the console](bug-139-the-console-showed-stale-pages.md) | Pages that were stale or misleading |
| [139](bug-139-the-back-office-said-the-opposite.md) | The back office reported the opposite of what happened |
| [140](bug-140-a-stale-journal-paid-again.md) | A journal that was restored or cleared paid again, and two journals confirmed two orders with one payment |
| [141](bug-141-a-signature-for-unnamed-inputs.md) | A signature could be for inputs that its signer had not named |
| [142](bug-142-a-restored-node-serves-an-earlier-ledger.md) | A restored machine could serve an earlier ledger, and an archive an abandoned chain |
| [143](bug-143-margins-spent-in-silence.md) | `safety_margin` was 0 if a charter left it out, and an override spent a liar without saying so |
| [144](bug-144-a-put-erased-and-a-name-did-not-count.md) | A `PUT` erased other fields, and a beneficiary's name did not count |
| [145, 146 and 149](bug-145-146-149-slow-disks.md) | Slow disks, and no descriptors |
| [147](bug-147-new-payments-wait-behind-a-backlog.md) | After an overload, new payments wait behind its backlog |
| [148](bug-148-sudden-delay.md) | Sudden trouble on links takes payments over 5 s |
| [150](bug-150-bad-proposals-between-spaced-ledgers.md) | With ledgers 3 s apart, bad proposals cost up to 15.5 s |
| [151](bug-151-a-silent-first-address.md) | A name's silent first address hid its second |
| [152 and 155 to 157](bug-152-to-157-rough-edges-in-production.md) | Rough edges in production |
| [153](bug-153-one-payroll-used-up-a-firms-look-ups.md) | One payroll used up a firm's look-ups |
| [154](bug-154-a-founding-time-ahead.md) | A founding time in the future was accepted, and every gateway payment then expired |
| [158](bug-158-forgotten-history-stopped-wallets.md) | A node that had forgotten old history stopped every new or idle wallet |
| [159](bug-159-a-rival-seal-hid-a-proof.md) | A liar's seal on a rival header kept a new validator out |
| [160](bug-160-a-vote-that-only-the-log-had.md) | A vote that only the log had |
| [161](bug-161-a-watchers-payments-expired.md) | Payments that a watcher had taken on expired, though it was back in time |
| [162](bug-162-two-liars-lead-three-rounds.md) | Two liars lead three rounds in a row |
| [163](bug-163-a-start-reaches-two-links.md) | A start reaches only two links far |
| [164](bug-164-a-twin-without-the-new-seed.md) | A twin without the new seed skipped its firm's own records |
| [165](bug-165-new-connections-to-a-partner.md) | Long remittances to one partner stop for good |
| [166](bug-166-a-liar-spends-what-repair-needs.md) | A liar spends what repair needs |
| [170 to 172](bug-170-to-172-upgrading-restored-books.md) | The upgrade dropped the guards of restored books |
| [175 and 176](bug-175-176-watchers-handoffs.md) | An overdrawn share, and an answer that is owed |
| [177](bug-177-damage-takes-a-proof.md) | A damaged log can keep a change of the map, and lose its proof |
| [180 to 184](bug-180-to-184-gaps-of-the-new-gateway.md) | Gaps of the gateway on accounts |
| [190](bug-190-a-lagging-copy-denies-a-remittance.md) | A copy of a gateway that lagged denied a remittance |
| [191](bug-191-a-remote-leader-seemed-slow.md) | A remote leader was blamed for a slot that a lane had slowed |
| [192](bug-192-quotes-and-a-change-of-seed.md) | After a change of seed, a desk did not know its own quotes |
| [193](bug-193-a-form-passes-for-a-row.md) | A refund from the back office could pass for a payout's row |
| [194](bug-194-a-file-ties-up-a-gateway.md) | One CSV file could tie up a gateway |
| [195](bug-195-an-erasure-misses-queries.md) | An erasure left phone numbers in the audit log's queries and forms |
| [196](bug-196-the-base-is-proved-by-any-quorum.md) | While it wrote its base, a sponsored firm believed any quorum |
| [197](bug-197-a-watcher-outlives-a-fork.md) | A watcher outlives a fork |
| [198](bug-198-an-unseen-quote-used-up-a-key.md) | A quote that the client never saw used up its key |
| [199](bug-199-two-drawn-runs-stall.md) | Two drawn runs make no progress |
| [200](bug-200-a-receipt-for-a-late-payment.md) | A receipt for a payment that came too late |
| [210 and 211](bug-210-and-211-erasing-too-little-and-too-much.md) | An erasure took too little from the audit log, and a rebuild too much |
| [220](bug-220-a-removed-token-still-worked.md) | A removed token still worked |
| [240](bug-240-slow-recalls.md) | Remittances took 20 s after a restore |
| [301](bug-301-a-backup-beside-an-old-log.md) | An SQLite backup beside an old log paid keys again |
| [302](bug-302-a-parallel-restore-pays-twice.md) | A parallel restore paid keys twice |
| [303](bug-303-a-slow-restore-loses-a-verdict.md) | A slow restore lost a verdict |
| [304](bug-304-a-slow-restore-loses-a-capture.md) | A slow restore lost a confirmed capture |
| [305](bug-305-back-redeemed-twice.md) | Back and a second press redeemed twice |
| [306](bug-306-back-refunded-twice.md) | Back and a second press refunded twice |
| [307](bug-307-a-waiting-refund-was-hidden.md) | A refund that waited was hidden, and paid twice |
| [308](bug-308-a-stalled-redemption-was-hidden.md) | A redemption in a stall was hidden, and paid twice |
| [309](bug-309-a-held-remittance-paid-the-next-holder.md) | A held remittance paid a number's next holder |
| [310](bug-310-a-sibling-desk-took-a-remittance.md) | A desk with the sender's sponsor took its remittance |
| [311](bug-311-a-token-paid-the-next-owner.md) | A payee token paid a number's next owner |
| [312](bug-312-a-desk-traded-at-an-old-price.md) | A desk traded at an old price |
| [313](bug-313-an-earlier-change-dropped-a-block.md) | An earlier change dropped a block |
| [314](bug-314-a-frozen-customer-paid.md) | A frozen customer paid |
| [315](bug-315-a-revoked-tokens-payments-passed-its-limit.md) | A revoked token's held payments passed its limit |
| [316](bug-316-a-thousands-point-paid-a-thousandth.md) | A point between thousands paid a thousandth |
| [317](bug-317-a-comma-in-an-amount-paid-its-first-digits.md) | A comma in an amount paid its first digits |
| [318](bug-318-a-ditto-mark-swallowed-a-row.md) | A ditto mark swallowed a row |
| [319](bug-319-a-completed-redemption-was-refunded.md) | A completed redemption was refunded |
| [320](bug-320-the-sdk-pays-a-changed-order.md) | The SDK paid an order that its caller had since changed |
| [321](bug-321-a-key-shares-the-callers-buffer.md) | A key shared its caller's buffer |
| [322](bug-322-a-restored-wallet-with-a-draft-pays-a-key-twice.md) | A restored wallet paid a key twice after a draft or a `resume` |
| [323](bug-323-another-networks-node-makes-a-restored-wallet-pay-again.md) | Another network's node made a restored wallet pay again |
| [324](bug-324-a-moved-archive-loses-pruned-ledgers.md) | A moved archive lost ledgers |
| [325](bug-325-an-absent-mount-becomes-the-archive.md) | An empty mount point became the archive |
| [326](bug-326-a-twin-with-no-webhook-dropped-events.md) | A twin with no webhook dropped the other's events |
| [327](bug-327-a-late-upgrade-credits-deposits-twice.md) | A late upgrade hung, and then credited deposits twice |
| [328](bug-328-a-late-upgrade-loses-payments.md) | A late upgrade lost the payments from upgraded firms |
| [329](bug-329-a-sweep-after-a-change-of-seed.md) | A sweep after a change of seed credited nobody |
| [330](bug-330-forgotten-keys-pay-after-the-upgrade.md) | Keys that an image had forgotten paid after the upgrade |
| [331](bug-331-a-cancelled-payout-pays-after-a-rebuild.md) | A cancelled payout paid on after a rebuild |
| [332](bug-332-a-deposit-to-a-lost-address.md) | A deposit was lost with a change of seed that was given up |
| [333](bug-333-an-upgrade-with-the-wrong-database.md) | An upgrade with the wrong database lost the books |
| [334](bug-334-a-part-of-a-name-took-a-remittance.md) | A part of a name took another person's remittance |
| [335](bug-335-a-fee-became-a-redemption.md) | A customer's remittance was claimed as a redemption |
| [336](bug-336-a-bank-reference-paid-twice.md) | One bank reference in two spellings paid twice |
| [337](bug-337-anyone-spends-a-payment-to-the-zero-key.md) | Anyone could spend a payment to the key of all zeros |
| [338](bug-338-an-admin-takes-what-was-paid-before-the-opening.md) | A sponsor's admin could take what was paid to an account before its opening |
| [401](bug-401-a-rule-that-was-taken-back.md) | A rule that was taken back came into force |
| [402](bug-402-a-twin-without-the-seed.md) | A twin without the seed was ready, and gave out retired addresses |
| [403](bug-403-a-revoked-token-after-the-upgrade.md) | A revoked token paid after the upgrade |
| [404](bug-404-an-erasure-misses-old-webhooks.md) | An erasure missed the webhooks from before the upgrade |
| [405](bug-405-an-overtaken-edit-undoes-a-revocation.md) | A twin's overtaken edit undid a revocation |
| [406](bug-406-a-revoked-token-works-at-a-twin.md) | A revoked token worked at a twin |
| [407](bug-407-a-revoked-tokens-orders-went-on.md) | A revoked token's orders went on |
| [408](bug-408-a-struck-partner-stays.md) | A struck partner stayed a partner |
| [409](bug-409-a-failed-reload-brings-a-token-back.md) | A failed reload brought a token back |
| [410](bug-410-a-sponsor-read-remittances.md) | A sponsor read its firm's remittances |
| [411](bug-411-erased-details-come-back.md) | Erased details came back |
| [412](bug-412-back-lifted-a-block.md) | Back and Save lifted a colleague's block |
| [413](bug-413-an-old-form-lifted-a-block.md) | An old form lifted a later block |
| [414](bug-414-a-payout-writes-an-erased-name.md) | An erased payer's payout wrote its name back |
| [415](bug-415-the-pay-scope-ended-a-funding.md) | The scope `pay` ended a funding |
| [416](bug-416-a-receipt-showed-other-payments.md) | A receipt showed other customers' payments |
| [417](bug-417-a-refund-is-screened-without-its-sender.md) | A refund was screened without its sender |
| [418](bug-418-one-remittance-tried-many-names.md) | One remittance tried many names |
| [419](bug-419-a-restored-beneficiary.md) | A partner can rewrite a restored beneficiary (open) |
| [420](bug-420-a-start-during-a-restore-revives-a-token.md) | A start during a restore brought a revoked token back |
| [421](bug-421-a-restart-forgot-a-block.md) | A restart forgot a waiting block |
| [422](bug-422-a-lost-disk-opens-the-api.md) | A lost disk opened the API |
| [423](bug-423-the-databases-authority-is-not-pinned.md) | The database's authority was not pinned |
| [424](bug-424-a-slip-logs-a-secret.md) | A slip in the settings logged their secrets |
| [425](bug-425-a-reply-that-was-no-verdict-allowed-a-payment.md) | A reply that was no verdict allowed a payment |
| [501](bug-501-a-limit-was-spent-twice-after-midnight.md) | A daily limit was spent twice after midnight |
| [502](bug-502-a-confirmed-deposit-was-refused.md) | A confirmed deposit was refused as insufficient funds |
| [503](bug-503-a-put-after-a-restore-drops-the-phone.md) | A PUT after a restore dropped the phone number |
| [504](bug-504-a-restore-breaks-the-audit-chain.md) | A restore broke the audit chain |
| [505](bug-505-rebuild-lists-no-lost-credits.md) | `rebuild` did not list lost credits |
| [506](bug-506-a-gateway-showed-ledgers-that-were-given-up.md) | A running gateway showed ledgers that were given up |
| [507](bug-507-an-older-backup-gives-false-history.md) | A backup from before the upgrade gave a false history |
| [508](bug-508-a-refund-of-an-old-payment.md) | A refund of a payment from before the upgrade went wrong |
| [509](bug-509-a-lagging-sender-declined-a-refund.md) | A sender that lagged declined a true refund |
| [510](bug-510-a-lagging-copy-refused-a-remittance.md) | A copy that lagged refused a remittance for good |
| [511](bug-511-lost-details-pass-for-none.md) | Lost details passed for none between partners |
| [512](bug-512-a-repeated-offer-named-another.md) | A repeated offer named the wrong beneficiary |
| [513](bug-513-a-held-remittance-looks-like-a-payment.md) | A restore showed a held remittance as a plain payment |
| [514](bug-514-a-repeat-passed-for-a-second-refund.md) | A repeat passed for a second refund |
| [515](bug-515-a-waiting-block-was-not-shown.md) | A block that waited was shown as no block |
| [516](bug-516-an-allowed-payment-looked-paid.md) | An allowed payment that failed looked paid |
| [517](bug-517-a-held-credit-was-unmarked.md) | A held credit read like an allowed one |
| [518](bug-518-a-payments-page-lacked-its-refund.md) | A payment's page lacked its reference and its refund |
| [519](bug-519-audit-searches-missed-entries.md) | Searches of the audit log missed entries |
| [520](bug-520-a-failed-form-had-no-key.md) | A failed form's entry in the audit log had no key |
| [521](bug-521-a-search-by-reference-missed.md) | A search by reference missed |
| [522](bug-522-a-search-by-phone-missed.md) | A search by the payee's phone number missed |
| [523](bug-523-the-webhooks-page-had-wrong-amounts.md) | The list of webhooks had wrong amounts |
| [524](bug-524-a-blocked-customer-took-remittances.md) | The directory said that a blocked customer takes remittances |
| [525](bug-525-an-erasure-is-shown-as-a-loss.md) | An erasure was shown as a loss in a restore |
| [526](bug-526-a-redemption-had-two-amounts.md) | A partly refunded redemption had two amounts |
| [527](bug-527-a-short-desk-was-blamed-on-the-payer.md) | A desk's lack of money was blamed on the payer |
| [528](bug-528-a-late-cancel-changed-a-completed-payout.md) | A late cancellation changed a completed payout |
| [529](bug-529-a-request-hid-its-verdict.md) | A paid request read the same whether its money was allowed or refused |
| [530](bug-530-a-balance-passed-its-threshold-unreported.md) | A balance passed its threshold unreported |
| [531](bug-531-a-position-with-itself.md) | Net positions listed the firm itself |
| [532](bug-532-a-balance-from-another-network.md) | Wallets showed another network's balance |
| [533](bug-533-the-sdk-passes-an-altered-gateway-receipt.md) | The SDK passed an altered gateway receipt |
| [534](bug-534-a-lying-node-refused-funds-of-the-genesis.md) | A lying node caused a refusal of funds from the genesis |
| [535](bug-535-a-thawed-customer-was-refused.md) | A thawed customer was refused as frozen |
| [536](bug-536-yesterdays-spending-refused-a-payment.md) | Yesterday's spending refused today's payment |
| [537](bug-537-a-lagging-copy-shows-an-old-balance.md) | A lagging copy shows an old balance |
| [538](bug-538-a-lone-gateway-took-itself-for-a-rival.md) | A lone gateway took itself for a rival |
| [539](bug-539-a-webhook-changed.md) | A webhook came again with another body |
| [540](bug-540-a-receipt-with-a-misspelt-record-is-valid.md) | A receipt with a misspelt record was valid |
| [541](bug-541-a-held-redemption-was-called-paid.md) | A held redemption was called `already_paid` |
| [542](bug-542-a-restore-of-all-history-restores-none.md) | `archive restore --all-history` restored none |
| [543](bug-543-an-index-without-its-budget-denies-a-payment.md) | Indexes that had lost their budget denied a confirmed payment |
| [544](bug-544-an-archive-without-its-ledgers-is-called-sound.md) | An archive without its ledgers was called sound |
| [545](bug-545-a-node-outlives-a-fork.md) | A node outlives a fork |
| [546](bug-546-a-letter-with-a-stroke.md) | A letter with a stroke declined a payout |
| [547](bug-547-a-cut-report-passed-for-whole.md) | A report that was cut short passed for whole |
| [548](bug-548-a-trunk-zero-made-another-number.md) | A trunk zero made another phone number |
| [549](bug-549-a-statement-shows-two-references-alike.md) | A statement showed two references alike |
| [601](bug-601-a-start-during-a-restore-founds-books.md) | A start during a restore founded a second set of books |
| [602](bug-602-wind-up-with-a-key-prefix.md) | `wind-up` paid nobody at a firm with a key prefix |
| [603](bug-603-a-misnumbered-seed.md) | A misnumbered seed stranded deposits |
| [604](bug-604-rebuild-after-a-lost-opening.md) | `rebuild` failed for good if the account's opening was given up |
| [605](bug-605-rebuild-hangs-in-silence.md) | `rebuild` emptied the books, and hung in silence |
| [606](bug-606-slow-screening-never-settled.md) | An exchange with slow screening never settled |
| [607](bug-607-a-desk-held-up-plain-rows.md) | A desk that was down held up rows that did not need it |
| [608](bug-608-waiting-payouts-stopped-all-others.md) | Payouts to a firm that was down stopped all others |
| [609](bug-609-a-restored-row-was-never-screened.md) | A restored row was never screened |
| [610](bug-610-a-refused-funding-never-ended.md) | A refused funding awaited its issuer for ever |
| [611](bug-611-an-erased-payers-payout-ran-for-ever.md) | An erased payer's payout ran for ever |
| [612](bug-612-a-row-that-was-turned-away-never-ended.md) | A row that a partner turned away was sent for ever |
| [613](bug-613-a-cosigned-draft-locks-the-desks-money.md) | A padded draft locked a desk's money |
| [614](bug-614-an-old-unanswered-payment-locks-a-wallet.md) | One unanswered payment locked a wallet |
| [615](bug-615-a-cancelled-exchange-locks-its-other-inputs.md) | A cancelled exchange locked its other inputs |
| [616](bug-616-a-bad-signature-locks-the-wallets-money.md) | A bad signature locked a wallet |
| [617](bug-617-a-byte-order-mark-breaks-the-sdks-receipts.md) | A byte order mark broke the SDK's receipts |
| [618](bug-618-an-order-that-cannot-be-signed-hangs-the-wallet.md) | An order that could not be signed hung the wallet |
| [619](bug-619-a-silent-desk-hangs-the-senders-wallet.md) | A silent desk hung the sender's wallet |
| [620](bug-620-a-late-restore-mixes-with-new-books.md) | A late restore mixed with new books |
| [621](bug-621-a-lying-node-held-up-refusals.md) | A lying node held up refusals for ever |
| [622](bug-622-a-refused-redemption-showed-nothing.md) | A refused redemption awaited an issuer that had no order |
| [623](bug-623-a-new-number-stopped-a-restored-payout.md) | A payee's new number stops a restored payout (open) |
| [624](bug-624-revoking-the-last-token-keeps-the-node-from-starting.md) | Revoking the last token kept a node from starting |
| [625](bug-625-a-hung-archive-blocks-other-reads.md) | A hung archive blocked other reads |
| [626](bug-626-a-snapshot-skips-the-proofs-of-changes.md) | A snapshot skips the proofs of changes |
| [627](bug-627-a-payment-confirmed-by-a-restart-gets-no-receipt.md) | A payment that a restart confirmed got no receipt |
| [628](bug-628-a-bad-sector-keeps-a-node-down.md) | A bad sector kept a node down |
| [629](bug-629-a-far-node-never-catches-up-on-appends.md) | A far node never caught up on appends |
| [630](bug-630-skipped-ledgers-of-settlements-never-come.md) | Skipped ledgers of settlements never came |
| [631](bug-631-a-frozen-disk-holds-clients.md) | A frozen disk held clients |
| [632](bug-632-a-sigterm-is-lost.md) | A SIGTERM was lost while the store was reopened |
| [633](bug-633-a-needed-node-without-its-disk-halts-the-network.md) | A needed node without its disk halts the network |
| [634](bug-634-a-node-three-links-away-never-serves.md) | A node three links away never serves |
| [635](bug-635-damaged-outputs-are-mended-one-at-a-time.md) | Damaged outputs are mended one at a time |
| [636](bug-636-a-stalled-firm-stays-stalled-after-its-partner-is-expelled.md) | A stalled firm stays stalled after its partner is expelled |
| [637](bug-637-a-stalled-firm-never-learns-its-partners-new-key.md) | A stalled firm never learns its partners new key |
| [638](bug-638-a-gateway-behind-nginx-cannot-pay.md) | A gateway behind nginx could not pay |
| [639](bug-639-a-publication-stops-the-books.md) | A publication stopped the books |
| [640](bug-640-idle-connections-keep-payments-out.md) | Idle connections kept payments out |
| [641](bug-641-a-slow-login-keeps-the-database-away.md) | A slow login kept the database away |
| [642](bug-642-a-token-that-hiccups-is-called-a-wrong-key.md) | A hardware token's hiccup was called a wrong key |
| [643](bug-643-a-start-without-its-database-ends-for-good.md) | A start while the database was being replaced ended for good |
| [701](bug-701-a-replay-skipped-taken-events.md) | A replay skipped events that had been taken |
| [702](bug-702-one-slow-webhook-held-up-others.md) | One slow webhook held up others |
| [703](bug-703-a-twin-without-nodes-said-ready.md) | A twin without nodes said that it was ready |
| [704](bug-704-a-reply-waited-18-seconds.md) | A reply waited 18 seconds |
| [705](bug-705-commands-leave-no-audit-entry.md) | Commands left no entry in the audit log |
| [706](bug-706-wind-up-voids-holds.md) | `wind-up` voided holds without a word |
| [707](bug-707-a-new-partners-rows-fail.md) | A reload failed a new partner's rows |
| [708](bug-708-a-silent-partner-held-a-remittance.md) | A silent partner held a remittance for 20 s |
| [709](bug-709-an-erased-name-stays-in-the-file.md) | An erased name stayed in SQLite's file |
| [710](bug-710-the-suspense-customer-had-no-pages.md) | The suspense customer could not be opened |
| [711](bug-711-a-refund-form-stayed-refused.md) | A refund form stayed refused after Back |
| [712](bug-712-a-double-click-replayed-twice.md) | A double click replayed a webhook twice |
| [713](bug-713-a-reason-of-spaces.md) | A reason of spaces was accepted |
| [714](bug-714-a-desk-traded-above-its-bounds.md) | A desk traded above its bounds |
| [715](bug-715-a-cancelled-row-stayed-in-the-reviews.md) | A cancelled row stayed in the reviews |
| [716](bug-716-a-funding-flooded-the-audit-log.md) | An open funding flooded the audit log |
| [717](bug-717-a-statement-lacked-references.md) | A statement lacked references from other firms |
| [718](bug-718-the-help-omits-a-scope.md) | The help omitted the scope `treasury` |
| [719](bug-719-a-desks-reference-is-dropped.md) | A desk's reference was dropped |
| [720](bug-720-dust-as-the-baton-refuses-a-funded-order.md) | Dust as the baton refuses a funded order |
| [721](bug-721-a-url-used-up-allowances.md) | Whoever held a partner's URL could use up the sender's allowances |
| [722](bug-722-a-struck-desk-prices-refunds.md) | A struck desk still priced refunds |
| [723](bug-723-a-restore-drops-an-answered-replay.md) | A restore drops a replay that was answered |
| [724](bug-724-a-revoked-certificate-passes-ready.md) | A revoked certificate passes ready |
| [725](bug-725-a-retried-row-fails-at-its-first-lapse.md) | A retried row fails at its first lapse (open) |
| [726](bug-726-a-restore-crosses-a-restart-that-it-was-not-given.md) | A restore crosses a restart that it was not given |
| [727](bug-727-an-archives-receipt-is-refused-after-a-restart.md) | An archives receipt is refused after a restart |
| [728](bug-728-a-restore-from-another-archive-needs-the-lost-one.md) | A restore from another archive needed the lost one |
| [729](bug-729-a-moved-node-needs-its-old-port.md) | A moved node needs its old port after a lost disk |
| [730](bug-730-a-full-disk-ends-the-restarts.md) | A full disk ended a node's restarts |
| [731](bug-731-a-stalled-node-names-healthy-validators.md) | A stalled node named healthy validators |
| [732](bug-732-a-snapshot-crosses-a-restart-that-was-not-given.md) | A snapshot crosses a restart that was not given |
| [733](bug-733-a-rebuilt-network-says-in-sync-and-names-no-cause.md) | A rebuilt network says in sync and names no cause |
| [734](bug-734-a-full-disk-erases-a-motions-signatures.md) | A full disk erased a motion's signatures |
| [735](bug-735-an-audit-takes-a-damaged-archive-for-bad-input.md) | An audit took a damaged archive for bad input |
| [736](bug-736-account-open-hides-whose-key-opened-it.md) | `account open` hid whose key had opened the account |
| [737](bug-737-a-nodes-path-is-dropped.md) | The path in a node's URL was dropped |
| [738](bug-738-an-archive-cannot-prove-its-last-ledger.md) | An archive cannot prove its last ledger |
| [739](bug-739-a-failing-archive-raises-no-alert.md) | A failing archive raised no alert |
| [740](bug-740-an-erased-review-breaks-its-schema.md) | A review with no request broke its schema |
| [741](bug-741-details-never-come-back.md) | A credit's details never came back from its sender |
| [742](bug-742-a-copy-blamed-a-healthy-partner.md) | A copy of a remittance blamed a healthy partner |
| [801](bug-801-an-open-remittance-refused-another-payment.md) | A remittance that never counted refused another payment |
| [802](bug-802-an-erasure-takes-anothers-block.md) | An erasure gave another customer's block to the erased one |
| [803](bug-803-a-key-lost-its-answer-when-a-number-moved.md) | A hold's key lost its answer when a number moved |
| [804](bug-804-an-erasure-misses-a-path.md) | An erasure left a number in a threshold's entry |
| [820](bug-820-a-motions-decimals-fork-a-validator.md) | A motion's decimals forked an honest validator |
| [821](bug-821-an-edit-counts-a-validator-whose-disk-hangs.md) | An edit counted on a validator whose disk had hung |
| [822](bug-822-a-watcher-swallows-an-edit.md) | A watcher swallowed an edit while its firm's validator was down |
| [823](bug-823-new-validators-never-seal-what-they-left-out.md) | New validators never seal what they left out |
| [824](bug-824-a-statement-leaves-out-the-payer.md) | A statement left out a payer |
| [825](bug-825-a-demoted-validator-sends-clients-to-itself.md) | A demoted validator sent clients to itself |
| [826](bug-826-a-lagging-node-denies-a-new-asset.md) | A lagging node denied a new asset for good |
| [827](bug-827-a-watchers-promotion-is-called-refused.md) | A healthy watcher's promotion was called refused |
| [840](bug-840-an-erasure-after-a-rebuild.md) | An erasure after a rebuild left the name |
| [841](bug-841-a-rebuild-loses-a-phone-number.md) | `rebuild` lost a phone number that had never changed |
| [842](bug-842-a-wallet-confirms-a-payment-that-a-restart-gave-up.md) | A wallet confirms a payment that a restart gave up |
| [843](bug-843-a-wallet-pays-in-another-asset-after-a-restart.md) | A wallet paid in another asset after a restart |
| [844](bug-844-a-wallet-keeps-a-trust-map-that-a-restart-gave-up.md) | A wallet keeps a trust map that a restart gave up |
| [845](bug-845-no-receipts-without-a-sponsor.md) | A firm whose sponsor had left gave no receipts |
| [846](bug-846-a-screening-service-that-is-gone.md) | A credit waited for a screening service that was gone |
| [847](bug-847-an-all-clear-from-old-books.md) | `alarms` and `reconcile` gave the all-clear from books that were behind |
| [848](bug-848-a-token-without-a-name.md) | A token without a name stopped the gateway |
| [849](bug-849-an-unreadable-mark-hides-a-cut.md) | A mark that could not be opened hid a cut audit log |
| [850](bug-850-two-credits-share-a-reviews-id-after-a-restart.md) | Two credits share a reviews id after a restart |
| [860](bug-860-a-stranded-ledger-contradicts-a-vote.md) | A node could accept one value and replay another |
| [870](bug-870-an-older-backup-stops-a-migration.md) | A backup from 0.2.0 stopped a migration |
| [871](bug-871-a-move-dropped-a-waiting-block.md) | Moving the books dropped a waiting block |
| [872](bug-872-autovacuum-keeps-the-books-shut.md) | Autovacuum kept restored books from being checked |
| [873](bug-873-a-moved-archives-absent-mount-becomes-the-archive.md) | A moved archive's empty mount point became the archive |
| [874](bug-874-an-upgraded-node-refuses-a-new-archive.md) | An upgraded node refused a new archive |
| [875](bug-875-a-rebuild-loses-a-changed-customers-name-and-phone.md) | A rebuild lost a changed customer's name and number |
| [876](bug-876-a-self-signed-database-is-refused.md) | A database's self-signed certificate is refused |
| [885](bug-885-a-replaced-tokens-treasury-order-paid.md) | A replaced token's treasury order paid |
| [886](bug-886-a-funding-was-declined-by-its-own-order.md) | A funding was declined by its own order |
| [887](bug-887-the-same-aliases-counted-twice.md) | The same aliases counted twice |
| [888](bug-888-a-slow-desk-never-traded.md) | A slow desk never traded a freezable asset |
| [889](bug-889-a-comma-and-a-suffix-paid-the-first-digits.md) | An amount with a comma and a currency paid its first digits |
| [890](bug-890-a-respelt-reference-redeemed-twice.md) | A bank reference that was spelt anew redeemed twice |
| [891](bug-891-a-revoked-tokens-block-was-recorded.md) | A revoked token's block and limits were recorded |
| [900](bug-900-a-search-by-phone-finds-payments-to-other-people.md) | A search by phone number found payments to other people |
| [901](bug-901-a-rebuild-erases-later-details.md) | A rebuild erases details from after an erasure |
| [902](bug-902-an-erasure-takes-others-notes.md) | An erasure deletes a note about other people |
| [1001](bug-1001-a-restored-payout-never-had-its-rows-screened.md) | A restored payout never had its rows screened |
| [1002](bug-1002-a-late-cancellation-left-reviews-open.md) | A late cancellation left reviews open |
| [1003](bug-1003-a-new-number-passed-for-one-sent-again.md) | A new number passed for one that was sent again |
| [1004](bug-1004-a-database-that-is-down-was-bad-input.md) | A command called a database that is down bad input |
| [1004](bug-1004-a-database-that-is-down-was-bad-input.md) | A command called a database that is down bad input |
| [1005](bug-1005-a-new-issuer-cannot-issue.md) | `wallet issue` refuses a new issuer |
| [1005](bug-1005-a-new-issuer-cannot-issue.md) | `wallet issue` refuses a new issuer |
| [1006](bug-1006-a-new-reserve-stranded-a-redemption.md) | A new reserve stranded a paid redemption |
| [1006](bug-1006-a-new-reserve-stranded-a-redemption.md) | A new reserve stranded a paid redemption |
| [1007](bug-1007-an-open-remittance-waited-20-seconds.md) | A remittance that was open at a stall waited 20 s |
| [1007](bug-1007-an-open-remittance-waited-20-seconds.md) | A remittance that was open at a stall waited 20 s |
| [1020](bug-1020-a-slow-archive-blocked-other-reads.md) | A slow archive blocked other reads |
| [1020](bug-1020-a-slow-archive-blocked-other-reads.md) | A slow archive blocked other reads |
| [1021](bug-1021-a-hung-archive-silenced-the-disk-alerts.md) | A hung archive silenced the alerts of the disk |
| [1021](bug-1021-a-hung-archive-silenced-the-disk-alerts.md) | A hung archive silenced the alerts of the disk |
| [1022](bug-1022-a-frozen-log-held-clients.md) | A frozen disk with the log on it held clients |
| [1022](bug-1022-a-frozen-log-held-clients.md) | A frozen disk with the log on it held clients |
| [1023](bug-1023-a-mended-sector-failed-the-audit.md) | A mended sector failed the audit |
| [1023](bug-1023-a-mended-sector-failed-the-audit.md) | A mended sector failed the audit |
| [1024](bug-1024-a-motion-before-a-restart-strands-new-nodes.md) | A motion before a restart stranded new nodes |
| [1024](bug-1024-a-motion-before-a-restart-strands-new-nodes.md) | A motion before a restart stranded new nodes |
| [1025](bug-1025-a-new-node-gave-no-receipt-for-a-pruned-ledger.md) | A new node gave no receipt for a pruned ledger |
| [1025](bug-1025-a-new-node-gave-no-receipt-for-a-pruned-ledger.md) | A new node gave no receipt for a pruned ledger |
| [1027](bug-1027-a-void-plan-held-for-a-wallet.md) | A void plan still held for a wallet |
| [1027](bug-1027-a-void-plan-held-for-a-wallet.md) | A void plan still held for a wallet |
| [1040](bug-1040-a-stalled-node-denied-an-asset.md) | A stalled node made a wallet deny an asset |
| [1040](bug-1040-a-stalled-node-denied-an-asset.md) | A stalled node made a wallet deny an asset |
| [1041](bug-1041-this-and-all-later-replayed-nothing.md) | "This and all later" replayed nothing |
| [1042](bug-1042-a-reload-paid-a-refused-refund.md) | A reload paid a refund that had been refused |
| [1042](bug-1042-a-reload-paid-a-refused-refund.md) | A reload paid a refund that had been refused |
| [1043](bug-1043-an-allowed-refund-was-hidden.md) | An allowed refund was hidden |
| [1043](bug-1043-an-allowed-refund-was-hidden.md) | An allowed refund was hidden |
| [1044](bug-1044-a-block-was-called-unsaved.md) | A block that held was called unsaved |
| [1044](bug-1044-a-block-was-called-unsaved.md) | A block that held was called unsaved |
| [1045](bug-1045-a-payers-statement-lacks-a-requests-reference.md) | A payer's statement lacks the reference of another firm's request |
| [1045](bug-1045-a-payers-statement-lacks-a-requests-reference.md) | A payer's statement lacks the reference of another firm's request |
| [1046](bug-1046-a-moved-space-paid-another-person.md) | A moved space paid another person |
| [1046](bug-1046-a-moved-space-paid-another-person.md) | A moved space paid another person |
| [1047](bug-1047-a-hung-desk-held-up-plain-rows.md) | A desk that hung held up rows that need none |
| [1048](bug-1048-a-payees-receipt-proved-nothing.md) | A payee's receipt for a remittance within the firm proved nothing |
| [1048](bug-1048-a-payees-receipt-proved-nothing.md) | A payee's receipt for a remittance within the firm proved nothing |
| [1049](bug-1049-a-refused-request-looked-paid.md) | A request whose credit was refused looked paid |
| [1049](bug-1049-a-refused-request-looked-paid.md) | A request whose credit was refused looked paid |
| [1050](bug-1050-a-frozen-twin-kept-a-poolers-connections.md) | A frozen twin kept all of a pooler's connections |
| [1051](bug-1051-an-old-page-undid-a-refusal.md) | An old page undid a colleague's refusal |
| [1051](bug-1051-an-old-page-undid-a-refusal.md) | An old page undid a colleague's refusal |
| [1052](bug-1052-a-restored-twin-dropped-events.md) | After a restore, a twin with no webhook dropped the other's events |
| [1053](bug-1053-stale-numbers-held-up-known-payees.md) | Stale numbers held up the rows for known payees |
| [1060](bug-1060-a-rebuild-undid-newer-limits.md) | A rebuild undid limits that were set after the restart |
| [1060](bug-1060-a-rebuild-undid-newer-limits.md) | A rebuild undid limits that were set after the restart |
| [1061](bug-1061-an-erasure-missed-details-from-lost-ledgers.md) | An erasure missed details from ledgers that were given up |
| [1062](bug-1062-a-twin-put-an-erased-number-back.md) | A twin put an erased number back |
| [1063](bug-1063-an-erasure-dropped-moved-entries.md) | An erasure dropped a twin's entries from its copy |
| [1064](bug-1064-erasures-pushed-names-out-of-the-copy.md) | Erasures pushed other names out of the copy |
| [1065](bug-1065-an-early-import-is-not-in-the-copy.md) | An import before the first start is not in the copy (open) |
| [1066](bug-1066-a-full-spare-disk-passed-ready.md) | A gateway that could not write its copy passed `/ready` |
| [1067](bug-1067-a-paused-twins-details-are-called-lost.md) | A paused twin's details are called lost (open) |
| [1068](bug-1068-a-kill-left-a-gap-in-the-copy.md) | A kill left a gap in the copy |
| [1069](bug-1069-a-large-copy-was-never-put-back.md) | A large spare copy was never put back |
| [1071](bug-1071-a-restore-brought-back-a-lost-customers-details.md) | A restore brought back details of a customer who no longer exists (partly open) |
| [1073](bug-1073-exposed-nodes-took-each-others-word.md) | Nodes that were put back together voted again on each other's word, and forked |
| [1073](bug-1073-exposed-nodes-took-each-others-word.md) | Nodes that were put back together voted again on each other's word, and forked |
| [1074](bug-1074-a-far-node-never-served-after-a-pause.md) | A node three links away never served again after a pause |
| [1074](bug-1074-a-far-node-never-served-after-a-pause.md) | A node three links away never served again after a pause |
| [1075](bug-1075-voting-again-took-the-room-for-a-restore.md) | In an upgraded network, voting again took the room for a restore |
| [1075](bug-1075-voting-again-took-the-room-for-a-restore.md) | In an upgraded network, voting again took the room for a restore |
| [1076](bug-1076-a-node-that-votes-again-is-accused.md) | Evidence can name an honest node that has voted again |
| [1076](bug-1076-a-node-that-votes-again-is-accused.md) | Evidence can name an honest node that has voted again |
| [1077](bug-1077-a-second-copy-voted-again.md) | A second copy of a node voted before it was refused |
| [1077](bug-1077-a-second-copy-voted-again.md) | A second copy of a node voted before it was refused |
| [1078](bug-1078-a-refused-threshold-was-advised.md) | A refused threshold was advised |
| [1078](bug-1078-a-refused-threshold-was-advised.md) | A refused threshold was advised |
| [1086](bug-1086-to-1094-ways-round-the-wallets-mends.md) | Ways round the wallets' mends |
| [1086](bug-1086-to-1094-ways-round-the-wallets-mends.md) | Ways round the wallets' mends |
| [1089](bug-1089-a-gone-node-stopped-the-restarted-network.md) | A gone firm's node stopped the restarted network |
| [1089](bug-1089-a-gone-node-stopped-the-restarted-network.md) | A gone firm's node stopped the restarted network |
| [1100](bug-1100-a-lost-key-kept-the-money.md) | A lost signing key kept all of an account's money |
| [1100](bug-1100-a-lost-key-kept-the-money.md) | A lost signing key kept all of an account's money |
| [1101](bug-1101-a-restored-journal-paid-again.md) | Four ways in which a restored journal still paid again |
| [1101](bug-1101-a-restored-journal-paid-again.md) | Four ways in which a restored journal still paid again |
| [1102](bug-1102-a-wallet-took-one-nodes-word.md) | A wallet took one node's word for a final answer |
| [1102](bug-1102-a-wallet-took-one-nodes-word.md) | A wallet took one node's word for a final answer |
| [1103](bug-1103-a-node-could-stop-a-wallet.md) | One node could stop a wallet until `resume` |
| [1103](bug-1103-a-node-could-stop-a-wallet.md) | One node could stop a wallet until `resume` |
| [1104](bug-1104-a-wallet-relied-on-no-firm.md) | `wallet connect` took a firm that does not exist |
| [1104](bug-1104-a-wallet-relied-on-no-firm.md) | `wallet connect` took a firm that does not exist |
| [1120](bug-1120-a-restore-loses-details.md) | A restore lost personal details that were answered |
| [1121](bug-1121-webhooks-changed-after-a-restore.md) | Webhooks changed after a restore |
| [1122](bug-1122-a-credit-got-erased-details-back.md) | A credit that was under way at an erasure got its details back |
| [1123](bug-1123-half-an-old-backup-passed-for-whole.md) | Half of a backup from 0.2.0 passed for whole books |
| [1124](bug-1124-an-erasure-cancelled-payouts-without-the-scope.md) | An erasure cancelled payouts for a token that may not |
| [1125](bug-1125-a-retry-paid-a-numbers-new-holder.md) | A retry paid a number's new holder |
| [1126](bug-1126-good-events-waited-in-a-refused-batch.md) | Good events waited for minutes in a refused batch |
| [1127](bug-1127-a-guess-at-an-erased-number.md) | A guess at an erased number can be tested (open) |
| [1128](bug-1128-names-stay-in-notes.md) | An erasure left names and local numbers in notes |
| [1129](bug-1129-an-erasure-takes-the-other-side.md) | An erasure took the other customer's side of a remittance |
| [1130](bug-1130-no-end-to-lost-numbers.md) | Unknown numbers waited without end while details were lost |
| [1140](bug-1140-a-rebuild-dropped-a-limit.md) | A rebuild dropped a limit that a restart had given up |
| [1140](bug-1140-a-rebuild-dropped-a-limit.md) | A rebuild dropped a limit that a restart had given up |
| [1141](bug-1141-a-lost-answer-was-never-told.md) | Nothing told of an answer that was lost before it was saved |
| [1141](bug-1141-a-lost-answer-was-never-told.md) | Nothing told of an answer that was lost before it was saved |
| [1142](bug-1142-an-outage-used-up-the-look-ups.md) | An outage stopped remittances to new payees for a day |
| [1142](bug-1142-an-outage-used-up-the-look-ups.md) | An outage stopped remittances to new payees for a day |
| [1143](bug-1143-a-lapsed-payment-read-as-paid.md) | A payment that lapsed read as paid in the printed log |
| [1143](bug-1143-a-lapsed-payment-read-as-paid.md) | A payment that lapsed read as paid in the printed log |
| [1144](bug-1144-senders-use-up-a-firms-look-ups.md) | Senders can use up their firm's look-ups |
| [1144](bug-1144-senders-use-up-a-firms-look-ups.md) | Senders can use up their firm's look-ups |
| [1145](bug-1145-a-restart-revokes-a-token-only-locally.md) | A restart with a timeless file revokes a token only at one gateway |
| [1145](bug-1145-a-restart-revokes-a-token-only-locally.md) | A restart with a timeless file revokes a token only at one gateway |
| [1146](bug-1146-a-partner-can-claim-any-number.md) | A partner can say that it has any number of one country |
| [1146](bug-1146-a-partner-can-claim-any-number.md) | A partner can say that it has any number of one country |
| [1147](bug-1147-a-restore-renews-a-partners-allowance.md) | A restore renews a partner's allowances |
| [1147](bug-1147-a-restore-renews-a-partners-allowance.md) | A restore renews a partner's allowances |
| [1148](bug-1148-a-restart-forgives-a-desk.md) | A restart forgives a desk that broke its quote |
| [1148](bug-1148-a-restart-forgives-a-desk.md) | A restart forgives a desk that broke its quote |
| [1149](bug-1149-reconciliation-misses-a-forged-transfer.md) | Reconciliation misses money that was moved with entries to fit |
| [1149](bug-1149-reconciliation-misses-a-forged-transfer.md) | Reconciliation misses money that was moved with entries to fit |
| [1150](bug-1150-reconciliation-missed-the-view.md) | Reconciliation did not check each customer's balance in the view |
| [1150](bug-1150-reconciliation-missed-the-view.md) | Reconciliation did not check each customer's balance in the view |
| [1151](bug-1151-unpaid-offers-hold-up-a-request.md) | A partner's unpaid offers hold up a payment request |
| [1151](bug-1151-unpaid-offers-hold-up-a-request.md) | A partner's unpaid offers hold up a payment request |
| [1152](bug-1152-a-restore-changed-a-refunds-payee.md) | A restore changed the payee that a refund's answer showed |
| [1152](bug-1152-a-restore-changed-a-refunds-payee.md) | A restore changed the payee that a refund's answer showed |
| [1170](bug-1170-a-needless-override.md) | A cut or one liar made a node advise an override that it did not need |
| [1170](bug-1170-a-needless-override.md) | A cut or one liar made a node advise an override that it did not need |
| [1171](bug-1171-a-proof-gave-a-node-amnesia.md) | A liar could give a sound validator amnesia, in two more ways |
| [1171](bug-1171-a-proof-gave-a-node-amnesia.md) | A liar could give a sound validator amnesia, in two more ways |
| [1172](bug-1172-acknowledgements-came-too-late.md) | Over long paths, ledgers closed and took no payment |
| [1172](bug-1172-acknowledgements-came-too-late.md) | Over long paths, ledgers closed and took no payment |
| [1173](bug-1173-a-relayed-node-kept-saying-stalled.md) | A node behind relays turned its clients away in every slot |
| [1173](bug-1173-a-relayed-node-kept-saying-stalled.md) | A node behind relays turned its clients away in every slot |
| [1175](bug-1175-dear-refusals-halve-an-overloaded-network.md) | Dear refusals take an overloaded network's capacity |
| [1175](bug-1175-dear-refusals-halve-an-overloaded-network.md) | Dear refusals take an overloaded network's capacity |
| [1176](bug-1176-an-equivocator-is-not-always-caught.md) | An equivocating leader is not always caught at the first chance |
| [1176](bug-1176-an-equivocator-is-not-always-caught.md) | An equivocating leader is not always caught at the first chance |
| [1200](bug-1200-an-upgrade-kept-a-rollback-margin-of-0.md) | An upgraded network kept a rollback margin of 0 unawares |
| [1200](bug-1200-an-upgrade-kept-a-rollback-margin-of-0.md) | An upgraded network kept a rollback margin of 0 unawares |
| [1201](bug-1201-reads-went-backward-after-a-snapshot-with-memory.md) | Reads went backward after a snapshot with memory |
| [1201](bug-1201-reads-went-backward-after-a-snapshot-with-memory.md) | Reads went backward after a snapshot with memory |
| [1202](bug-1202-an-archive-served-a-forked-chain.md) | An archive served a forked chain |
| [1202](bug-1202-an-archive-served-a-forked-chain.md) | An archive served a forked chain |
| [1203](bug-1203-a-closing-balance-for-an-open-period.md) | A statement gave a closing balance for a period that had not ended |
| [1203](bug-1203-a-closing-balance-for-an-open-period.md) | A statement gave a closing balance for a period that had not ended |
| [1204](bug-1204-an-audit-skipped-headers-and-snapshots.md) | An audit passed an archive with damaged headers, snapshots or restore points |
| [1204](bug-1204-an-audit-skipped-headers-and-snapshots.md) | An audit passed an archive with damaged headers, snapshots or restore points |
| [1205](bug-1205-a-wrong-ledger-denied-a-payment.md) | A search of the wrong ledger denied a payment |
| [1205](bug-1205-a-wrong-ledger-denied-a-payment.md) | A search of the wrong ledger denied a payment |
| [1206](bug-1206-a-watchers-name-blocked-an-admission.md) | One firm could block an admission by a watcher's name |
| [1206](bug-1206-a-watchers-name-blocked-an-admission.md) | One firm could block an admission by a watcher's name |
| [1207](bug-1207-a-stop-took-over-20-seconds.md) | A node took over 20 s to stop |
| [1207](bug-1207-a-stop-took-over-20-seconds.md) | A node took over 20 s to stop |
| [1208](bug-1208-a-flood-of-handshakes.md) | One address could keep the API's thread busy with handshakes |
| [1208](bug-1208-a-flood-of-handshakes.md) | One address could keep the API's thread busy with handshakes |
| [1209](bug-1209-retired-keys-fool-a-new-reader.md) | Retired keys fool a reader that has only the genesis |
| [1209](bug-1209-retired-keys-fool-a-new-reader.md) | Retired keys fool a reader that has only the genesis |
| [1230](bug-1230-full-machines-had-no-slack.md) | A large network on full machines had no slack for liars |
| [1230](bug-1230-full-machines-had-no-slack.md) | A large network on full machines had no slack for liars |
| [1301](bug-1301-a-senders-outage-dropped-the-beneficiary.md) | A sender's own outage dropped the beneficiary |
| [1302](bug-1302-a-needed-nodes-amnesia-set-off-no-alert.md) | A needed node's amnesia set off no alert |
| [1303](bug-1303-details-sent-again-declined-a-held-remittance.md) | Details that were sent again declined a held remittance (open) |
| [1320](bug-1320-a-remittance-held-before-the-upgrade-paid-the-next-holder.md) | A remittance that 0.2.0 had held paid a number's next holder |
| [1321](bug-1321-a-restore-undid-a-lost-erasure.md) | A restore undid an erasure that a restart had given up |
| [1322](bug-1322-an-erasure-missed-a-former-number.md) | An erasure missed a number from before the audit log |
| [1323](bug-1323-an-erasure-wiped-the-next-holders-entries.md) | An erasure wiped the entries of a number's next holder |
| [1324](bug-1324-a-rebuild-ignored-the-spare-copy.md) | A rebuild of half a database ignored the spare copy |
| [1325](bug-1325-a-rebuild-dropped-replays.md) | A rebuild dropped replays of webhooks |
| [1326](bug-1326-a-restore-during-an-erasure-left-a-number.md) | A restore during an erasure left a number in the audit log |
| [1327](bug-1327-pruning-emptied-the-spare-copy.md) | Pruning could empty the spare copy |
| [1328](bug-1328-a-rebuild-brought-back-a-token.md) | A rebuild brought back a revoked token |
| [1329](bug-1329-a-redemption-paid-by-itself-after-a-rebuild.md) | An ended redemption paid by itself after a rebuild |
| [1330](bug-1330-a-rebuild-brought-back-a-rate.md) | A rebuild brought back an old rate |
| [1331](bug-1331-an-erasure-left-misnamed-fields.md) | An erasure left misnamed fields |
| [1332](bug-1332-a-refused-key-paid-by-itself-after-a-rebuild.md) | A refused key paid by itself after a rebuild |
| [1333](bug-1333-an-erasure-missed-details-of-lost-ledgers.md) | An erasure missed details in a backup from before a rebuild |
| [1340](bug-1340-a-backup-from-lost-ledgers-paid-again.md) | A backup from ledgers that were given up paid a key again |
| [1341](bug-1341-left-out-nodes-rejected-a-payment.md) | Nodes that a restart left out rejected a payment that was made |
| [1342](bug-1342-left-out-nodes-confirmed-what-was-given-up.md) | Nodes that a restart left out confirmed a payment that it gave up |
| [1343](bug-1343-a-running-gateway-did-not-object.md) | A running gateway never objected to a notice |
| [1344](bug-1344-one-liar-called-a-paid-key-expired.md) | One liar made a restored journal call a paid key expired |
| [1345](bug-1345-a-signer-saw-an-asset-that-was-given-up.md) | `sign` and `verify` named an asset that was given up |
| [1346](bug-1346-one-lie-at-a-resume-hid-the-history.md) | One lie at a `resume` hid the history from then on |
| [1347](bug-1347-a-cursor-from-lost-ledgers-hides-payments.md) | A cursor from a ledger that was given up hides incoming payments (partly open) |
| [1348](bug-1348-a-return-to-the-halted-map.md) | A return to the halted map confuses both wallets |
| [1349](bug-1349-a-restart-turns-a-confirmation-into-an-error.md) | A restart turns an old confirmation into an error |
| [1350](bug-1350-a-void-notice-is-objected-to-again.md) | A void notice is objected to again and again (open) |
| [1360](bug-1360-a-kept-payment-blocked-a-wallet.md) | A payment that a restart had kept blocked a wallet |
| [1361](bug-1361-a-wallet-seeks-its-restart-once.md) | A wallet looks for its restart only once |
| [1362](bug-1362-a-minority-restart-confirmed-a-payment.md) | A minority's restart confirmed a payment for a wallet that lacked it |
| [1363](bug-1363-a-slow-clock-stops-the-sdk-after-a-restart.md) | A slow clock stops the SDK after a restart that it lacks |
| [1364](bug-1364-a-wallet-without-the-restart-pays-again.md) | A restored journal pays again if the wallet lacks the restart |
| [1365](bug-1365-a-wallet-without-the-restart-believes-left-out-nodes.md) | A wallet that lacks a restart believes the nodes that it left out |
| [1366](bug-1366-a-spent-baton-is-forgotten.md) | A wallet forgets that a node called its baton spent |
| [1376](bug-1376-sound-books-were-called-forged.md) | Sound books were called forged |
| [1377](bug-1377-a-refused-request-made-an-erasure-wipe-anothers-entries.md) | After a refused request, an erasure wiped another customer's entries |
| [1378](bug-1378-sound-books-of-0-2-0-were-refused.md) | Sound books of 0.2.0 were refused |
| [1400](bug-1400-a-halt-used-up-a-payments-patience.md) | A payment that had waited through a halt failed at the restart |
| [1401](bug-1401-a-slow-clock-stopped-a-wallet-after-a-restart.md) | A slow clock stopped the Rust wallet after any restart |
| [1402](bug-1402-an-exchange-dropped-a-reference.md) | An exchange dropped the reference of what it wanted |
| [1420](bug-1420-a-slow-ledger-cost-the-best-price.md) | A slow ledger cost the best price |
| [1421](bug-1421-an-expired-remittance-got-its-payees-name.md) | An expired remittance got its payee's name |
| [1460](bug-1460-half-an-amount-passed-for-a-note.md) | The first part of an amount passed for a note |
| [1461](bug-1461-a-reload-placed-a-stopped-order.md) | A reload placed a treasury order that had been stopped |
| [1462](bug-1462-a-change-of-reserve-made-a-fee-a-redemption.md) | A change of reserve let a remittance be claimed as a redemption |
| [1463](bug-1463-a-cancelled-funding-stayed-paying.md) | A cancelled funding stayed `paying` at its issuer |
| [1464](bug-1464-a-sponsor-certifies-another-gateway.md) | A sponsor can certify another gateway under its firm's name (partly open) |
| [1465](bug-1465-a-slow-pause-lost-its-reason.md) | A payout that was slow to pause lost its reason |
| [1480](bug-1480-the-simulator-drew-from-no-ledgers.md) | The simulator drew one of no ledgers |
| [1501](bug-1501-many-receipts-at-once-got-none.md) | A node with many requests for receipts gave none |
| [1502](bug-1502-an-erased-name-came-back-from-the-partner.md) | An erased sender's name came back from the partner |
| [1520](bug-1520-the-upgrade-dropped-tables-of-others.md) | The upgrade dropped tables that were not its own |
| [1521](bug-1521-no-sweep-once-history-was-forgotten.md) | `import --sweep` credited nothing once nodes had forgotten old history |
| [1522](bug-1522-a-whole-journal-is-called-behind.md) | A whole journal is called behind, on nodes that forget history |
| [1523](bug-1523-an-import-starved-the-gateway.md) | An import starved the running gateway |
| [1540](bug-1540-a-quote-lost-a-requests-reference.md) | A payment with a quote lacked its request's reference |
| [1541](bug-1541-a-desk-that-paid-was-passed-over.md) | A desk that had paid was passed over |
| [1542](bug-1542-a-revoked-token-keeps-a-funding-paying.md) | A cancelled funding stays `paying` once its token is revoked (open) |
| [1543](bug-1543-a-currency-hid-a-split-amount.md) | A currency or a sign hid an amount that a comma had split |
| [1560](bug-1560-the-sdk-asked-a-left-out-node-for-ever.md) | The SDK asked a node that a restart had left out for ever |
| [1590](bug-1590-a-paused-node-hid-its-hung-disk.md) | A node that was paused hid its hung disk |
| [1591](bug-1591-a-payment-stays-pending-behind-cut-links.md) | A payment stays pending behind cut links |
| [1620](bug-1620-a-search-for-a-restart-never-rested.md) | A search for a restart never rested |
| [1621](bug-1621-a-stalled-firm-stopped-a-slow-clock.md) | Another firm's stall stopped a wallet with a slow clock |
| [1622](bug-1622-an-old-restart-locked-a-new-wallet.md) | An old restart locked a new wallet |
| [1623](bug-1623-hopeless-receipts-hold-up-others.md) | Receipts that nobody can seal hold up other old receipts (open) |
| [1640](bug-1640-a-new-schema-began-second-books.md) | A new schema made the gateway begin second books |
| [1641](bug-1641-a-plain-note-is-taken-for-an-amount.md) | A payout's file is refused for a plain note before an amount (a limit) |
| [1642](bug-1642-two-requests-at-once-mislead-an-erasure.md) | After two requests at once, an erasure wipes another customer's entries |
| [1643](bug-1643-a-silent-node-stops-a-sweep.md) | On nodes that forget, a sweep fails while one listed node is down (open) |
| [1644](bug-1644-tables-without-comments-are-called-foreign.md) | The books' own tables are called foreign once their comments are gone |
| [1660](bug-1660-a-remittances-waits-add-up.md) | A remittance's waits add up |
| [1680](bug-1680-new-books-needed-the-catalog.md) | New books needed the right to read PostgreSQL's catalog |
| [1681](bug-1681-a-slow-clock-hides-a-stall.md) | A slow clock hides that a wallet's first node is stalled |
| [1701](bug-1701-a-late-twin-gave-a-number-two-owners.md) | A late twin gave a phone number two owners |
| [1702](bug-1702-a-slow-copy-quoted-a-withdrawn-price.md) | A copy with a slow clock quoted a withdrawn price |
| [1703](bug-1703-a-slow-copy-says-not-found.md) | A copy with a slow clock said `not_found` for a new hold |
| [1704](bug-1704-a-fast-clock-declines-a-held-remittance.md) | A fast clock at the payee's firm declines a held remittance |
| [1721](bug-1721-a-left-out-node-hid-an-old-restart.md) | A left-out node hid an old restart |
| [1722](bug-1722-a-devnet-died-beside-another-network.md) | A devnet died beside another network |
| [1723](bug-1723-an-upgrade-step-left-out-payout-files.md) | An upgrade step left out payout files that are now refused |
| [1724](bug-1724-the-sdk-took-a-stalled-nodes-outputs.md) | The SDK took a stalled node's outputs |
| [1741](bug-1741-the-books-need-the-catalog.md) | The books need to read PostgreSQL's catalogs |
| [1742](bug-1742-sslrootcert-stopped-sockets-and-system.md) | `sslrootcert` stopped Unix sockets, and `system` was taken for a file |
| [1743](bug-1743-the-upgrade-needs-the-tables-owner.md) | The upgrade needs the tables' owner |
| [1744](bug-1744-an-uncertified-folder-names-no-command.md) | An uncertified folder of 0.2.0 does not print its `certify` command |
| [1745](bug-1745-a-dump-of-tables-lacks-the-functions.md) | A dump of the tables alone lacks the books' functions |
| [1746](bug-1746-a-statement-timeout-stopped-the-first-start.md) | A role's `statement_timeout` stopped the first start |
| [1747](bug-1747-one-start-leaves-the-api-closed.md) | One start leaves a node's API closed |
| [1761](bug-1761-system-authorities-signed-for-any-name.md) | With `verify-ca`, the system's authorities could sign for any name |
| [1762](bug-1762-a-variable-undid-sslrootcert.md) | `PGSSLMODE` undid `sslrootcert` on loopback |
| [1763](bug-1763-the-upgrade-step-named-too-few-catalogs.md) | The upgrade step named too few catalogs |
| [1764](bug-1764-a-passing-membership-lost-the-new-tables.md) | A user who joined the owning role only to upgrade lost the new tables |
| [1781](bug-1781-a-new-name-settled-a-contested-number.md) | A new name settled a contested number |
| [1782](bug-1782-a-starved-copy-cannot-quote.md) | A desk's copy beside a busy gateway cannot quote (open) |
| [1810](bug-1810-a-credit-was-held-for-details-that-had-come.md) | A credit was held for lost details that had just come back |
| [1811](bug-1811-a-double-click-or-a-reload-acted-twice.md) | A double click or a reload in the back office did a second thing (partly open) |
| [1812](bug-1812-an-import-took-what-a-spreadsheet-made-up.md) | An import took what a spreadsheet had made up |
| [1813](bug-1813-three-false-answers.md) | Three false answers of the API (partly open) |
| [1814](bug-1814-stalled-uploads-held-up-payouts.md) | Two stalled uploads held up all payouts |
| [1815](bug-1815-an-importer-showed-ids-for-references.md) | An importer labelled a statement's lines with ids |
| [1830](bug-1830-names-cost-nothing.md) | Names cost nothing, and honest traffic ran out of them (partly open) |
| [1831](bug-1831-the-gateway-trusted-servers-that-psql-did-not.md) | The gateway trusted servers that psql did not. With 1832, certificates of version 1 |
| [1833](bug-1833-a-stuck-log-stopped-the-gateway.md) | A stuck log stopped the gateway |
| [1834](bug-1834-a-reply-lacks-the-payees-name.md) | A reply lacks the payee's name (open) |
| [1840](bug-1840-a-repeat-undid-an-erasure.md) | A repeated request put erased details back in the audit log |
| [2400](bug-2400-a-clock-step-emptied-the-spare-copy.md) | A clock that was ahead emptied the spare copy |
| [2401](bug-2401-abandoned-reads-filled-the-database.md) | Reads that were given up took all of PostgreSQL's connections |
| [2402](bug-2402-a-slow-download-was-cut.md) | A slow download was cut as idle |
| [2403](bug-2403-a-change-made-a-twins-details-stay-lost.md) | A change made details that only a twin had stay lost |
| [2404](bug-2404-a-new-key-left-a-firm-behind.md) | The simulator kept a new validator blocked after its disk was well (open) |
| [2405](bug-2405-a-transfers-bytes-get-no-final-answer.md) | A transfer's bare bytes get no final answer after clocks leap (open) |
| [2406](bug-2406-a-twin-is-taken-for-a-rival.md) | A gateway that has skipped ledgers takes its twin for a rival (open) |
