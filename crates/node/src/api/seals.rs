//! Seals that prove a ledger to a reader: verified here, and gathered from peers where the node holds too few.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_client::api::ErrorCode;
use trellis_ledger::trust::{Follower, MapChange, Roster};
use trellis_ledger::{Header, Seal};
use trellis_quorum::{NodeId, NodeSet};

use super::context::{Api, Context};
use super::failure::Failure;
use crate::command::AsOf;
use crate::recent_seals::RecentSeals;

/// How long a request waits for seals that the node has to ask its peers for.
const SEALS_WAIT: Duration = Duration::from_secs(5);
/// After this long it looks and asks again, even if no seals have come that would be enough.
const SEALS_GAP: Duration = Duration::from_millis(200);

/// The name of this node's firm. A node that is not in the map has none, and is convinced by any quorum.
pub(super) fn own_firm(api: &Api, current: &Roster) -> String {
    let own = current.id(&api.key);
    own.map(|own| current.firm(own).name.clone())
        .unwrap_or_default()
}

/// The valid seals on `header` by validators of `roster`, once they convince a reader who relies on `firm`.
pub(super) async fn enough_seals(
    api: &Context,
    header: &Header,
    roster: &Arc<Roster>,
    firm: &str,
) -> Result<AsOf<Vec<Seal>>, Failure> {
    let is_enough = |sealers| std::future::ready(Ok(roster.convinces(firm, &sealers)));
    gather(api, header, roster, firm, is_enough).await
}

/// The same, once an honest validator must be among their signers. That needs no seal that a liar could withhold.
pub(super) async fn an_honest_seal(
    api: &Context,
    header: &Header,
    roster: &Arc<Roster>,
) -> Result<AsOf<Vec<Seal>>, Failure> {
    let is_enough = |sealers| {
        let is_enough = roster.holds_a_quorum(&sealers) || roster.cannot_all_be_lying(&sealers);
        std::future::ready(Ok(is_enough))
    };
    gather(api, header, roster, "", is_enough).await
}

/// Gives `change` the valid seals, and any commits, that prove it to `reader`, who holds the map before it. If they do not
/// come in time, those of any quorum will do: the caller may rely on another firm, and judges for itself.
pub(super) async fn prove_change(
    api: &Context,
    reader: Follower,
    current: &Roster,
    change: &mut MapChange,
) -> Result<(), Failure> {
    let roster = reader.restarts.widen(&reader.roster);
    let wants_set = can_still_be_satisfied(&reader.firm, &roster, current);
    let outcome = prove_to(api, &reader, &roster, wants_set, change).await;
    let anyone = Follower {
        firm: String::new(),
        ..reader
    };
    match outcome {
        Ok(()) => Ok(()),
        Err(_) => prove_to(api, &anyone, &roster, false, change).await,
    }
}

/// Whether `firm` still has the quorum set that it had in `old`, and keys that are still in use satisfy it. Seals that do so
/// are then worth asking for, since they also convince a reader of version 0.1.0.
fn can_still_be_satisfied(firm: &str, old: &Roster, current: &Roster) -> bool {
    let is_in_use = |node: &NodeId| current.validator(&old.key(*node)).is_some();
    let in_use: NodeSet = old.validators().iter().filter(is_in_use).collect();
    let sets = old.map().firm(firm).zip(current.map().firm(firm));
    sets.is_some_and(|(then, now)| {
        let (then, now) = (&then.trusts, &now.trusts);
        (then.need, then.members.len()) == (now.need, now.members.len())
            && then.members.iter().all(|it| now.members.contains(it))
    }) && old.convinces(firm, &in_use)
}

/// With `wants_set`, the seals of the reader's own firm do not stand in for its quorum set.
async fn prove_to(
    api: &Context,
    reader: &Follower,
    roster: &Arc<Roster>,
    wants_set: bool,
    change: &mut MapChange,
) -> Result<(), Failure> {
    let (header, needed) = (change.header.clone(), &Mutex::new(Vec::new()));
    let is_enough = move |sealers| {
        let is_sealed = match wants_set {
            true => roster.convinces(&reader.firm, &sealers),
            false => reader.would_be_convinced_by(&sealers),
        };
        let (reader, header) = (reader.clone(), header.clone());
        let find_commits = move |api: &Api| {
            if is_sealed {
                return Ok(Some(Vec::new()));
            }
            let commits = api.history().commits(header.sequence).unwrap_or_default();
            Ok(reader
                .is_backed(&header, sealers, &commits)
                .then_some(commits))
        };
        async move {
            let found = api.work(find_commits).await?;
            Ok(found.map(|commits| *needed.lock() = commits).is_some())
        }
    };
    change.seals = gather(api, &change.header, roster, &reader.firm, is_enough)
        .await?
        .value;
    change.commits = std::mem::take(&mut needed.lock());
    Ok(())
}

/// The valid seals on `header` by validators of `roster`, once their signers are enough. Those that convince `firm` should be.
async fn gather<F: Future<Output = Result<bool, Failure>>>(
    api: &Context,
    header: &Header,
    roster: &Arc<Roster>,
    firm: &str,
    is_enough: impl Fn(NodeSet) -> F,
) -> Result<AsOf<Vec<Seal>>, Failure> {
    let (sequence, deadline) = (header.sequence, Instant::now() + SEALS_WAIT);
    let mut valid = api.verified_seals.on(sequence);
    loop {
        let seen = api.handle.recent_seals().borrow().clone();
        let mut held = api.seals(sequence).await?;
        let mut seals = std::mem::take(&mut held.value);
        seals.retain(|seal| {
            roster.validator(&seal.signer).is_some()
                && !valid.iter().any(|held| held.signer == seal.signer)
        });
        let (seen, sealed) = (seen.sealers_of(header, roster), header.clone());
        let check = move |api: &Api| {
            Ok(Vec::from_iter(
                seals
                    .into_iter()
                    .filter(|seal| seal.is_for(&api.network, &sealed)),
            ))
        };
        valid.extend(api.work(check).await?);
        api.verified_seals.keep(sequence, valid.clone());
        let sealers = valid
            .iter()
            .filter_map(|seal| roster.validator(&seal.signer));
        let sealers: NodeSet = sealers.collect();
        if is_enough(sealers).await? {
            api.seal_requests.note_answered(sequence);
            valid.retain(|seal| roster.validator(&seal.signer).is_some());
            return Ok(AsOf {
                value: valid,
                ..held
            });
        }
        if Instant::now() >= deadline {
            let message = format!(
                "this node holds too few seals on ledger {sequence}, and has asked its peers for more"
            );
            return Err(Failure::new(ErrorCode::TryLater, message));
        }
        let now = Instant::now().into_std();
        if api.seal_requests.admit(sequence, now)
            && !(api.handle.request_seals(sequence, roster.clone()).await?).value
        {
            api.seal_requests.withdraw(sequence, now);
        }
        let may_be_enough = |recent: &RecentSeals| {
            let new = recent.sealers_of(header, roster) - seen;
            !new.is_empty() && roster.convinces(firm, &(sealers | new))
        };
        let next = Instant::now() + SEALS_GAP;
        RecentSeals::until(api.handle.recent_seals(), next, may_be_enough).await;
    }
}
