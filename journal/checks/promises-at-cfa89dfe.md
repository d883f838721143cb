# A verdict on each promise, at cfa89dfe

An independent tester, who wrote none of the product, recorded what clients sent and got while processes failed under load, and held the records to the promises. The verdicts are model-labelled, and its scripts are not in this repository.

**No money was lost or paid twice, and no final answer changed.** Of 235 promises, 90 held, 65 held as far as they were tried, and 3 broke. The other 77 were not exercised, which is no pass.
All ran on one crowded machine, at 25 to 100 orders a second with floods of 1,600. So answers were judged, and no wait or rate. Data was on a file system in memory, so no real sync was tested.

## What is open

| What | Shown by | Cost |
| --- | --- | --- |
| Two firms end one recall as `withdrawn`, with a `returned_amount` of 2.50 at the sender's and 0.00 at the payee's. A plain refund settled after the payee's firm had ended the case, and before the sender's had. Each counts what came "while it was open", as the field's description says | One case of 76, in the final run | The firms' reports differ. The refund was paid once |
| With many links cut for good, a node confirms no fresh payment. `c65f484a` fails too. It looks like bugs [199](../bugs/bug-199-two-drawn-runs-stall.md) and [111](../bugs/bug-111-slow-ledgers-and-failing-firms.md), but was not traced | `trellis-lab sim --seeds 2701120349` | Progress. No fork |
| [Bug 2406](../bugs/bug-2406-a-twin-is-taken-for-a-rival.md): a twin is taken for a rival | The engine's seeds 2701111637 at `5679c393`, and 2701120138 and 2701120919 at `e0852ec0`. The last two have its message, and were not traced | An order is decided again |
| [Bug 2405](../bugs/bug-2405-a-transfers-bytes-get-no-final-answer.md): a transfer's bare bytes get no final answer after clocks leap | The outside check's `-mishaps`, in both of two runs | No real payment |
| [Bug 2404](../bugs/bug-2404-a-new-key-left-a-firm-behind.md), which is the simulator's own | Seed 2701111846 | None |

## What ran

Each record has five nodes, a firm with twins on PostgreSQL, and two on SQLite, of which one is a desk. Clients pay, remit, exchange, race for one balance, spend money as soon as it is confirmed, repeat old keys, block, freeze, erase, refund and order payouts.
The checker works out every history from the clients' answers alone. It compares that with the API, the webhooks, the ledger's records, the account's balance and an audit by the view key. Then two or three firms' databases are emptied, and all their keys are sent again.

| Record | Faults |
| --- | --- |
| `twins` | Kills, pauses and cuts of twins. Kills and pauses of PostgreSQL, and ended sessions |
| `overlap` | Over a thin link to the database: a twin starts, the first dies, and a failover. Then 16,000 orders in a stall. PostgreSQL's locks showed overlapping saves before two of those three faults, and before all three at `5679c393` and `09aaad29` |
| `restores`, `losses` | Failovers that lose up to 4 s, dumps, and emptied databases. In the second, the gateways' folders are thrown away but for seeds, certificates and settings |
| `nodes`, `chaos` | Stalls, kills of all nodes, and screening. In the second, faults of gateways, databases and nodes overlap |
| `upgrade` | From `c65f484a` under load: nodes, gateways, protocol 4, records of version 2, and then the old backups |
| `checkpoints`, `copy` | `rebuild --from`, once killed, a new seed, and a move to PostgreSQL. A copy on another database |
| `joining` | Two firms join. Remittances race for one's terms through a failover |
| `members` | Written from the book's two pages: a rail-only firm joins, is paid by a phone number and returns a recalled payment, and no other firm restarts. Then accounts' orders and recalls run through kills, failovers and restores |

The final eleven records have 149,231 orders, 367,385 replies and 313,152 webhooks. **The checker noticed all 15 faults that were planted in a record.** None was planted in the product, or in the checks of rails and recalls.
Beside them ran the outside check of nodes (`n:`, 35 of 35 held), its mishaps (`m:`, 31 of 32), its check of gateways (`g:`, 23 of 23), its trials (`t:`, 51 of 51), and four scenarios of an earlier outsider (`s:`, all held).

| Simulator | Fresh seeds | Failed |
| --- | --- | --- |
| Nodes | 5,000 from 2701110000 at `5679c393`, and 5,000 from 2701120000 at `09aaad29` | 2, both on progress |
| Engine | 2,000 from 2701110000 at `5679c393`, and 1,500 from 2701120000 at `e0852ec0` | 3 |

## Failures that came before a pass

| At | Failure | What changed |
| --- | --- | --- |
| `5679c393` | A failover lost a name for good, though both spare copies were kept | Mended as [bug 2403](../bugs/bug-2403-a-change-made-a-twins-details-stay-lost.md). Its script now passes. `joining`, which met it by chance, no longer moves numbers |
| `5679c393` | Details that `c65f484a` had put back after an erasure stayed after the upgrade | Not mended: the changelog says to erase again. `upgrade` no longer repeats an erased customer's orders at an old gateway |
| `5679c393` | `pg_restore --clean --single-transaction` of an old dump fails over upgraded books | Not mended: the changelog says to use an empty database. `upgrade` now restores without that last option, which reports errors and gives the right books |
| `09aaad29` | Between two accounts of one rail firm, an offer's `reference` is not that of its line | Not mended: the page says so, and the checker now only counts it |
| `e0852ec0` | The trial `gateway-access` had no bodies for the routes of recalls | It has them now |
| `e0852ec0` | A whole run on four shared cores, at loads of 70 to 180, did not end in 15 minutes. In `nodes`, six orders had no final answer after 170 s while others were paid, and one of those was paid after its client had given up. In `overlap`, an erasure had none after 150 s. The check of gateways ran out of time | Nothing. No answer was wrong. We take it for starvation, but did not trace it |

The checker had slips of its own, which were mended: it missed a firm's account and a balance of zero, confused two credits of one append, and at first could not see saves overlap. Its first flood was mostly refusals, which are rationed, and ran out of time.
It also now accepts `bad_request` for a known key whose changed amount does not fit its quote.

## The verdicts

The ids are those of the earlier checks, and N is for this release. A count is of the checker's comparisons in the final records.

| Id | Promise | Verdict | Evidence, and what is left out |
| --- | --- | --- | --- |
| S1 | No two honest nodes close different ledgers at one sequence | held | 16,888 cases. n:agreement s:power_cuts |
| S2 | `confirmed` is said only of a payment that is agreed and on that node's disk, and it outlasts any crash | held | n:durability n:on-disk s:power_cuts. Losses of power were simulated |
| S3 | A confirmed payment reaches every honest node's ledger | held | n:ledgers |
| S4 | An output is spent at most once | held | n:single-spend |
| S5 | A conflicting second spend is rejected | held | n:final-answers |
| S6 | No honest node contradicts `confirmed`, `rejected` or `expired` | held | n:final-answers n:reasons |
| S7 | A copy of a confirmed payment is never called a double spend or expired, and sending bytes again is always safe | held | n:retries |
| S8 | A spoiled copy of a payment changes nothing for the real one | held | n:bad-bytes |
| S9 | An unknown input or asset, a freeze, or a newer format never gives `rejected` | held | n:try-later n:reasons |
| S10 | No ledger takes a payment after its expiry, or over `max_lifetime_ms` before it | held | n:rules |
| S11 | A payment applies whole, with every owner's signature, and balances in each asset. Only the issuer changes a supply | held | n:rules n:spans |
| S12 | Ledgers are served in order, streams have no gaps, and close times only rise | held | n:streams n:headers |
| S13 | A node's `as_of` never falls, across routes, restarts, lost disks and new indexes | held | 19,917 cases. n:order |
| S14 | A request with `Trellis-Min-Ledger` gets no answer from an earlier ledger, even from a restored machine | in part | n:order. No machine was put back with its memory |
| S15 | Once a node has said `confirmed`, its balances include that payment | held | n:reads |
| S16 | Paging misses no output that stays unspent, and a history's cursor means the same on every node | held | n:paging |
| S17 | Without a quorum, nodes delay or refuse payments and close nothing. No threshold shrinks | held | n:stall |
| S18 | Killing a node and starting it on the same folder is always safe, and a power cut gives no amnesia | held | n:evidence s:power_cuts |
| S19 | A validator whose journal or mark is lost, damaged or old signs nothing where it may have voted | held | t:old-backups s:lies_and_lost_disks |
| S20 | A firm that is put back from a snapshot, even with its memory, forks nothing | in part | t:old-backups. No snapshot with memory |
| S21 | Liars cannot forge a payment or receipt, pass an unsafe edit, or make a node contradict itself or crash | held | n:evidence t:colleague s:lies_and_lost_disks |
| S22 | A node that catches up takes only ledgers and snapshots that a quorum has signed, and that satisfy its quorum set | held | n:ledgers |
| S23 | A genesis or edit that allows a split, a capture or a rollback never takes effect, and its refusal has a witness | in part | n:trust-edits. No unsafe genesis |
| S24 | Of two edits that are unsafe together, only the first passes. A change of the charter lapses all pending edits | in part | s:edits_in_a_partition. No change of the charter |
| S25 | No edit leaves a firm less of the liveness margin than it had | not exercised | |
| S26 | An edit needs its firm's admin, and a motion a quorum's. A kept copy cannot undo a later decision | held | n:motions t:issuer-returns |
| S27 | Every change of the map can be proved to a new node or wallet, though a liar withholds its seal | held | t:withheld-seal n:trust-edits |
| S28 | A `Proved` restart loses no confirmed payment and cannot fork, even if the missing firms return | held | t:proved-restart |
| S29 | No node, wallet, gateway or audit crosses a restart that it was not given, and a void plan never holds again | in part | t:proved-restart t:half-restart. Only nodes met a restart |
| S30 | No wrong clock causes a fork or a false answer, and liars cannot push close times over 1 s ahead | in part | m:clocks. No liar pushed close times |
| S31 | A node that gets proof of a fork stops, tells its peers, and stays stopped | not exercised | |
| S32 | Damaged data is never served, and a full or failed disk loses nothing confirmed | held | m:damage m:full-disks t:read-errors |
| S33 | Evidence never accuses an honest node, and anyone can check it | held | n:evidence |
| S34 | A frozen address spends none of that asset until a thaw, and only a freezable asset can be frozen | in part | t:gateway-old-freeze. No frozen wallet tried to spend |
| S35 | Of any two accepted appends of an account, one knew of the other | held | n:appends t:account-bounds |
| S36 | A transfer settles once, whole, in time, and only with every party's consent | held | n:transfers |
| S37 | An account's key changes only with the old key, the new key and a mandate | held | n:appends |
| L1 | A payment is confirmed within 5 s, at 6,000 a second, with 130 validators and 30 million wallets | not exercised | |
| L2 | At that size the p99 is as `docs/performance.md` gives it | not exercised | |
| L3 | A connected honest quorum closes ledgers, whatever happened before and while liars go on | **broke** | Seed 2701120349 of the simulator. It held in n:progress |
| L4 | Within two minutes of healing, each intact node serves, votes, and has answered every payment that it took on | **broke** | Bug 2405, in m:progress. It held in n:progress n:kept |
| L5 | The network goes on with `liveness_margin` firms down, and a firm counts while most of its validators do | in part | `nodes` and `chaos` went on with one of four firms down. Firms with some validators down were not judged |
| L6 | A stall ends by itself once a quorum can talk, and each pending payment is confirmed or expires | in part | Stalls of up to 23 s ended. No needed node had amnesia |
| L7 | In a stall, running nodes answer reads, and new payments get `try_later` | held | n:cut-off |
| L8 | A dead or lying leader costs about 0.6 s, and is then passed over | not exercised | |
| L9 | A leader that leaves payments out costs them one interval, and leads no two slots in a row | not exercised | |
| L10 | No lane can make an honest leader's round fail | not exercised | |
| L11 | A node that is cut off answers waiting requests with `stalled` within 3 s | held | n:cut-off |
| L12 | Nodes route around lost links: a needed node that loses two holds payments for 2 s | not exercised | |
| L13 | In an overload, a payment that is taken waits a second or two more, and at 4.4 s its client gets `try_later` | in part | n:try-later. Only a short rush |
| L14 | After an overload or blackout, new payments go ahead of retries | in part | n:retries. Not timed |
| L15 | A flood, burst or bad lane delays only its author, and holds no other firm up for over 5 s | not exercised | |
| L16 | Payments stay within 5 s with syncs of up to about 200 ms, and within 3 s if only one firm's disks are slow or hang | not exercised | |
| L17 | At a sync of 1.5 s a node fails `/ready` and refuses payments. At 2.25 s it sends waiting clients on. It recovers by itself | not exercised | |
| L18 | A validator that was away for an hour resyncs fast, and does not slow the others | not exercised | |
| L19 | A node with an empty disk catches up by itself, and votes about a dozen ledgers later | in part | n:ledgers s:lies_and_lost_disks. Not counted in ledgers |
| L20 | A node on a thin link trails by under a second, and is level 12 to 20 s after its link shrank | not exercised | |
| L21 | An idle network closes a ledger every `ledger_ms`, or 8 s for 0, and that slows no payment | held | n:rest |
| L22 | A node that is back has its links at once, and a dead link ends within 10 s, or 24 s behind a proxy | not exercised | |
| L23 | One wrong clock costs only that node's turns, and ledgers go on after a whole quorum's clocks leap | in part | m:clocks. Lost turns were not counted |
| L24 | No client can stop a node from voting, or take more than half of its requests, memory or threads | in part | t:access. No flood by a token |
| L25 | Strangers cannot use up open files, push out a modest client, or keep peers from linking | not exercised | |
| L26 | A safe edit takes effect in 15 to 20 ledgers with no restart, and one still pending lapses after ten minutes | in part | n:trust-edits. Not counted in ledgers |
| O1 | An archive alone is enough to rebuild a node, audit the history or make a receipt | in part | m:archives. No S3 |
| O2 | The archive lags by at most 70 s, and SIGTERM spends up to 20 s copying the rest | not exercised | |
| O3 | An archive that is slow or down holds up only pruning, and never a payment | not exercised | |
| O4 | A node prunes only what it has just read back from the archive, and serves it with no gap | in part | m:archives. Not beside a failing archive |
| O5 | A node writes and prunes nothing where its mark is missing, and goes on when the archive is back | held | m:archives |
| O6 | A lost archive is filled again from peers, once `store/archive-identity` is removed | held | m:archives |
| O7 | With a budget the folder stays level, and the status warns when three quarters cannot be pruned | not exercised | |
| O8 | Indexes under a budget keep balances and outputs exact | not exercised | |
| O9 | A node sets an abandoned chain aside in its archive, and deletes nothing | not exercised | |
| O10 | `archive restore` puts back no votes, takes only proved ledgers, and can be interrupted and run again | in part | m:archives. Not interrupted |
| O11 | A whole network can be rebuilt from archives and vote journals, with no other ledger in a closed one's place | in part | m:archives. No unclean stop |
| O12 | `trellis audit` exits with 0 on a sound history, and otherwise with 1, naming the first fault | in part | Sound histories passed in every record. m:archives. The named fault was not judged |
| O13 | A node far behind starts from a snapshot, keeps what an interrupted fetch got, and then fetches what it skipped | not exercised | |
| O14 | A node mends damaged files and indexes by itself | held | m:damage t:read-errors |
| O15 | A node starts again after a full disk, and waits for a free file descriptor | in part | m:full-disks. No lack of descriptors |
| O16 | A node refuses another node's data folder | not exercised | |
| O17 | A needed node with amnesia names a slot after 10 s stuck, and that override ends the stall and undoes no payment | held | t:old-backups t:restart-advice |
| O18 | An override works once, and only for its own loss | held | t:stale-override |
| O19 | `recover plan` says when no restart is needed, and refuses an unsafe map. Without proof, each later step needs `--unproved` | in part | t:proved-restart t:restart-advice. No unproved plan |
| O20 | After a restart, ledgers close once most of each survivor's validators have the file, with the same hash, history and money | held | t:proved-restart |
| O21 | A half-installed restart halts nobody, and a node that has voted for one does not start without its file | held | t:half-restart |
| O22 | Upgrading all nodes together loses no payment, reads old folders and archives, and lets a late firm catch up | not exercised | |
| O23 | Builds of one wire version can be swapped node by node, and back, until the protocol moves | in part | `upgrade` swapped five nodes under load. None went back |
| O24 | A motion for a new protocol is refused while it would cost a present firm its last validator or margin. An old program stops and never forks | in part | t:protocol, and `upgrade`. No late upgrade |
| O25 | Nodes, keys, firms, assets and rules change with no restart of other nodes, and an expulsion needs no consent | held | n:members n:motions |
| O26 | `trust plan` runs the validators' own check and changes nothing. `trust check` exits with 1 unless it has proved its claim | in part | n:motions. `trust check` was not judged |
| O27 | A lying node cannot make `trust plan` or `trust propose` sign anything harmful | not exercised | |
| O28 | A firm that is stalled alone can edit its partners out through another's node, and a node with an old map catches up | not exercised | |
| O29 | A replaced issuer key can do nothing from the next ledger, and a thief cannot void `--seize` | in part | t:issuer-returns. No `--seize` |
| O30 | Ceilings and junk rules bind each firm, and one over its limit does not affect the others | in part | t:junk. One rule |
| O31 | Only keys in the map can link, and a retired key's links close after 5 s | held | n:members n:seeds t:relay |
| O32 | Beyond loopback the API needs TLS and a token. On loopback it refuses other hosts and origins | in part | t:access. No TLS |
| O33 | After SIGHUP a revoked token gets nothing, and its streams end. Revoking the last closes the API, also after a restart | in part | t:access. No TLS |
| O34 | Each payment of a submission gets exactly one line, and each error has `code` and `retry` | held | n:submissions n:replies |
| O35 | `trellis status` exits with 0 only while the node serves and ledgers close. At 5 s overdue it says `STALLED`, and for whom it waits | not exercised | |
| O36 | Commands exit with 0, with 1 for what may work later, and with 2 for bad input. systemd restarts all but 2 | not exercised | |
| O37 | Each alert fires on its fault and is otherwise quiet, and its metrics exist | not exercised | |
| O38 | A hardware key never leaves its token, and a token that is slow or gone slows no slot | not exercised | |
| W1 | A wallet never signs a second payment for one idempotency key, after any crash, error or false answer | held | s:wallet t:sdk-keys, and killed wallets in every record |
| W2 | `pay` sends the same bytes to node after node until it has `confirmed`, `rejected` or `expired` | held | s:wallet t:wallet-liar |
| W3 | A slow node's request also goes to the next node | not exercised | |
| W4 | A restored, cleared or second journal gives its recorded answers, and `journal_behind` for any other key, until `resume` | not exercised | |
| W5 | A wallet killed with payments in flight sends them at once, and decides new keys within 94 s | not exercised | |
| W6 | One payment never confirms two equal orders | not exercised | |
| W7 | A damaged journal never pays again: Rust refuses that key, and `FileJournal` refuses to open if damaged or shortened | not exercised | |
| W8 | A wallet never takes an earlier ledger from a node than that node gave before | not exercised | |
| W9 | A receipt verifies offline only if a quorum of the named firm sealed it, and keys known to be retired never count | held | n:receipts t:wallet-proofs t:retired-keys t:sdk-proofs |
| W10 | In an exchange each side gets what it asked for, and signs only for its own proved inputs | held | t:sdk-exchange |
| W11 | `signPayment`, `signJoint` and `wallet sign` refuse inputs that the caller did not name | in part | t:wallet-draft. Not the SDK |
| W12 | Many `pay` calls may run at once, and the wallet splits and merges outputs to suit | not exercised | |
| G1 | An idempotency key pays at most once, at any of the firm's gateways, for ever | held | 866,834 cases. g:once t:gateway-image |
| G2 | Every copy of a request gets the same final answer, and after `expired` or `unpaid: true` that key never pays | held | 151,350 cases. Status, id, amounts, ledger and code were compared, and not details. g:same-answer |
| G3 | A known key with another request gets `key_reused`. A malformed request gets `bad_request`, changes nothing and does not use up its key | in part | 1,407 cases. A changed amount that does not fit its quote can get `bad_request`. No malformed request was mended |
| G4 | Every deposit is credited exactly once, even if no gateway ran | held | 671 cases. g:books t:gateway-absence |
| G5 | A lying node cannot make a gateway credit, confirm or expire anything, and one slow or lying node costs under half a second | in part | t:gateway-liar. The half second was not timed |
| G6 | After every ledger, balances add up to the account and the unswept deposits, and none is overdrawn | held | 245,350 cases. g:adds-up |
| G7 | Amounts are never rounded, and a customer can spend its whole balance at once or in thousands of payments, each in one ledger | held | 173,477 cases. t:gateway-takings |
| G8 | A read is never older than an answer that the firm's gateways gave | held | 5,403 cases |
| G9 | While no ledgers close, new keys get `try_later`. At 30 s overdue, `/ready` fails | in part | 3 cases. t:gateway-stall. Replies were not timed |
| G10 | Each order of `/v1/orders` has its own answer, as if sent alone | held | 4,143 cases |
| G11 | A flood of refusals holds back no order that can be paid | in part | Refusals were rationed in a flood, and all ended. Others' waits were not judged |
| G12 | A `PUT` changes only the fields that it gives, and a phone number has one owner | in part | A `PUT` kept other fields. No rivals for one number |
| G13 | An import with a wrong line names it and imports nothing | not exercised | |
| G14 | A confirmed payment has a receipt that verifies offline with the genesis, and shows no other payment | held | 216 cases. t:gateway-receipt |
| G15 | Other firms cannot read a firm's customers, and no name or phone number is on the ledger, even encrypted | held | 36 cases. g:privacy |
| G16 | Money with no record goes to `_suspense`, and a spend that no gateway made raises an alarm | in part | 95 cases. No alarm in an honest run. No theft was staged |
| G17 | Gateways carry the rates, and keep the waits, that `docs/performance.md` gives | not exercised | |
| G18 | An unknown setting, a doubtful `database`, or plain text beyond loopback stops the start | not exercised | |
| A1 | After any restore a gateway gives every earlier answer, and pays again with no command | held | 626,002 cases. g:restore |
| A2 | A copy on another database cannot decide a key again | held | `copy`, and t:gateway-copy |
| A3 | A restore loses only personal details, says so with `details_lost`, and no money follows an old phone number | held | 7,697 cases. After bug 2403 was mended |
| A4 | Lost details of a remittance come back from the partner by themselves, unchanged | held | 30,080 cases. t:partner-recall |
| A5 | A gateway pays again within 5 s of a standby's promotion | in part | It paid again after each promotion. Not timed |
| A6 | A twin goes on when the other dies, and one that freezes holds it up for 5 s | in part | g:twins. Not timed |
| A7 | A gateway that lacks a seed stops at that ledger, names the file, and goes on when it appears | not exercised | |
| A8 | With a restart's file, a gateway answers nothing from lost ledgers, and `rebuild` lists each changed answer and customer | not exercised | |
| A9 | A seed can be replaced under load. The old one then cannot pay from the account, and old addresses are still credited | in part | `checkpoints`. No payment was tried with the old seed |
| A10 | A transfer makes all its moves or none, and each initiation and authorization has exactly one outcome | held | n:transfers |
| A11 | A sponsored firm works with no validator, and its sponsor cannot spend or read its books | in part | `joining`, and t:gateway-wind-up. No expulsion |
| A12 | `wind-up` pays each customer's whole balance once, from the seeds alone, however often it is stopped | in part | t:gateway-wind-up. The command was not killed |
| P1 | No row is paid twice, and the same request and key give the same payout | held | 9,514 cases. g:payouts |
| P2 | Nothing moves unless the whole request is sound, and each refusal but `bad_request` is final | held | t:gateway-approval |
| P3 | `paid` is final, `failed` moved no money, and a payout is `completed` once each row is one of those | held | 36,242 cases |
| P4 | Once a pause or cancellation is answered, no gateway or copy pays another row, and no restore undoes it | in part | 41 cases. Only cancellations |
| P5 | A payout that needs approval pays nothing until another token approves it | held | t:gateway-approval |
| P6 | An action with an old `version` gets `already_decided` | not exercised | |
| P7 | Lack of money, a limit, a block, a freeze or a revoked token pauses the payout, and fails no row | not exercised | |
| P8 | A payout adds about 150 ms to other payments, and a firm that is down holds up only its own rows | not exercised | |
| P9 | After a restore, the same request makes the payout go on where it was | in part | The request was repeated in `losses`. Whether rows had been lost just then was not noted |
| P10 | A row is not paid to another `name` or below `min_received`, and an own row is tied to its customer when ordered | not exercised | |
| M1 | A request is paid at most once, and its payee gets exactly its amount | held | 310 cases. g:requests |
| M2 | A hold is captured at most once, for no more than its amount, and nothing else can spend that money | held | 870 cases. g:holds |
| M3 | A payment's refunds never add up to more than its payee got | held | 337 cases. g:part-refunds t:gateway-stale-refund |
| M4 | No ledger that closes after `expires_ms` pays a request or captures a hold | not exercised | |
| M5 | `paid`, `cancelled` and `expired` are for good, and a refund reopens nothing | in part | Only `paid` |
| M6 | A void, an expiry or a partial capture frees the rest | in part | 290 cases. No expiry |
| M7 | Hold and capture both pass the rules, only the capture counts toward limits, and a refused capture leaves the hold open | not exercised | |
| M8 | A refund arrives in the payee's asset. A deposit or a refund cannot be refunded | not exercised | |
| M9 | A QR code shows nobody the merchant's id, number or address, and its name only while open | not exercised | |
| M10 | The four lists have each item, with true `refunded` and `refundable` | not exercised | |
| T1 | An order is paid at most once, and a final status never changes | held | t:gateway-treasury |
| T2 | An issuer pays at most one funding for each bank reference of a firm | not exercised | |
| T3 | A funding is `completed` only once the firm has the money and any review allowed it. One that ended otherwise is never paid | not exercised | |
| T4 | An issuer hears of a redemption only once it has the money, and the firm sees `rejected` only once that is back | not exercised | |
| T5 | An order for a customer outside `treasury_customers` fails with `unknown_customer` | not exercised | |
| T6 | The same decision again is harmless, another gets `already_decided`, and a refused payment returns the order to `awaiting_issuer` | in part | t:gateway-treasury. No refused payment |
| T7 | Each change of status sends `treasury_order.STATUS` | not exercised | |
| T8 | Each ledger that takes a balance below its threshold sends `balance.low` | not exercised | |
| D1 | A remittance is one transfer: sender, desk and payee all move, or nothing does | held | 25,719 cases. g:whole |
| D2 | A declined remittance is `unpaid`. After 10 s of silence it gets `partner_unavailable`, and its key stays free | in part | Keys stayed free, and no money stayed set aside. Not timed |
| D3 | A partner that hangs or floods holds back only itself | not exercised | |
| D4 | A quote is firm, serves one remittance, and the payee gets exactly what it says | held | 904 cases. t:partner-sender |
| D5 | Once a rate's `PUT` is answered, only earlier quotes trade at the old price, and no payee gets under `min_received` | held | t:gateway-price |
| D6 | A quote with no `desk` is the best of all desks, fees included | not exercised | |
| D7 | A look-up asks only firms whose believed prefixes fit, lists every holder, and says `unknown_payee` only if all said no | in part | Look-ups found newcomers. t:gateway-payee-token |
| D8 | A payee token pays the person who was looked up or nobody, and outlasts restarts, restores and new seeds | held | t:gateway-payee-token |
| D9 | A partner learns no more numbers and names in a day than the limits, and one customer uses only half of what is left | not exercised | |
| D10 | A partner learns no customer's id or address, and a desk sees no details | in part | t:partner-payee t:gateway-access. Logs were not searched |
| D11 | A payee's firm declines before money moves for `accepts_remittances: false`, another beneficiary, or a missing detail | in part | t:partner-payee. No required detail |
| D12 | An API token works only where the gateway's own file has it, with the scopes that both file and log give | held | t:gateway-access |
| D13 | A removed token stops at the reload, even in a stall, and then at all twins. No older file brings back a token, rule or partner | held | t:gateway-reload |
| D14 | A reload closes no connection, a bad file changes nothing, and a bad certificate never holds back a revocation | in part | t:gateway-reload. No TLS |
| D15 | Partners refuse a certificate that has expired, or whose admin key was replaced | not exercised | |
| H1 | Every event reaches the webhook at least once | held | 263,160 cases. g:webhooks |
| H2 | An event has one id and the same amounts, from any gateway and after any restore, and a later event has a greater id | in part | 539,843 cases. The order of ids was not judged |
| H3 | Each event comes from a sealed ledger, is signed by Standard Webhooks, and fits `/openapi.json` | in part | 263,171 cases. Not checked against the schema |
| H4 | A failed call is sent again after 1, 2, 4 s and so on, for ever, and holds up no other event or payment | in part | Refused calls came again. Not timed |
| H5 | A batch is from one ledger, in order, never waits to fill, and is halved after 413 or 422 | not exercised | |
| H6 | A replay has the same id and body, and `since_ms` gives all that was taken since | in part | t:gateway-audit. Only by id |
| H7 | Restored books go on from the delivery mark, and do not send all history | not exercised | |
| C1 | Every payment passes blocks, limits and verdicts, at every gateway and copy | held | g:blocks g:limits g:screening |
| C2 | No answer from screening never allows anything, and no partner hears of a payment before it is screened | held | 11,421 cases. g:screening |
| C3 | A held payment is made once, by itself, when allowed, and never when refused. Decisions are final | held | 264 cases. t:gateway-hold |
| C4 | A credit under review is in the balance, and no payment can spend it | not exercised | |
| C5 | A block acts at once at its gateway, and at all others once answered | held | 3,847 cases. Also a block that waited in a stall, through kills of the gateways and of PostgreSQL |
| C6 | No customer or token pays more in a UTC day than its limit, also after a restore | in part | 320 cases. No token's limit, and no midnight |
| C7 | A payment above `approval_above` needs another token's approval | held | t:gateway-approval |
| C8 | A refund that is changed back is within 10% of what the sender paid, and not below the sender's own desk's price if less | not exercised | |
| C9 | Every request but `GET` is in the audit log before it is done, and any change or cut is noticed | held | 9 cases. g:audit t:gateway-audit |
| C10 | An erasure takes out names, numbers and details, also in a restored backup, and leaves money and the audit chain whole | held | 35,712 cases. Dumps, spare copies, logs, replies and webhooks were searched. But see the upgrade |
| C11 | A frozen customer's payments in that asset get `frozen`, and it is still credited | held | 3,362 cases |
| C12 | Both firms keep the same IVMS101 record, and one that breaks the standard gets `bad_request` | not exercised | |
| C13 | A statement is valid camt.053, adds up, and each `AcctSvcrRef` is unique and never changes | in part | t:gateway-records. Not checked against the schema |
| C14 | Reconciliation works under load, and exits with 1 on any difference or alarm | in part | 59 cases. No false difference. None was planted |
| C15 | A view key rebuilds every balance from a node, folder or archive, and signs nothing | held | 5,329 cases |
| C16 | A form sent twice does nothing twice, says truly what came of it, and undoes no colleague's change | not exercised | |
| U1 | The upgrade keeps customers, balances, every key's answer, blocks, limits, reviews, rates and refunds, and empty books get them from the ledger | not exercised | |
| U2 | Names, history, the audit log and undelivered webhooks stay in the database | not exercised | |
| U3 | The upgrade may be killed at any moment, and twins may start at once | not exercised | |
| U4 | A pending payment is confirmed or expires during the upgrade, with its webhook. Frozen money is swept after a thaw | not exercised | |
| U5 | A backup from before the upgrade still works | not exercised | |
| U6 | Books in doubt stop the upgrade, and those that lost something answer unknown old keys with `stale_key` | not exercised | |
| U7 | A back end needs no change, and `/v1` only grows | not exercised | |
| U8 | `gateway move` copies all to PostgreSQL, and the old file takes no more payments | in part | 1 cases. `checkpoints`. The old file was not tried |
| N1 | Twins share one writer: any may die, freeze or start at any time, also while saves overlap | held | `twins`, `chaos`, `overlap`. PostgreSQL ended one deadlock in each run of `overlap`. Bug 2406 costs no answer |
| N2 | Rows that memory has evicted come back right | not exercised | No run came near 524,288 rows in use. Only the engine's simulator evicts |
| N3 | Data of `c65f484a` opens as it is, and nodes and gateways upgrade one at a time under load | held | `upgrade`, with the two steps that the changelog gained. Only one order was tried |
| N4 | An account moves to compact records under load, and every key keeps its answer | held | `upgrade` |
| N5 | A refusal for lack of money takes one record, is true, and is void if the money comes in its ledger | in part | The cases of G7, and hundreds of void shortfalls in a run. Ledgers were not counted |
| N6 | Under protocol 4's guards, a frozen customer never pays | held | The cases of C11. Most freezes came while the gateway heard its nodes 1.2 s late |
| N7 | A header that has early seals is the one that closes | in part | 3,523 cases. Also through kills of all nodes. None was forged, and no power was lost |
| N8 | A checkpoint is written under load, and `rebuild --from` gives the same books | in part | 11 cases. Also across a new seed. No damaged file, and no restart of the network |
| N9 | A firm joins, is paid and is shut out, and no other restarts | in part | 10 cases. No sponsor posed as its firm |
| N10 | Terms hold across twins, kills and a failover | held | 124 cases |
| N11 | The door's refusal is never final, and says when to come again | in part | 31,492 cases. The order of shedding and the time to recover were not judged |
| N12 | A rail-only firm pays the account that its core named, only after a timely yes, and passes on its codes | held | 5,291 cases. Within the firm, an offer's `reference` is not its line's, as the page now says |
| N13 | No ledger pays an account's order after its deadline, and `too_late` is final | held | 821 cases |
| N14 | The statement has every line once, in order, whatever is restored, and none before `through_ms` | in part | 7,181 cases. No `stale_cursor`, and not the example core |
| N15 | A recall's lock holds, returns and refunds never exceed the remittance, and both firms end alike | **broke** | 881 cases. Only `returned_amount` differed, in one case. No `extend`, no credit under review, and not the back office |
| N16 | Each append is in the ledger once, records take half the bytes, and ledgers travel packed | not exercised | Bytes were not counted |
| N17 | A partner learns a whole name only once it has paid | not exercised | |
| N18 | The changelog's mends of files, forms, TLS to PostgreSQL, clocks and wallets' cursors | not exercised | |
