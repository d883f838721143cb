# A signature names the inputs that it is for

**The problem.** A signature let a payment spend any of the signer's outputs that it listed, and inputs are bare numbers. So whoever
signed together with a stranger had to be sure that none of the stranger's inputs was its own. The gateway asked its books, and the SDK asked
a node. Both can be wrong. With books that lacked one output, a rival bought 10,000,000 KES for one cent.

**The options.**

| | One signer | Several | Verdict |
| --- | --- | --- | --- |
| Each wallet proves who owns the other inputs, as in SLIP-19 | no change | a proof for each input | Every wallet must get it right, and a proof must be fetched |
| Each input names its owner | 32 more bytes an input | the same | The common payment pays for the rare one |
| Each input has a mask of signers | no change | 2 bytes an input | The largest payment grows to 16,740 bytes, past its bound of 16,384 |
| Each signer has a span of inputs | no change | 2 bytes a signer | **Chosen** |

Parties join their inputs end to end, so a span says all that they need. The keys of a joint address share one. A sole signer's span
is implied, so the common payment has the same bytes and the same id as before.

**A trap.** The spans are in the body, and all signers sign the same id. So a thief can list the victim a second time with a wider span, and copy
the signature there. The rule is therefore that a key signs for an input only if *all* its spans cover it. We could instead have had each signer sign the id
together with its own span. But then one id would have had valid and invalid forms, and no rejection of it could be final.

**What it removed.** A sending gateway no longer looks up the desk's inputs, nor waits for its books to reach them. A desk that lies
about them gets a payment that no ledger takes, which is no more than it gets by never signing.
