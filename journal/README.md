# The journal

One file for each key decision: the problem and how we knew of it, every option tried with its numbers, and why one was
chosen. Failures and wrong guesses stay in, because they are what the next person would otherwise repeat. Where a loser
was built, the entry names the commit that still holds it.

An entry tells of the code as it was then. [The book](../docs/introduction.md) tells how it is now. When you add an entry, add a row here that says what was decided.

## Where it began

| Entry | The decision |
| --- | --- |
| [starting-point](starting-point.md) | From probes before the first line: do not flood, check signatures in large batches, number the outputs and keep them in a plain file, and use TLS over TCP and not QUIC. Distance sets the floor on latency |
| [baseline](baseline.md) | Measure later work against the first commit that ran, which held 3,000 payments a second with a p99 of 4.8 s |
| [earlier-results](earlier-results.md) | No decision: the figures from before the certified ballots |
| [results-along-the-way](results-along-the-way.md) | No decision: the results from several commits, while the certified ballots were built |
| [what-the-fixes-cost](what-the-fixes-cost.md) | No decision: the figures of the builds between 0.1.0 and `5c0b2fb9`, run in turn |
| [protocol-2-and-the-first-step-of-the-node](protocol-2-and-the-first-step-of-the-node.md) | No decision: what accounts and the node's redesign are to reach, beside what they have reached, and what is left out |
| [results-of-the-first-target](results-of-the-first-target.md) | No decision: the figures of `90190b1`, with a machine for each node |
| [towards-the-scheme](towards-the-scheme.md) | No decision: what 20,000 a second through gateways asks for, beside what is reached, and what is left out |
| [release-0.2.0](release-0.2.0.md) | No decision: each aim beside what 0.2.0 reached, and what was left out |
| [the-scheme-on-separate-machines](the-scheme-on-separate-machines.md) | No decision: on 130 validators the scheme misses its waits, also at 5,000 a second |
| [meridian-with-room](meridian-with-room.md) | No decision: at full size the node is slower than `5c0b2fb9` only when it is short of processors |
| [earlier-scaling](earlier-scaling.md) | No decision: what a validator paid in networks of 14 to 1,000, before the certified ballots |

## Agreement

| Entry | The decision |
| --- | --- |
| [certified-ballots](certified-ballots.md) | Replace SCP's nomination and ballots by IBFT's rounds with signed certificates, since crashes alone could halt the old ballots for good. Keep SCP's last step, so that safety rests on a node's own quorum |
| [proof](proof.md) | Check the rules in three ways: an inductive proof in Z3, a fuzzer of one slot, and an oracle that holds the code to the proof's steps |
| [leaders-from-the-ledger](leaders-from-the-ledger.md) | Each proposal says who should not lead, and all nodes follow the majority of that advice, so that they agree on leaders and a liar cannot escape blame |
| [congestion-collapse](congestion-collapse.md) | Pace slots and set timeouts as TCP does, from measured latency, so that trouble makes slots fewer and never more |
| [overlapping-slots](overlapping-slots.md) | Keep up to 12 independent slots open at once. A value names no parent, and applying it skips the batches that an earlier ledger took |
| [what-the-window-broke](what-the-window-broke.md) | Mend each rule that still assumed one open slot, with a scenario for each |
| [probing-slow-slots](probing-slow-slots.md) | Do not have a slow slot ask for lost votes before it is overdue, since waits under loss were no shorter for it |
| [cheap-slots](cheap-slots.md) | Cut packets and not bytes: distant nodes get statements once an interval, and seals ride with other messages |
| [ledger-time](ledger-time.md) | After wrong clocks have put close times ahead, let them run at seven eighths of real time. They neither go back nor stand still |
| [relaying-for-liars](relaying-for-liars.md) | A node relays out of one budget, shared equally among those who ask, so that liars cannot multiply its traffic |
| [a-forged-vote-muted-its-node](a-forged-vote-muted-its-node.md) | Treat a statement for an impossibly distant slot as a forgery, so that one stray signature cannot silence a validator for ever |
| [cut-off](cut-off.md) | A node finds out that it is cut off by pinging one peer at a time and polling all when one is silent. It then sends its clients elsewhere |
| [one-pace](one-pace.md) | A network that has work always sets its own pace, and `ledger_ms` is the longest gap between ledgers. Spaced ledgers were a second protocol |
| [late-slots-lengthen-rounds](late-slots-lengthen-rounds.md) | A round is longer by as much as earlier slots are late, in the place of three rules |

## Batches and overload

| Entry | The decision |
| --- | --- |
| [one-owner-for-batches](one-owner-for-batches.md) | One component owns spreading and fetching. Requests wait a measured round trip and have a budget, so that fetching cannot multiply traffic |
| [forwarders](forwarders.md) | Send whole batches through forwarders in each measured region, and proposals as outlines. Erasure coding lost |
| [cutting-batches](cutting-batches.md) | Cut a batch just in time to reach the next leader, and not on a fixed timer |
| [lane-window](lane-window.md) | Give each lane a window on what it has in flight, beside admission control, for links that are too thin |
| [late-batches](late-batches.md) | Lengthen timeouts by the batches' measured delay, so that a late batch is not taken for a lost one |
| [after-a-shortage](after-a-shortage.md) | Ask later for batches while a backlog drains, never send directly to most nodes, and double timeouts by the round, so that full links empty again |
| [waste-on-thin-links](waste-on-thin-links.md) | Queue no second copy of an answer, and send no live messages to a node that is far behind |
| [window-of-arrivals](window-of-arrivals.md) | A lane's window bounds only what has been sent and has not arrived, so slow slots mean larger ledgers and not fewer payments |
| [repair-by-exchange](repair-by-exchange.md) | A node whose slot is one step late exchanges summaries with two peers, in place of relays and their subscriptions |
| [one-scheduler](one-scheduler.md) | Serve peers by deficit round robin over firms, in place of budgets before one queue. The admission controller stays |
| [acknowledged-batches](acknowledged-batches.md) | A leader lists only what a quorum has acknowledged, so no lane needs blame. |
| [early-listing](early-listing.md) | A leader lists a punctual firm's newest batches before they are acknowledged, which wins back 160 ms |
| [admission-by-the-window](admission-by-the-window.md) | The lane's window and a backlog for retries take the place of the admission controller and slow start |

## Payments and wallets

| Entry | The decision |
| --- | --- |
| [spans](spans.md) | Each signature names the range of inputs that it is for, so that a co-signer cannot slip in another of the signer's outputs |
| [receipts-and-old-keys](receipts-and-old-keys.md) | A receipt needs a whole quorum's seals under the newest map that the reader has verified, so that retiring a key revokes it |
| [dust](dust.md) | List an address's outputs from the largest down, with the total of the rest, so that a million tiny outputs cannot hide its money |
| [busy-wallet](busy-wallet.md) | A busy wallet cuts its change into as many outputs as there is demand for, and sweeps them up when it is quiet |
| [hedging](hedging.md) | Wallets send a late request to a second node, within a budget of one in ten, and leave a node that alone is silent |
| [settlement-accounts](settlement-accounts.md) | Protocol 2: an account acts by appends that a stale copy cannot make, which travel as payments, and a settled transfer is a leaf like any other |

## Trust and governance

| Entry | The decision |
| --- | --- |
| [trust-edits](trust-edits.md) | Refuse an edit that lets liars split the network or be a quorum, or that leaves any firm worse off. A pending edit lapses after ten minutes |
| [quorum-analysis](quorum-analysis.md) | Rule out most splits by counting, and give a SAT solver only what is left, so that checking an edit takes milliseconds |
| [binding-motions](binding-motions.md) | A motion names the firms' last decision, so that a signed copy that was kept back cannot undo a later vote |
| [changing-the-rules](changing-the-rules.md) | Change the charter, the assets and the protocol's version by the same mechanism as the trust map |
| [freezing](freezing.md) | Let an issuer freeze an owner by an order inside a payment, and never call a frozen payment rejected |
| [changing-a-gateways-seed](changing-a-gateways-seed.md) | Give each customer a new address at once, and sweep old outputs in the transaction that signs |
| [wrapped-keys](wrapped-keys.md) | Have a hardware token unwrap a node's key or a gateway's seed once, at the start |
| [one-protocol](one-protocol.md) | Keep only the newest of three versions of the protocol, and test the settings that ship |
| [membership-under-faults](membership-under-faults.md) | Nodes keep asking for the seals on a ledger that changes the map, and keep a retired key's link for five seconds so that its seal gets out |
| [restarting-a-halted-network](restarting-a-halted-network.md) | Let the survivors act as one more quorum of the running protocol, and do not found a new network from a snapshot |
| [changes-under-load](changes-under-load.md) | Enact motions about assets at once, without draining the open slots. A restart's plan counts frozen nodes as missing |
| [rollback-margin](rollback-margin.md) | No protocol can notice a machine that is put back whole, so the trust map must have room for one more firm that votes twice |
| [own-ceilings](own-ceilings.md) | A motion can give one firm a ceiling of its own, so that the others need not get it too |

## Storage and recovery

| Entry | The decision |
| --- | --- |
| [storage](storage.md) | Start writing the log back early, never cut it at a bad record, and write votes twice |
| [indexes](indexes.md) | Indexes only append, with one entry for each owner that a ledger touches. What an owner holds is worked out when somebody asks |
| [catching-up](catching-up.md) | Catch up by replaying sealed ledgers from many peers, and not by fetching the state first. Snapshots were added later |
| [proving-history](proving-history.md) | Seals prove a ledger only if they satisfy the node's own quorum set and contain a whole quorum |
| [lockstep](lockstep.md) | Nodes that need each other and are behind together agree again on each missed slot, while the others slow down for them |
| [snapshots](snapshots.md) | A node that is far behind fetches a snapshot that validators sign apart from the ledgers, and fetches the skipped ledgers afterwards |
| [archive](archive.md) | Archive ledgers as self-contained bundles that anyone can read, and prune the folder to a budget |
| [pruning-without-loss](pruning-without-loss.md) | A node marks its archive, and downloads every ledger from it once more before pruning it |
| [aging](aging.md) | Merge sparse pages of spent bits and sparse files, so that a node's size follows the unspent outputs and not the network's age |
| [a-level-folder](a-level-folder.md) | Keep headers in volumes of 65,536 ledgers that leave the folder too, and restore from a snapshot in the archive |
| [uncached-inputs](uncached-inputs.md) | Read inputs that are not in memory many at once, and off the replica's thread |

## The node and its costs

| Entry | The decision |
| --- | --- |
| [components](components.md) | Split the replica into components with private state, which only a router connects |
| [signatures](signatures.md) | Write our own vectorized check of many Ed25519 signatures, which takes 3.6 µs each against the library's 14.9 |
| [reading-inputs-early](reading-inputs-early.md) | Read a payment's inputs when its batch arrives, so that applying a ledger does not wait for the disk |
| [waking-threads](waking-threads.md) | Let threads nap between small messages, since waking costs more than handling one |
| [votes-on-the-replicas-thread](votes-on-the-replicas-thread.md) | Read and write votes on the replica's own thread, and use no huge pages, which together halved the cost of a slot |
| [memory-and-the-replicas-thread](memory-and-the-replicas-thread.md) | Remember recent payments by a keyed fingerprint, and bound the recent ledgers in memory by their bytes |
| [more-from-each-machine](more-from-each-machine.md) | Admission control reckons with ledgers as often as they really close, since its guess of one a second had capped the rate. Files of outputs are mapped |
| [real-packets](real-packets.md) | Ask for BBR on each link, which takes 0.4 s off the p99 when packets are small and some are lost |
| [cost-of-a-request](cost-of-a-request.md) | Take many payments in one request, since a request costs several times what a payment in it does |
| [costly-clients](costly-clients.md) | Charge a client by what its requests cost, and bound the connections and headers of strangers |
| [tracing-slow-payments](tracing-slow-payments.md) | Keep three times with each pending payment, and log one span if it turns out to be slow |
| [writes-as-effects](writes-as-effects.md) | The replica hands numbered writes to a writer and goes on. One gate holds each message and answer until its write is durable |
| [crowded-networks](crowded-networks.md) | A busy node of a large network waits longer and cuts fewer batches, so that it slows down and does not refuse |
| [a-payments-cost](a-payments-cost.md) | Hash in vector lanes, and check a rush of payments in larger groups |

## The gateway

| Entry | The decision |
| --- | --- |
| [gateway-formats](gateway-formats.md) | Write IVMS101 and camt.053 here and check them with others' validators, since the libraries round amounts. Keep webhooks that were taken, for replays |
| [gateway-partners-shares](gateway-partners-shares.md) | Give each partner a bounded share of the gateway, and let the desk sign only for inputs and change that it chose |
| [gateway-strangers-and-slow-nodes](gateway-strangers-and-slow-nodes.md) | Share the node's hardened HTTP server, and take each ledger from whichever node proves it first |
| [gateway-measurements](gateway-measurements.md) | No decision: what one gateway carries, and 100,000 remittances under random kills |
| [books-on-accounts](books-on-accounts.md) | Every decision is an encrypted record in the firm's account, and only posting changes the books |
| [the-switch-to-accounts](the-switch-to-accounts.md) | No decision: what went, what was wanted and reached, and what the campaigns found |
| [the-gateways-engine](the-gateways-engine.md) | Twins both write, and take turns through their database. No read is answered from books that are behind |
| [decisions-on-accounts](decisions-on-accounts.md) | Every rule of the API is checked behind the writer |
| [remittances-in-one-ledger](remittances-in-one-ledger.md) | The sender initiates a transfer and offers it at the same moment |
| [binding-a-transfer](binding-a-transfer.md) | A remittance's transfer always carries a hash of its sender and its payee, so partners must upgrade together |
| [reading-the-books](reading-the-books.md) | Reports and webhooks come from the posted tables alone |
| [migrating-to-accounts](migrating-to-accounts.md) | Sweep the old outputs, and then write the old books to the log as its base |
| [reading-the-switch](reading-the-switch.md) | No decision: what an independent reading found, and what it left unread |
| [posting-in-memory](posting-in-memory.md) | Answer from ledgers that are posted in memory, and save them behind |
| [prices-ahead](prices-ahead.md) | Desks send their prices to partners, so that an exchange needs no round trip for one |
| [webhooks-in-batches](webhooks-in-batches.md) | Send webhooks from memory, and in batches if the back end asks |
| [payouts](payouts.md) | A payout's rows are ordinary orders, whose keys follow from its record |
| [requests-holds-and-refunds](requests-holds-and-refunds.md) | Payment requests and holds are records that one payment can use |
| [completing-accounts](completing-accounts.md) | Name a sponsored firm after its sponsor, redact the audit log in place, and wind a firm up by ordinary orders |
| [full-appends](full-appends.md) | Fill each append whatever waits beside its requests, and keep fetches out of the way |
| [what-the-database-costs](what-the-database-costs.md) | Encode a save beside its statements, and keep addresses in blocks |
| [remittances-at-the-schemes-rate](remittances-at-the-schemes-rate.md) | Clear the usual remittance without a turn of the writer |
| [a-phone-number-is-enough](a-phone-number-is-enough.md) | Firms publish prefixes, and a token binds a payment to the person who was looked up |
| [treasury](treasury.md) | A funding or a redemption is a versioned record at both firms, and its money moves by ordinary payments |
| [back-office-for-clerks](back-office-for-clerks.md) | Give each payment a page, and put the audit log in words |
| [reloading-and-deploying](reloading-and-deploying.md) | What SIGHUP reloads, and how the files that deploy a gateway are checked |
| [reconciling-a-million](reconciling-a-million.md) | Ask a node about a thousand customers at once |

## Testing and documents

| Entry | The decision |
| --- | --- |
| [simulator](simulator.md) | Draw faults as a run goes, take what must survive from the safety check, and plant bugs to show that the simulator can see them |
| [bugs-found](bugs-found.md) | Give each bug that the simulator finds a named test. This is the list |
| [review](review.md) | What an adversarial reading of the code found, what was mended, and what was left and why |
| [mutation](mutation.md) | Judge the tests by mutating the code, and account for the mutants that survive |
| [load-and-record](load-and-record.md) | One thread decides every payment of the lab's load, so that it keeps one set of books, and other threads sign and send |
| [outside-check](outside-check.md) | Check real networks with a client and checker that were written from the documents alone. This has its runs and findings |
| [peak-faults-on-the-small-network](peak-faults-on-the-small-network.md) | Warn of any turn over 750 ms, after a run failed and the logs could not show whether the disk was the cause |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Trace each flaky test to its cause before changing it. This is the list |
| [scenarios-that-held-for-one-seed](scenarios-that-held-for-one-seed.md) | Trace each scenario that fails with another random stream, and mend the node or the staging, never the seed |
| [fault-tests-changed](fault-tests-changed.md) | A fault test may be replaced only by one as strict, and someone else must check that. This is the list |
| [time-of-the-tests](time-of-the-tests.md) | Run the tests that wait for real processes side by side, and those that compute alone |
| [the-book](the-book.md) | Make the documents a book whose links, diagrams and tutorial are checked by tests |
| [oracles-for-accounts](oracles-for-accounts.md) | The simulator and the lab share a plain model of accounts and an audit of their promises, tried on 20 planted bugs |
| [reading-the-gate](reading-the-gate.md) | No decision: what an independent reading of the gate tried, what held, and what the simulator's disk leaves out |
| [accounts-second-implementation](accounts-second-implementation.md) | Replay accounts in Go and verify them in the SDK, from the text alone |
| [gateways-in-the-lab](gateways-in-the-lab.md) | The lab runs real gateways and databases, and checks each answer against a replay of the accounts |
| [a-back-end-from-the-book](a-back-end-from-the-book.md) | No decision: what a newcomer tripped over in payouts and merchants |

## Bugs

One file for each bug that was found in version 0.1.0 or since: how it showed, its cause, the fix, the test and the cost. The
[known issues](../docs/known-issues.md) say which are still open.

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

## Superseded

These describe mechanisms that are gone.

| Entry | The decision then | Read instead |
| --- | --- | --- |
| [scp-rules](scp-rules.md) | Follow published SCP, apart from a few listed points | [certified-ballots](certified-ballots.md) |
| [five-delays](five-delays.md) | Open the first ballot on the leader's value, and trust the link for a peer's own statement | [certified-ballots](certified-ballots.md) |
| [four-delays](four-delays.md) | Vote to commit a step early in the first ballot | [certified-ballots](certified-ballots.md) |
| [led-ballots](led-ballots.md) | Let the leaders of the first six rounds each name a ballot | [certified-ballots](certified-ballots.md) |
| [leader-rotation](leader-rotation.md) | Give every ballot a leader, so that a liar who watches the timers cannot keep a slot open | [certified-ballots](certified-ballots.md) |
| [model-check](model-check.md) | Check those ballots exhaustively, for four nodes | [proof](proof.md) |
| [dead-and-lying-leaders](dead-and-lying-leaders.md) | Let each node pass over dead and lying leaders by what it had seen itself | [leaders-from-the-ledger](leaders-from-the-ledger.md) |
| [spreading-batches](spreading-batches.md) | Send one copy of a batch to each firm | [forwarders](forwarders.md) |
| [overload](overload.md) | Ration each lane by what the last ledger took from it | [one-rule-for-overload](one-rule-for-overload.md) |
| [one-rule-for-overload](one-rule-for-overload.md) | Replace five triggers by one rule: when the queueing delay stays above 1 s, admit only the rate that holds it at 0.7 s | [admission-by-the-window](admission-by-the-window.md) |
| [one-turn-one-sync](one-turn-one-sync.md) | The replica syncs once a turn, and blocks while it does | [writes-as-effects](writes-as-effects.md) |
| [handing-on](handing-on.md) | A validator whose batches are being left out hands its clients' payments to another, and does not refuse them | [acknowledged-batches](acknowledged-batches.md) |
| [gateway-books](gateway-books.md) | Keep the books in SQL, in large batches under one lock for signing and one for posting, so that two gateways need no leader | [the-gateways-engine](the-gateways-engine.md) |
| [gateway-restores](gateway-restores.md) | Have the database check amounts and references, and stop paying at any sign that the books were restored | [books-on-accounts](books-on-accounts.md) |
| [gateway-remittances](gateway-remittances.md) | A remittance is one payment, which the sender signs first and the desk signs last and submits, so that a dead sender cannot tie up the desk | [remittances-in-one-ledger](remittances-in-one-ledger.md) |
| [gateway-holds](gateway-holds.md) | Check every payment at one gate in the transaction that signs it, and every credit in the transaction that enters it, so that no route can go around a hold | [decisions-on-accounts](decisions-on-accounts.md) |

Some other entries are superseded in part. The pace, timeouts and choice of leaders in [overlapping-slots](overlapping-slots.md), [cheap-slots](cheap-slots.md) and
[what-the-window-broke](what-the-window-broke.md) gave way to [congestion-collapse](congestion-collapse.md) and [leaders-from-the-ledger](leaders-from-the-ledger.md). Versions 2 and 3 of the protocol in
[changing-the-rules](changing-the-rules.md) and [changes-under-load](changes-under-load.md) went with [one-protocol](one-protocol.md).
