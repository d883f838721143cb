# Bug 196: while it wrote its base, a sponsored firm believed any quorum

**How it showed.** By reading. A gateway believes a ledger once the quorum set of its sponsor, or of `relies_on`, has sealed it. But the reader that serves a first start and an upgrade
still went by `firm`. A name that the trust map lacks has no quorum set, so any quorum of the network convinced that reader. The books' own follower was right.

**The mend** is to give both readers the same member.

**It has no test.** The two rules differ only if a quorum seals a ledger that the sponsor's does not, and the gateway's tests have no such network.
