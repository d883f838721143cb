//! The dispatcher's timers. `journal/one-copy-of-an-append.md` has the measurements.

/// By this long after an append left, its lookout must have seen it in a batch. A lane cuts one for each proposal.
pub const BATCHED_MS: u64 = 200;
/// By this long, a proposal must have listed it. A large batch first needs nearly all voters' acknowledgements, from across oceans.
pub const LISTED_MS: u64 = 700;
/// From then on the lookout is asked this often, since a slot may end without what was listed in it.
pub const RECHECK_MS: u64 = 200;
/// Both limits hold while some node gets appends accepted within this long. They grow by twice what it takes beyond that...
pub const USUAL_WAIT_MS: u64 = 1_000;
/// ...up to this.
pub const MOST_SLACK_MS: u64 = 16_000;
/// A lying lookout could use up any ration of copies, so there is none until the slack is this long.
pub const RATIONED_SLACK_MS: u64 = 2_000;
/// From then on it takes this many appends to pay for a second copy...
pub const APPENDS_PER_COPY: u64 = 16;
/// ...and this many copies can be saved up.
pub const SAVED_COPIES: u64 = 16;
/// How long an append's wait says something about the next one's.
pub const SAMPLE_LIFE_MS: u64 = 30_000;
/// Timers are this far apart at least, so that one request asks after several appends.
pub const POLL_TOGETHER_MS: u64 = 10;

/// An append is sent again after twice the last one's wait, but no sooner than this...
pub const LEAST_RESEND_MS: u64 = 1_500;
/// ...and no later than this.
pub const LONGEST_RESEND_MS: u64 = 20_000;
/// That time doubles with each round, up to this.
pub const MOST_BACKOFF_MS: u64 = 8_000;

/// A packer that was late is the last choice for this long...
pub const FIRST_PENALTY_MS: u64 = 2_000;
/// ...and four times as long at each relapse, up to this.
pub const LONGEST_PENALTY_MS: u64 = 600_000;
/// It is no relapse once the node has been back for this long.
pub const FORGIVEN_MS: u64 = 30_000;
/// A lookout that could not say is the last to be asked for this long.
pub const BLIND_MS: u64 = 30_000;

/// After a refusal a node is offered nothing for this long, doubling...
pub const FIRST_PAUSE_MS: u64 = 100;
/// ...up to this.
pub const LONGEST_PAUSE_MS: u64 = 800;
/// Nor is it offered the same append for this long, so that one which no node can take holds up no others.
pub const SAME_OFFER_MS: u64 = 900;
