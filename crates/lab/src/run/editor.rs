//! Carries out `trust` faults as firms' admins would, and holds each outcome to what the workload expects.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use trellis_client::Client;
use trellis_client::api::EditState;
use trellis_ledger::trust::{Edit, Refusal, Roster, SignedEdit, TrustMap};
use trellis_ledger::{Charter, Hash};
use trellis_quorum::analysis::Split;
use trellis_quorum::{NodeId, NodeSet};

use super::watch::impatient_client;
use crate::clock::{Clock, Micros, SECOND, micros, seconds};
use crate::faults::TrustRequest;
use crate::plan::Setting;

const POLL_EVERY: Micros = SECOND / 4;
/// How long past the last phase an edit is followed while its outcome is open.
const GRACE: Micros = 60 * SECOND;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EditOutcome {
    pub at_s: f64,
    pub firm: String,
    pub relies_on: String,
    /// The newest ledger of the node that first took the edit on.
    pub sent_after: Option<u64>,
    /// How many ledgers after that it was in force.
    pub in_force_after: Option<u64>,
    /// The last reason given, unless it then took effect.
    pub refusal: Option<Refusal>,
    /// The lab has checked that reason's witness against the definitions.
    pub witness_holds: bool,
}

struct Editor<'a> {
    setting: &'a Setting,
    clock: Clock,
    /// By node.
    clients: Vec<Client>,
    /// Moves on whenever a node fails to answer.
    detours: AtomicUsize,
}

/// The outcome of every edit, and the expectations that they missed.
pub async fn edit(
    setting: &Setting,
    network: Hash,
    clock: Clock,
) -> anyhow::Result<(Vec<EditOutcome>, Vec<String>)> {
    let clients = (0..setting.network.nodes.len()).map(|node| impatient_client(&setting.url(node)));
    let editor = &Editor {
        setting,
        clock,
        clients: clients.collect::<Result<_, _>>()?,
        detours: AtomicUsize::new(0),
    };
    let requests = &setting.schedule.trust_requests;
    let outcomes = join_all(requests.iter().map(|request| {
        join_all(
            request
                .edits(network)
                .map(|(edit, admin)| editor.follow(request, edit.unsigned().signed_by(&admin))),
        )
    }));
    let outcomes = outcomes.await;
    let misses = requests
        .iter()
        .zip(&outcomes)
        .flat_map(|(request, outcomes)| misses(request, outcomes))
        .collect();
    Ok((outcomes.concat(), misses))
}

impl Editor<'_> {
    /// A refused edit is followed to the end of the run, since it might yet take effect.
    async fn follow(&self, request: &TrustRequest, signed: SignedEdit) -> EditOutcome {
        let (firm, relies_on) = (signed.edit.firm.clone(), request.trusts.to_string());
        let mut outcome = EditOutcome {
            at_s: request.at_s,
            firm,
            relies_on,
            ..EditOutcome::default()
        };
        let (network, end) = (&self.setting.network, micros(self.setting.measured_s()));
        let own = network
            .node_named(&format!("{}-1", outcome.firm))
            .unwrap_or(0);
        self.clock.until(micros(request.at_s)).await;
        while self.clock.now() < end + if outcome.refusal.is_some() { 0 } else { GRACE } {
            let node = (own + self.detours.load(Ordering::Relaxed)) % self.clients.len();
            let is_lying = self
                .setting
                .schedule
                .is_lying(node, seconds(self.clock.now()));
            match if is_lying {
                None
            } else {
                look(
                    &self.clients[node],
                    &signed,
                    &network.file.charter,
                    &mut outcome,
                )
                .await
            } {
                Some(true) => break,
                Some(false) => {}
                None => _ = self.detours.fetch_add(1, Ordering::Relaxed),
            }
            self.clock.until(self.clock.now() + POLL_EVERY).await;
        }
        outcome
    }
}

/// Sends the edit unless the node shows it, and tells whether its outcome is final. `None` if the node is no help.
async fn look(
    node: &Client,
    signed: &SignedEdit,
    charter: &Charter,
    outcome: &mut EditOutcome,
) -> Option<bool> {
    let (edit, edits) = (&signed.edit, node.edits().await.ok()?);
    let Some(info) = edits.find(&edit.id()) else {
        let is_replaced = edits.next_serial(&edit.firm) > edit.serial;
        if !is_replaced {
            outcome.sent_after.get_or_insert(edits.as_of);
            node.submit_edit(signed).await.ok()?;
        }
        return Some(is_replaced);
    };
    if let Some(ledger) = info.enacted_in {
        outcome.in_force_after = Some(ledger.saturating_sub(outcome.sent_after?));
        (outcome.refusal, outcome.witness_holds) = (None, false);
    } else if let Some(refusal) = info
        .refusal
        .as_ref()
        .filter(|refusal| outcome.refusal.as_ref() != Some(refusal))
    {
        let map = node.trust_map_after(edits.as_of).await.ok()?;
        (outcome.refusal, outcome.witness_holds) =
            (Some(refusal.clone()), holds(refusal, edit, &map, charter));
    }
    Some(matches!(info.state, EditState::Enacted | EditState::Lapsed))
}

fn holds(refusal: &Refusal, edit: &Edit, map: &TrustMap, charter: &Charter) -> bool {
    let Ok(roster) = edit.applied_to(map).map(Roster::new) else {
        return matches!(refusal, Refusal::Unusable { .. });
    };
    let fbas = roster.fbas();
    let named = |names: &[String]| -> NodeSet {
        let is_named = |node: &NodeId| {
            names.contains(&roster.node(*node).name) || names.contains(&roster.firm(*node).name)
        };
        fbas.nodes().iter().filter(is_named).collect()
    };
    match refusal {
        Refusal::Unusable { .. } | Refusal::Outdated { .. } => false,
        Refusal::Split {
            liars,
            sides,
            watcher,
        } => {
            let [left, right] = sides
                .each_ref()
                .map(|side| named(side) & roster.validators());
            let split = Split {
                liars: named(liars),
                sides: [left, right | named(watcher.as_slice())],
            };
            liars.len() <= charter.double_voters() as usize && split.holds_in(fbas)
        }
        Refusal::Capture { firms } => {
            firms.len() <= charter.safety_margin.max(1) as usize
                && roster.holds_a_quorum(&named(firms))
        }
        Refusal::Rollback { firm, liars } => {
            let slice = named(liars) | named(std::slice::from_ref(firm));
            liars.len() < charter.double_voters() as usize
                && roster
                    .quorum_set_of(firm)
                    .is_some_and(|set| set.is_satisfied_by(&slice))
        }
        Refusal::Stranded { firm, down, absent } => {
            let quorum = fbas.greatest_quorum(
                &(fbas.nodes() - named(down) - named(absent)),
                &NodeSet::EMPTY,
            );
            down.len() <= charter.liveness_margin as usize
                && roster
                    .quorum_set_of(firm)
                    .is_some_and(|set| !set.is_satisfied_by(&quorum))
        }
    }
}

fn misses(
    TrustRequest { at_s, expected, .. }: &TrustRequest,
    outcomes: &[EditOutcome],
) -> Vec<String> {
    let miss = |outcome: &EditOutcome| {
        let what = match (outcome.in_force_after, &outcome.refusal) {
            (Some(ledgers), _) if expected.within_ledgers.is_some_and(|most| ledgers > most) => {
                format!("took {ledgers} ledgers")
            }
            (None, Some(refusal)) if !outcome.witness_holds => {
                format!("was refused with a false witness: {refusal}")
            }
            (None, Some(refusal)) if expected.must_apply => format!("was refused: {refusal}"),
            (None, None) if expected.must_apply || expected.applied.is_some() => {
                "was neither applied nor refused".into()
            }
            _ => return None,
        };
        Some(format!("the edit of {} at {at_s} s {what}", outcome.firm))
    };
    let applied = outcomes
        .iter()
        .filter(|outcome| outcome.in_force_after.is_some())
        .count();
    let miscount = expected.applied.filter(|wanted| *wanted != applied);
    let miscount = miscount.map(|wanted| {
        format!("{applied} of the edits at {at_s} s took effect, instead of {wanted}")
    });
    outcomes.iter().filter_map(miss).chain(miscount).collect()
}
