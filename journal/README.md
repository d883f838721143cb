# The journal

One file for each key decision: the problem and how we knew of it, every option tried with its numbers, and why one was
chosen. Failures and wrong guesses stay in, because they are what the next person would otherwise repeat. Where a loser
was built, the entry names the commit that still holds it.

An entry tells of the code as it was then. [The book](../docs/introduction.md) tells how it is now. When you add an entry, add a row here that says what was decided.

Records that decide nothing have folders and indexes of their own: [bugs](bugs/README.md), [checks](checks/README.md) of the promises, the tests and the code, and [measurements](measurements/README.md) of earlier builds.

## Where it began

| Entry | The decision |
| --- | --- |
| [starting-point](starting-point.md) | From probes before the first line: do not flood, check signatures in large batches, number the outputs and keep them in a plain file, and use TLS over TCP and not QUIC. Distance sets the floor on latency |
| [where-the-time-goes](where-the-time-goes.md) | No decision: the table of an independent run of `c65f484a` at full size |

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
| [a-full-processor-or-a-busy-moment](a-full-processor-or-a-busy-moment.md) | Late ticks slow the pace only as far as the processors have no idle time |
| [one-pace](one-pace.md) | A network that has work always sets its own pace, and `ledger_ms` is the longest gap between ledgers. Spaced ledgers were a second protocol |
| [late-slots-lengthen-rounds](late-slots-lengthen-rounds.md) | A round is longer by as much as earlier slots are late, in the place of three rules |
| [early-seals](early-seals.md) | Sign the header with the acceptance, so that a gateway has its proof as the ledger closes. Three message delays are left for later |

## Batches and overload

| Entry | The decision |
| --- | --- |
| [one-owner-for-batches](one-owner-for-batches.md) | One component owns spreading and fetching. Requests wait a measured round trip and have a budget, so that fetching cannot multiply traffic |
| [forwarders](forwarders.md) | Send whole batches through forwarders in each measured region, and proposals as outlines. Erasure coding lost |
| [cutting-batches](cutting-batches.md) | Cut a batch just in time to reach the next leader, and not on a fixed timer |
| [lane-window](lane-window.md) | Give each lane a window on what it has in flight, beside admission control, for links that are too thin |
| [late-batches](late-batches.md) | Lengthen timeouts by the batches' measured delay, so that a late batch is not taken for a lost one |
| [after-a-shortage](after-a-shortage.md) | Ask later for batches while a backlog drains, never send directly to most nodes, and double timeouts by the round, so that full links empty again |
| [backlogs-leave-room-on-links](backlogs-leave-room-on-links.md) | A backlog yields to full links and to validators that lag on them. A node that is behind sends its clients on |
| [waste-on-thin-links](waste-on-thin-links.md) | Queue no second copy of an answer, and send no live messages to a node that is far behind |
| [window-of-arrivals](window-of-arrivals.md) | A lane's window bounds only what has been sent and has not arrived, so slow slots mean larger ledgers and not fewer payments |
| [repair-by-exchange](repair-by-exchange.md) | A node whose slot is one step late exchanges summaries with two peers, in place of relays and their subscriptions |
| [one-scheduler](one-scheduler.md) | Serve peers by deficit round robin over firms, in place of budgets before one queue. The admission controller stays |
| [acknowledged-batches](acknowledged-batches.md) | A leader lists only what a quorum has acknowledged, so no lane needs blame. |
| [early-listing](early-listing.md) | A leader lists a punctual firm's newest batches before they are acknowledged, which wins back 160 ms |
| [admission-by-the-window](admission-by-the-window.md) | The lane's window and a backlog for retries take the place of the admission controller and slow start |
| [packing-batches](packing-batches.md) | Pack batches and ledgers with LZ4, for peers that say in their handshake that they can unpack |
| [one-copy-of-an-append](one-copy-of-an-append.md) | A second node watches an append, and gets a copy only if the first is late |
| [little-work-for-a-proven-liar](little-work-for-a-proven-liar.md) | Held back: for 30 s after a node has contradicted itself, relay nothing to it and ration its requests |
| [pausing-after-a-refusal](pausing-after-a-refusal.md) | Clients pause for 100 ms after a refusal. A bound on what a node admits lost, so the backlog stays |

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
| [books-on-accounts](books-on-accounts.md) | Every decision is an encrypted record in the firm's account, and only posting changes the books |
| [the-switch-to-accounts](the-switch-to-accounts.md) | No decision: what went, what was wanted and reached, and what the campaigns found |
| [the-gateways-engine](the-gateways-engine.md) | Twins both write, and take turns through their database. No read is answered from books that are behind |
| [decisions-on-accounts](decisions-on-accounts.md) | Every rule of the API is checked behind the writer |
| [remittances-in-one-ledger](remittances-in-one-ledger.md) | The sender initiates a transfer and offers it at the same moment |
| [binding-a-transfer](binding-a-transfer.md) | A remittance's transfer always carries a hash of its sender and its payee, so partners must upgrade together |
| [reading-the-books](reading-the-books.md) | Reports and webhooks come from the posted tables alone |
| [migrating-to-accounts](migrating-to-accounts.md) | Sweep the old outputs, and then write the old books to the log as its base |
| [posting-in-memory](posting-in-memory.md) | Answer from ledgers that are posted in memory, and save them behind |
| [prices-ahead](prices-ahead.md) | Desks send their prices to partners, so that an exchange needs no round trip for one |
| [webhooks-in-batches](webhooks-in-batches.md) | Send webhooks from memory, and in batches if the back end asks |
| [payouts](payouts.md) | A payout's rows are ordinary orders, whose keys follow from its record |
| [requests-holds-and-refunds](requests-holds-and-refunds.md) | Payment requests and holds are records that one payment can use |
| [completing-accounts](completing-accounts.md) | Name a sponsored firm after its sponsor, redact the audit log in place, and wind a firm up by ordinary orders |
| [full-appends](full-appends.md) | Fill each append whatever waits beside its requests, and keep fetches out of the way |
| [what-the-database-costs](what-the-database-costs.md) | Encode a save beside its statements, and keep addresses in blocks |
| [remittances-at-the-schemes-rate](remittances-at-the-schemes-rate.md) | Clear the usual remittance without a turn of the writer |
| [what-a-remittance-costs](what-a-remittance-costs.md) | One commit for an offer, session keys, and names from the ledgers' news. A name cannot come sooner than half a round trip after the ledger |
| [a-phone-number-is-enough](a-phone-number-is-enough.md) | Firms publish prefixes, and a token binds a payment to the person who was looked up |
| [treasury](treasury.md) | A funding or a redemption is a versioned record at both firms, and its money moves by ordinary payments |
| [back-office-for-clerks](back-office-for-clerks.md) | Give each payment a page, and put the audit log in words |
| [reloading-and-deploying](reloading-and-deploying.md) | What SIGHUP reloads, and how the files that deploy a gateway are checked |
| [reconciling-a-million](reconciling-a-million.md) | Ask a node about a thousand customers at once |
| [the-present-and-grounds](the-present-and-grounds.md) | The writer refuses only from books that have a ledger from after the request, and checks again all that the caller went by |
| [the-spare-copy](the-spare-copy.md) | Also write personal details and audit entries to a file in the gateway's folder, and put them back after a restore |
| [telling-whole-books-from-half-a-restore](telling-whole-books-from-half-a-restore.md) | Keep a tally of each table, and use a database only while they match |
| [lost-and-erased-details](lost-and-erased-details.md) | Personal details are present, lost or erased, and their type says which |
| [the-keys-of-forms](the-keys-of-forms.md) | A form's idempotency key follows from what it orders |
| [numbering-a-file-after-its-edit](numbering-a-file-after-its-edit.md) | Only the newest `gateway.toml` decides the policy |
| [tools-check-before-they-destroy](tools-check-before-they-destroy.md) | The upgrade and `rebuild` check before they change anything |
| [the-gateways-door](the-gateways-door.md) | Count orders by whom they wait for, and admit what was lately finished, within a horizon that the gateway's own waits shrink |
| [an-orders-way-in-and-out](an-orders-way-in-and-out.md) | Keep personal details in memory until any erasure, write fresh webhooks from there, and shed orders only for waits that stand |
| [an-orders-wait](an-orders-wait.md) | A firm's early share grows with its steady flow, an offer begins while its partner is confirmed, and a small payout takes one ledger less. What is left of a remittance's wait |
| [the-engine-at-full-size](the-engine-at-full-size.md) | No decision: 15,000 orders a second hold within 2.4 s, and at 20,000 the largest firm's gateway falls behind |
| [the-release-at-full-size](the-release-at-full-size.md) | The ladder and the faults on the last programs: no violation, and every bound on waits is missed |
| [what-gives-out-at-20000](what-gives-out-at-20000.md) | The door shed for waits and not for work. Requests got threads of their own, and batches overlap |
| [saves-that-overlap](saves-that-overlap.md) | The next save inserts its new rows on a second connection. Saves take half as long, but the highest rate did not rise |
| [the-switch-to-the-engine](the-switch-to-the-engine.md) | The engine runs over SQL's tables. The private log, the embedded store and the filling, which the next four entries describe, were taken out |
| [one-owner-and-a-private-log](one-owner-and-a-private-log.md) | One thread owns the books, and all that it asks of the database goes in one kind of statement |
| [where-the-folder-keeps-its-keys](where-the-folder-keeps-its-keys.md) | In a flat file that is overwritten in place. SQLite was three times slower |
| [a-cheap-database](a-cheap-database.md) | The guard keeps a digest in a cached plan, and statements are prepared where no pooler is. What an order still costs PostgreSQL |
| [checkpoints-of-the-books](checkpoints-of-the-books.md) | A rebuild can begin at a file of the rows that posting reads |
| [filling-sql](filling-sql.md) | SQL's tables are filled by appending only, in one statement, and balances are folded later |
| [book-store](book-store.md) | The posted books are in an LSM tree and plain files, with customers in memory, and a tally that shows a lost key |
| [refusals-in-one-ledger](refusals-in-one-ledger.md) | Posting judges a refusal for lack of money at the end of its own ledger |
| [compact-records](compact-records.md) | An order takes 121 bytes of records in place of 402, with no numbering of customers and no new ids |
| [joining](joining.md) | Gateways publish cards in their accounts' URLs, and the log has whom a firm deals with, its terms and its pins |
| [recalls](recalls.md) | Each firm records its side of a case as steps, a lock is a part of `on_hold`, and a return is a refund that names its case |
| [guard-against-freezes](guard-against-freezes.md) | From protocol 4 on, an append can say "unless this asset has had a freeze since this time" |
| [what-the-rules-cost](what-the-rules-cost.md) | Rows are shared behind pointers and found many at once, which halved what a deal costs the one thread |
| [an-account-is-a-party](an-account-is-a-party.md) | A record names an account of a core inside its payer or payee, in place of a wrapper and a table. `too_late` is recorded like any refusal |
| [simulating-the-engine](simulating-the-engine.md) | The engine over SQL's tables has a seeded simulator, which found five holes |
| [asking-the-core](asking-the-core.md) | Ask a firm's core only about what no customer has, carry its reason in the error's message, and keep the statement's running balance in its cursor |

## Testing and documents

| Entry | The decision |
| --- | --- |
| [simulator](simulator.md) | Draw faults as a run goes, take what must survive from the safety check, and plant bugs to show that the simulator can see them |
| [mutation](mutation.md) | Judge the tests by mutating the code, and account for the mutants that survive |
| [load-and-record](load-and-record.md) | One thread decides every payment of the lab's load, so that it keeps one set of books, and other threads sign and send |
| [outside-check](outside-check.md) | Check real networks with a client and checker that were written from the documents alone. This has its runs and findings |
| [peak-faults-on-the-small-network](peak-faults-on-the-small-network.md) | Warn of any turn over 750 ms, after a run failed and the logs could not show whether the disk was the cause |
| [time-of-the-tests](time-of-the-tests.md) | Run all tests from one queue, each job in namespaces of its own, and reserve cores for those that are timed |
| [the-book](the-book.md) | Make the documents a book whose links, diagrams and tutorial are checked by tests |
| [oracles-for-accounts](oracles-for-accounts.md) | The simulator and the lab share a plain model of accounts and an audit of their promises, tried on 20 planted bugs |
| [accounts-second-implementation](accounts-second-implementation.md) | Replay accounts in Go and verify them in the SDK, from the text alone |
| [gateways-in-the-lab](gateways-in-the-lab.md) | The lab runs real gateways and databases, and checks each answer against a replay of the accounts |
| [pinning-posting](pinning-posting.md) | Store logs as 0.2.0 wrote them, and pin what posting makes of them |
| [release-0.3.0](release-0.3.0.md) | Follow the upgrade from `c65f484a` under load. A start that will migrate first holds its twin at the door |
| [showing-only-the-present](showing-only-the-present.md) | A node answers only from a chain that it has shown to be the present one |
| [what-the-mends-cost](what-the-mends-cost.md) | Keep the checks on a payment's path, which take the p99 within a firm from 1.1 to 2.1 s |
| [full-links-on-one-machine](full-links-on-one-machine.md) | Cap links in the lab. The collapse shows on one machine, and the way out fills first |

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
