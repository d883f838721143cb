//! Passing another node's handshake on, over any number of links.
//!
//! A request names the nodes that it has yet to reach, and goes past the first relay only if it names the requester too.
//! Each relay strikes itself and its neighbours off, and hands the rest
//! to those neighbours that were on the list. So the list shrinks at every step, and where all links work it goes no further
//! than the first relay. Responses return the way that the request came.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};

use super::limits::{ASK_AGAIN_MS, MAX_HANDSHAKE_WAIT_MS};
use crate::context::{Class, Context, Cost};
use crate::{Message, RecoveryResponse};

struct Errand {
    nonce: Hash,
    at_ms: u64,
    passed_to: NodeSet,
    /// Who has brought whose response. Each goes back once, so none can circle, and a false one keeps no true one out.
    returned: BTreeSet<(NodeId, NodeId)>,
}

/// By the requester, and the peer that handed us its request.
#[derive(Default)]
pub(super) struct Relaying(BTreeMap<(PublicKey, PublicKey), Errand>);

impl Relaying {
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        requester: PublicKey,
        nonce: Hash,
        unreached: &[PublicKey],
    ) {
        let (roster, now_ms) = (cx.roster(), cx.now.steady_ms);
        let named = unreached.iter().take(MAX_NODES);
        let named = NodeSet::from_iter(named.filter_map(|key| roster.id(key)));
        let asking_far = named & roster.id(&requester).into_iter().collect();
        let passed_to = (named & cx.peers.linked()) - asking_far;
        if passed_to.is_empty() || requester != from && asking_far.is_empty() {
            return;
        }
        (self.0).retain(|_, it| now_ms < it.at_ms + MAX_HANDSHAKE_WAIT_MS);
        let is_repeated = (self.0.get(&(requester, from)))
            .is_some_and(|it| it.nonce == nonce && now_ms < it.at_ms + ASK_AGAIN_MS / 2);
        if is_repeated || !cx.charge(&from, Cost::of_passing_on(passed_to.len()), Class::Errands) {
            return;
        }
        let rest = (named - cx.neighbours() - cx.membership.only_me()) | asking_far;
        let relays = match asking_far.is_empty() || rest == asking_far {
            true => NodeSet::EMPTY,
            false => passed_to & cx.neighbours(),
        };
        for (to, onward) in [(relays, rest), (passed_to - relays, NodeSet::EMPTY)] {
            let unreached = onward.iter().map(|node| roster.key(node)).collect();
            cx.send_to(
                to,
                Message::RecoveryRequest {
                    requester,
                    nonce,
                    unreached,
                },
            );
        }
        let errand = Errand {
            nonce,
            at_ms: now_ms,
            passed_to,
            returned: BTreeSet::new(),
        };
        self.0.insert((requester, from), errand);
    }

    pub fn on_response(&mut self, cx: &mut Context, from: &PublicKey, response: &RecoveryResponse) {
        let Some(way) = cx
            .roster()
            .id(from)
            .zip(cx.roster().id(&response.responder))
        else {
            return;
        };
        for ((requester, asker), errand) in &mut self.0 {
            if (*requester, errand.nonce) == (response.requester, response.nonce)
                && errand.passed_to.contains(way.0)
                && !errand.returned.contains(&way)
                && (way.0 == way.1 || cx.charge(from, Cost::of_passing_on(1), Class::Errands))
            {
                errand.returned.insert(way);
                cx.send(
                    *asker,
                    Message::RecoveryResponse(Box::new(response.clone())),
                );
            }
        }
    }
}
