//! The limits and timers that all components share.

/// The longest that a replica with nothing to wait for sleeps.
pub(super) const IDLE_MS: u64 = 1_000;

/// A slot is overdue this long after its proposal was due. Summaries go out at least as often.
pub(crate) const OVERDUE_MS: u64 = 2_000;
/// How often a node that takes turns pings every peer.
pub(crate) const PING_ALL_MS: u64 = 5_000;
/// A linked peer that has said nothing for this long is taken to be cut off from us.
pub(super) const UNHEARD_MS: u64 = 2 * OVERDUE_MS;

/// Each peer's rate limit, in tokens. One token is about one signature check.
pub(super) const TOKENS_PER_SECOND: u64 = 500;
/// All the nodes of a firm together get no more than three would: this much in equal parts...
pub(super) const FIRM_DIVIDED_TOKENS_PER_SECOND: u64 = 2 * TOKENS_PER_SECOND;
/// ...and this much for whichever of them needs it.
pub(super) const FIRM_COMMON_TOKENS_PER_SECOND: u64 = TOKENS_PER_SECOND;
/// A node of our own firm may hand us all of that firm's payments. This pays for 16,000 plain ones a second.
pub(super) const COLLEAGUE_TOKENS_PER_SECOND: u64 = 8_000;
/// After a peer has sent us this many bad signatures of one signer...
pub(super) const MAX_FORGERIES: u32 = 3;
/// ...nothing more of that signer is checked from it for this long. They are forgotten after as long.
pub(super) const FORGER_MS: u64 = 10_000;
/// A node is short of processor time while its turns begin this late on average.
pub(crate) const BUSY_LATENESS_US: u64 = 1_000;
/// It then checks this many of one signer's relayed signatures in a slot, where an honest one makes three statements...
pub(super) const CHECKS_PER_SIGNER_AND_SLOT: u64 = 5;
/// ...or this many in a second, if that is more...
pub(super) const LEAST_CHECKS_PER_SIGNER: u64 = 10;
/// ...of which all else leaves this many saved up for statements in the open slots, which cannot do without them.
pub(super) const CHECKS_KEPT_FOR_STATEMENTS: u64 = 20;
/// And a check that only a start has a use for costs this many more tokens.
pub(super) const BUSY_SURCHARGE: u64 = 15;
/// What a peer may have us spend on things that no slot of ours waits for, while we are busy or it floods. A firm's nodes
/// together get no more than three would.
pub(super) const SPARE_TOKENS_PER_SECOND: u64 = 25;
/// A peer's bucket holds this much time's worth of tokens.
pub(super) const TOKEN_BURST_MS: u64 = 4_000;
/// Work that third parties cause must leave a peer this many tokens for its own messages.
pub(super) const RESERVED_TOKENS: u64 = 500;
/// Sending this many bytes at a peer's request costs it a token.
pub(super) const BYTES_PER_TOKEN: u64 = 32 << 10;
/// So does putting this many into our lane for another firm, which is a little more than two plain payments.
pub(super) const PACKED_BYTES_PER_TOKEN: u64 = 512;
/// However few the copies, one peer can have no more batches than this forwarded in a second.
pub(crate) const MAX_RELAYED_PER_SECOND: u64 = 50;

/// A firm may get ahead of its share of our disk by this much time's worth.
pub(super) const SHARE_CREDIT_MS: u64 = 2_000;
/// A firm whose own lanes have failed hands all its payments to a few validators, so for that it has far more credit.
pub(super) const HANDOFF_CREDIT_MS: u64 = 600_000;
/// How much of its share our own firm uses.
pub(super) const OWN_RATE_PERCENT: u64 = 95;

/// How long a partner goes on answering a summary.
pub(super) const SUMMARY_STANDS_MS: u64 = 3_000;
/// Unless the asker is late, the word to an author that we carry waits this long for a packet to share.
pub(super) const CARRYING_NOTICE_MS: u64 = 100;

// A full bucket must have room for third parties' work above the reserve.
const _: () = assert!(2 * RESERVED_TOKENS < TOKENS_PER_SECOND * TOKEN_BURST_MS / 1_000);
// A partner that is kept gets the next summary before the last has lapsed.
const _: () = assert!(OVERDUE_MS < SUMMARY_STANDS_MS);
