# Bug 614: one unanswered payment locked a wallet

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** The wallet's nodes have forgotten any history. One `pay` times out, and is not asked again soon. The node says `unknown` for ever.
Every later payment hangs, also after `resume`.

**The cause.** A recorded payment kept its inputs until a node gave a final answer, and this one never got any.

**The fix.** If a node refuses a payment or calls it `unknown`, the wallet asks that node for its time and then for the inputs. One that is unspent
after the expiry means `expired`. If all are spent, that key gets an error which says that no node remembers, and other keys go on after a `resume`.

**The test.** `tests/wallets/a_reservation_ends_with_its_payment.test.js`, which fails on release 0.2.0.

**What is left.** A new journal needs one `resume` if its key may be older than all that its nodes remember. Take a key that never paid, and one that paid away all it had in the forgotten time, lost its journal, and was funded again.
Both have an empty journal, and the nodes say the same of both. The second must not pay its old orders again, so the first cannot pay unasked. `forgotten_history_stops_no_wallet.test.js` has the second, and a test of the first that is expected to fail.

No change to the wallet alone can mend that. A change to nodes could: they could keep a filter of the keys that have ever spent, or search their archive. Neither has been tried.
