# Bug 2406: a gateway that has skipped ledgers takes its twin for a rival (open)

**Found by** an independent run of 2,000 new seeds of the engine's simulator.

**How it shows.** At `5679c393`, `SEEDS=2701111637..2701111638 cargo test --release -p trellis-engine --test sim every_promise_holds` fails with "a twin is taken for a rival".
That seed passes at `e0852ec0`, but only because its run has moved: `flights.rs` and `engine.rs` are the same.

**The cause.** A gateway learns which appends another append names only from that one's row in the database. Its twin deletes the row once the append's ledger is saved.
That is safe for a gateway that posts each ledger, since it makes an exchange first. One that starts again from its twin's save makes up for that with one exchange (`owes_landing`), but the row may be gone by then.
`Flights::winner_over` counts an unknown append as naming none, and `land` as a rival's.

| At | A trace of that seed |
| --- | --- |
| 20.37 s | Gateway A commits and sends append X |
| 20.55 s | A begins an exchange, which the database holds up for 0.8 s |
| 20.66 s | Its twin B commits append Y, which names X |
| 21.21 s | B posts ledger 167, which accepts Y, and deletes Y's row |
| 21.24 s | A starts again from the saved ledger 167 |
| 21.36 s | A's exchange comes back without Y. A takes Y to keep X out, gives X up, and reports `Beaten` |
| 21.40 s | B posts ledger 168, which accepts X after all |

**What it costs.** X's request is decided again, and `appends_given_up_total` rises by one. With that one oracle off, the run goes to its end and all others hold: no answer is wrong, and no key pays twice.
A gateway warns and fails `/ready` only after five such losses with no append accepted between them, and this run has one.

**No fix was made,** and none of these was built.

| Option | |
| --- | --- |
| Report no `Beaten` in the landing after such a start | A few lines. It ends the false report, but X is still given up |
| Give nothing up for an unknown append in that landing | The next landing would meet the same append, so the engine must remember which ones it has skipped |
| Keep ended rows for longer | They may name phone numbers, and an exchange can be later than any bound |

**It has no test** but that seed at that commit.

At `e0852ec0`, the seeds 2701120138 and 2701120919 give the same message.
