//! Finding out which nodes an edit may count on.
//!
//! A node whose disk has hung keeps its links and answers pings, and takes minutes to fall behind an idle network. But no
//! seal leaves it. So before edits are checked, each peer that has not lately closed a ledger is asked for its seal on our tip.

use trellis_quorum::NodeSet;

use super::limits::{ATTENDANCE_STANDS_MS, CALL_AGAIN_MS, CALL_MS, LATELY_MS, SILENT_MS};
use crate::Message;
use crate::context::{Context, View};

#[derive(Clone, Copy)]
struct Call {
    began_ms: u64,
    /// Our tip at the time.
    ledger: u64,
    next_request_ms: u64,
}

#[derive(Default)]
pub(super) struct Attendance(Option<Call>);

impl Attendance {
    /// `None` while some peer still has time to answer. Watchers count too, so that a firm can warm a node up before it
    /// makes it a validator.
    pub fn present(&mut self, cx: &mut Context) -> Option<NodeSet> {
        let now_ms = cx.now.steady_ms;
        (self.0).take_if(|call| now_ms >= call.began_ms + ATTENDANCE_STANDS_MS);
        let call = self.0.get_or_insert(Call {
            began_ms: now_ms,
            ledger: cx.tip(),
            next_request_ms: now_ms,
        });
        let lately_ms = call.began_ms.saturating_sub(LATELY_MS);
        let closing =
            cx.peers.at_least(call.ledger) | cx.peers.coming_up_to(call.ledger, lately_ms);
        let near = near(cx);
        let owing = near - closing;
        if !owing.is_empty() && cx.is_due(call.next_request_ms) {
            call.next_request_ms = now_ms + CALL_AGAIN_MS;
            cx.send_to(owing, Message::WantSeal(call.ledger));
            cx.wake_at(call.next_request_ms);
        }
        let is_over = owing.is_empty() || cx.is_due(call.began_ms + CALL_MS);
        is_over.then(|| (near & closing) | cx.membership.only_me())
    }
}

/// The peers that are within two windows of our tip, and have not fallen silent.
fn near(view: &View) -> NodeSet {
    let peers = view.peers;
    peers.at_least((view.tip() + 1).saturating_sub(view.windows(2)))
        & peers.heard_since(view.now.steady_ms.saturating_sub(SILENT_MS))
}
