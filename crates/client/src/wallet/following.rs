//! Following the trust map at one node.

use std::collections::BTreeSet;

use trellis_ledger::trust::{
    FollowError, Follower, MapChange, Restart, Restarts, Roster, SignedEdit,
};
use trellis_ledger::{Genesis, Hash, Verifier};

use crate::{Client, ClientError};

/// A restart that has taken effect: the map that it halted, and the ledger that enacted it.
pub(super) type Crossing = (Hash, u64);

pub(super) async fn updated(node: &Client, known: &Verifier) -> Result<Verifier, ClientError> {
    if let Some(anew) = known.anew_for_a_restart()
        && let Ok(anew) = followed(node, anew, Verifier::follow).await
        && anew.supersedes(known)
    {
        return Ok(anew);
    }
    followed(node, known.clone(), Verifier::follow).await
}

/// So many firms include an honest one.
pub(super) fn more_than_may_lie(genesis: &Genesis) -> usize {
    genesis.charter.safety_margin.max(1) as usize + 1
}

/// Whose seals will do on a restart that a wallet was not given.
#[derive(Clone, Copy)]
pub(super) struct Survivors {
    pub at_least: usize,
    /// The other firms must have no quorum, or the wallet's other nodes may be going on without these.
    pub are_needed: bool,
}

impl Survivors {
    fn admit(self, restart: &Restart, halted: &Roster) -> bool {
        let validators = halted.validators();
        let theirs = validators
            .iter()
            .filter(|id| restart.survivors.contains(&halted.firm(*id).name));
        BTreeSet::from_iter(&restart.survivors).len() >= self.at_least
            && (!self.are_needed || halted.cannot_do_without(&theirs.collect()))
    }

    fn follow(self, verifier: &mut Verifier, change: &MapChange) -> Result<(), FollowError> {
        let halted = &verifier.newest().roster;
        if !(change.edit.restart()).is_some_and(|it| self.admit(it, halted)) {
            return verifier.follow(change);
        }
        let given = verifier.newest().restarts.clone();
        let shown = SignedEdit {
            edit: change.edit.clone(),
            approvals: Vec::new(),
        };
        let mut willing = verifier.clone().with_restarts(Restarts::new(vec![shown]));
        willing.follow(change)?;
        *verifier = willing.with_restarts(given);
        Ok(())
    }
}

/// A reader of the node's newest map, even beyond restarts that `known` was not given, if such `survivors` have sealed each.
/// What it believes is as good as the word of those firms. That is no proof to keep or to pass on.
pub(super) async fn on_survivors_word(
    node: &Client,
    known: Verifier,
    survivors: Survivors,
) -> Result<Follower, ClientError> {
    let follow = |verifier: &mut Verifier, change: &MapChange| survivors.follow(verifier, change);
    Ok(followed(node, known, follow).await?.newest().clone())
}

/// The restarts on the node's chain, as far as `reader` can follow it on the word of such `survivors`.
pub(super) async fn restarts_at(
    node: &Client,
    reader: Verifier,
    survivors: Survivors,
) -> Result<BTreeSet<Crossing>, ClientError> {
    let mut shown = BTreeSet::new();
    let follow = |verifier: &mut Verifier, change: &MapChange| {
        survivors.follow(verifier, change)?;
        shown.extend((change.edit.restart()).map(|it| (it.map, change.header.sequence)));
        Ok(())
    };
    match followed(node, reader, follow).await {
        Ok(_) | Err(ClientError::MapChange(_)) => Ok(shown),
        Err(error) => Err(error),
    }
}

pub(super) async fn followed(
    node: &Client,
    mut verifier: Verifier,
    mut follow: impl FnMut(&mut Verifier, &MapChange) -> Result<(), FollowError>,
) -> Result<Verifier, ClientError> {
    loop {
        let changes = node.map_changes(verifier.newest().sequence).await?.changes;
        if changes.is_empty() {
            return Ok(verifier);
        }
        changes
            .iter()
            .try_for_each(|change| follow(&mut verifier, change))?;
    }
}
