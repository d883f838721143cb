//! The limits and timers of recovery.

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, OUTPUT_BYTES};

use crate::basics::backoff::Backoff;
use crate::chain::LAST_WINDOWS;
use crate::context::OVERDUE_MS;

// The start-up handshake.

/// How often those who have not responded are asked again.
pub(super) const ASK_AGAIN_MS: u64 = 1_000;
/// Before counting peers that are starting themselves, or ourselves, we give links this long to come up...
pub(super) const LINKS_UP_MS: u64 = 1_500;
/// ...and linked peers this long to respond, since a liar never might.
pub(super) const MAX_HANDSHAKE_WAIT_MS: u64 = 6_000;
/// If no quorum has responded after this long, the request is passed on over any number of links.
pub(super) const FAR_ASK_MS: u64 = 3_000;
/// An override of amnesia spends a liar of the safety margin, so catching up gets this long before we suggest one.
pub(super) const OVERRIDE_ADVICE_MS: u64 = 5 * OVERDUE_MS;
/// While peers whose seals would prove the next ledger say that they have closed it, its header must have gone unproved for
/// that long, and for this much more.
pub(super) const PROOF_GRACE_MS: u64 = 30_000;

// Getting headers.

/// Nearer than this, peers still have the bodies in memory, and the open slot finishes by their seals.
pub(super) const FAR_WINDOWS: u64 = LAST_WINDOWS;
/// How long the open slot gets to finish by seals, before we ask for headers.
pub(super) const SLOT_PATIENCE_MS: u64 = 1_500;
/// How long a peer gets to send headers, and then how long seals get to prove them.
pub(super) const HEADERS_TIMEOUT_MS: u64 = 2_000;
/// How far a run may grow on its way to a commit that peers still have. That is five days at ten ledgers a second, and 1 GiB.
pub(super) const MAX_RUN_HEADERS: usize = 1 << 22;
/// How many signed edits a stalled node is sent, and follows, at a time.
pub(super) const MAX_LATER_EDITS: usize = 64;

// Downloading ledgers.

/// A header does not give its body's size, so that is guessed from how many payments it confirmed.
pub(super) const BYTES_PER_PAYMENT: u64 = 220;
/// A request names no further ledger once it is likely to bring this much.
pub(super) const REQUEST_BYTES: u64 = 1 << 20;
/// How far past the tip bodies are asked for or held, with one request at each peer. At full size that is 60 ledgers a
/// second from another continent, half of what two cores replay. So the window doubles while answers come promptly.
pub(super) const WINDOW_BYTES: u64 = 96 << 20;
/// The same window, in requests.
pub(super) const WINDOW_REQUESTS: usize = 24;
/// A slower answer may have queued on our own link, where more requests would only run out of time.
pub(super) const PROMPT_MS: u64 = 500;
/// The window is doubled while prompt answers outnumber slow ones by this many. The lead counts up to twice that.
pub(super) const PROMPT_LEAD: usize = 4;
/// Ledgers apply in order, so one peer that answers just within its time would hold up all. A request times out after
/// this long already...
pub(super) const OVERTAKEN_TIMEOUT_MS: u64 = 750;
/// ...if this many that were sent after it have been answered.
pub(super) const OVERTAKERS: usize = WINDOW_REQUESTS / 2;

// Replaying them.

/// A turn replays no more than this, so that the node goes on hearing its peers.
pub(super) const REPLAY_BYTES_PER_TURN: usize = 16 << 20;
/// How much other cores may prepare ahead: enough for the next turn, and until the one after can offer more.
pub(super) const PREPARED_BYTES: usize = 3 * REPLAY_BYTES_PER_TURN;
/// How long a replay may stand still while all who could send its bodies may be lying...
pub(super) const STARVED_MS: u64 = 3_000;
/// ...and how long we then try agreeing on each slot instead.
pub(super) const FALLBACK_MS: u64 = 60_000;

// Snapshots.

/// How often a peer that is far ahead is asked which snapshots it holds, and how long one gets to send changes of the map.
pub(super) const SNAPSHOT_ASK_MS: u64 = 2_000;
/// A snapshot or a replay that has got nowhere for this long makes way for the other.
pub(super) const SNAPSHOT_STALL_MS: u64 = 10_000;
/// For this long after a start from a snapshot, only a replay that is stuck leads to another. Otherwise a node that takes
/// longer to fetch one than the others take to make the next would never serve.
pub(super) const BETWEEN_SNAPSHOTS_MS: u64 = 600_000;

// Choosing peers.

/// A peer gets this long to answer...
pub(super) const REQUEST_TIMEOUT_MS: u64 = 1_500;
/// ...and a second more for every so many bytes.
pub(super) const BYTES_PER_SECOND: u64 = 4 << 20;
/// Each recent timeout adds a quarter to that, up to this many quarters.
pub(super) const MAX_COUNTED_TIMEOUTS: u64 = 16;
/// How long a peer that sent something wrong is passed over.
pub(super) const PASS_OVER_MS: u64 = 30_000;
/// How long a peer that timed out is passed over. An honest one is slow now and then, since it serves history below its
/// live work, so the first time costs it little.
pub(super) const SLOW_SOURCE_MS: Backoff = Backoff {
    first: 1_000,
    factor: 4,
    most: PASS_OVER_MS,
};
/// How long a peer that said it was busy is left alone.
pub(super) const REST_MS: u64 = 500;
/// For this long after an answer a peer's connection counts as warm, with its congestion window open.
pub(super) const WARM_MS: u64 = 5_000;
/// All who are this quick share the work, so that it does not fall on our two or three nearest neighbours.
pub(super) const QUICK_ENOUGH_MS: u64 = 300;
/// While fewer than this are warm, a peer that is slow although it is warm makes way for an untried one. So few
/// requests are out then that none would be overtaken, and one peer could keep them all for itself.
pub(super) const ENOUGH_WARM: usize = 12;

// A thin link of our own.

/// Our link counts as busy with history for this long after the last bytes of a slow reply.
pub(super) const BUSY_MS: u64 = 2_000;
/// On a busy link, each request that was given up in vain makes the others wait this many times as long...
pub(super) const PATIENCE_FACTOR: u64 = 4;
/// ...up to this many times over, which is 25 minutes: a window of 96 MiB at 400 kbit/s takes about as long.
pub(super) const MAX_PATIENCE: u32 = 5;
/// ...or to 24 s, while all who were given up on may be liars.
pub(super) const PATIENCE_WITH_LIARS: u32 = 2;
/// The link then counts as thin, until no reply has been slow for this long.
pub(super) const THIN_MS: u64 = 10_000;
/// On a thin link a request names no more ledgers than this, so that each reply comes soon...
pub(super) const THIN_LEDGERS: u32 = 16;
/// ...and one peer may have this many open, so that the link does not stand idle between them.
pub(super) const THIN_REQUESTS_OF_ONE: usize = 14;
/// Its rate counts as known once slow replies have been arriving for this long.
pub(super) const MEASURED_MS: u64 = 1_000;
/// If that is low, no more bodies are asked for at once than it brings in this time...
pub(super) const AWAITED_MS: u64 = 800;
/// ...where each is reckoned at this much beside its payments...
pub(super) const EMPTY_BODY_BYTES: u64 = 400;
/// ...but this many requests may always be open.
pub(super) const LEAST_REQUESTS: usize = 3;

// Trailing the network.

/// What each validator near us sends for each slot: its statements and its seal, with their packets' headers.
pub(super) const VOTE_BYTES: u64 = 1_000;
/// A node on a thin link trails, if it has to catch up again within this time of getting level.
pub(super) const RELAPSE_MS: u64 = 30_000;
/// So it does if live messages have come to wait this long on its link...
pub(super) const BACKLOG_MS: u64 = 5_000;
/// ...or this long, while the wait still grows and it has processor time to spare...
pub(super) const GROWING_BACKLOG_MS: u64 = 2_500;
/// ...and it then declines them for this long at least, while that backlog drains.
pub(super) const SWAMPED_MS: u64 = 10_000;
/// In the second case it also ends each link on which they wait this long...
pub(super) const QUEUED_MS: u64 = 500;
/// ...but no more often than this.
pub(super) const RELINK_GAP_MS: u64 = 30_000;
/// It does not begin to trail while ledgers have lately come this far apart, or further.
pub(super) const CRAWLING_MS: u64 = 1_000;
/// It tries live messages again after this long at the latest.
pub(super) const MAX_TRAILING_MS: u64 = 600_000;
/// Meanwhile it measures its link this often...
pub(super) const PROBE_EVERY_MS: u64 = 5_000;
/// ...by asking for this many headers more than it needs...
pub(super) const PROBE_HEADERS: u64 = 16;
/// ...and stops once they come at this rate, which is 1.2 Mbit/s, or at what the votes need if that is more...
pub(super) const WIDE_BYTES_PER_MS: u64 = 150;
/// ...this many times in a row, since one peer's round trip may be measured wrong.
pub(super) const QUICK_PROBES: u32 = 3;
/// A probe for this rate, which is 3.6 Mbit/s, still fits in TCP's first window. A higher one is asked of a link only once
/// that has proved too low.
pub(super) const SURELY_SHOWN_BYTES_PER_MS: u64 = 3 * WIDE_BYTES_PER_MS;

// Repairing the store.

/// How often the store is asked what it lacks. Damage is found by whoever happens to read it.
pub(super) const SCAN_INTERVAL_MS: u64 = 1_000;
/// How many missing pieces it is asked to list.
pub(super) const MAX_WANTED_PIECES: usize = 8_192;
/// The chunks asked for at once: enough to fill a long, fast link, and no more than some tens of megabytes.
pub(super) const MAX_ASKED: usize = 48;
/// The chunks asked of one peer at once.
pub(super) const MAX_ASKED_OF_ONE: usize = 4;
/// A ledger may be as large as the charter allows, so it counts as this many chunks.
pub(super) const LEDGER_WEIGHT: usize = 12;
/// The size of a chunk of the genesis outputs.
pub(super) const CHUNK_BYTES: u64 = GENESIS_CHUNK_OUTPUTS * OUTPUT_BYTES as u64;

// Proving the headers of ledgers that were left out.

/// One run of headers is asked for this often at most, which is 20,000 ledgers or 5 MB a second.
pub(super) const LEFT_OUT_GAP_MS: u64 = 100;
/// A peer gets this long to send a whole run.
pub(super) const LEFT_OUT_RUN_MS: u64 = 5_000;
/// We go on for this long after a peer has asked for the seal.
pub(super) const LEFT_OUT_WANTED_MS: u64 = 600_000;
/// How many such headers are kept once they are proved.
pub(super) const PROVED_LEFT_OUT: usize = 1_024;

// Peers are asked at least twice before we stop waiting for them.
const _: () = assert!(ASK_AGAIN_MS < LINKS_UP_MS && LINKS_UP_MS < MAX_HANDSHAKE_WAIT_MS);
const _: () = assert!(QUICK_ENOUGH_MS <= PROMPT_MS && PROMPT_MS < OVERTAKEN_TIMEOUT_MS);
const _: () = assert!(OVERTAKEN_TIMEOUT_MS < REQUEST_TIMEOUT_MS);
// With enough warm peers, a slow one can be overtaken.
const _: () = assert!(OVERTAKERS <= ENOUGH_WARM);
const _: () = assert!(LEDGER_WEIGHT <= MAX_ASKED && PREPARED_BYTES as u64 <= WINDOW_BYTES);
