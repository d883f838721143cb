# Nodes' keys and gateways' seeds behind a token

**The problem.** A regulated firm may not keep keys in the clear on disk. But a validator signs several times in each slot, and a gateway derives
a key for each payment, so neither can wait for a token.

| Design | A thief with the disk | A thief on the running machine | Cost |
| --- | --- | --- | --- |
| The token signs everything | Gets nothing | Signs while he is there | A slow token slows every slot. Tokens do not commonly derive SLIP-10 keys |
| The token certifies a short-lived signing key | Gets nothing | Signs until the certificate ends | Every statement, batch, seal and receipt needs a chain and a clock, in three implementations. It cannot serve a seed |
| **The token unwraps the key at the start** | Gets nothing | Keeps the key | One call, and no change to the protocol |

The third was chosen. The trust map already gives the second's benefit to a firm that wants it: the admin key, which does stay on a token, can
replace a node's key at any time. Wrapping uses AES-GCM on the token, and lives in the one function that reads a key file, so every command that takes a
key file takes a wrapped one.
