//! Getting receipts, and keeping the newest trust map against which they are checked.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use trellis_ledger::trust::{
    FollowError, Follower, MapChange, Restarts, SealedMap, SealedRulebook, SignedEdit,
};
use trellis_ledger::{Genesis, Hash, Proof, Verifier};

use super::Nodes;
use super::staleness::stalled_since;
use crate::api::ErrorCode;
use crate::{Client, ClientError};

impl Nodes {
    /// Takes `verifier` through every change of the trust map that a node has and it has not.
    pub async fn update(&self, verifier: &mut Verifier) -> Result<(), ClientError> {
        let known = &*verifier;
        *verifier = self
            .ask(|node| async move { updated(&node, known).await })
            .await?;
        Ok(())
    }

    /// Updates `verifier`, and gets the charter and the assets with a proof that holds for it. They are from a node that is
    /// not stalled, if there is one.
    pub async fn rulebook(&self, verifier: &mut Verifier) -> Result<SealedRulebook, ClientError> {
        let known = &*verifier;
        let ask = |node: Client| async move {
            let verifier = updated(&node, known).await?;
            let sealed = node.rulebook(&verifier.newest().firm).await?.sealed;
            if verifier.newest().believes(&sealed) {
                Ok((verifier, sealed))
            } else if sealed.header.trust_map != verifier.newest().roster.hash() {
                Err(ErrorCode::NotYet
                    .because("the trust map has just changed")
                    .into())
            } else {
                Err(node.garbled("its seals do not prove its rulebook"))
            }
        };
        let sealed;
        let stalled = |it: &(Verifier, SealedRulebook)| stalled_since(it.1.header.close_time_ms);
        (*verifier, sealed) = self.ask_the_newest(ask, stalled).await?;
        Ok(sealed)
    }

    /// Updates `verifier`, and gets a proof of payment `id` that holds for it. A node whose proof does not is passed
    /// over. Given the payment's `ledger`, nodes need no index to make it.
    pub async fn prove(
        &self,
        verifier: &mut Verifier,
        id: &Hash,
        ledger: Option<u64>,
    ) -> Result<Proof, ClientError> {
        let known = &*verifier;
        let ask = |node: Client| async move {
            let verifier = updated(&node, known).await?;
            let newest = verifier.newest();
            let reply = node
                .receipt(id, ledger, Some(&newest.firm), Some(newest.sequence))
                .await?;
            if reply.receipt.payment.view().id(&newest.network) != *id {
                return Err(node.garbled("its receipt is for another payment"));
            }
            let proof = verifier
                .prove(reply.receipt)
                .map_err(|error| node.garbled(error))?;
            Ok((verifier, proof))
        };
        let proof;
        (*verifier, proof) = self.ask(ask).await?;
        Ok(proof)
    }
}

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

/// A reader of the node's newest map, even beyond restarts that `known` was not given, if at least `firms` survivors have sealed
/// each. What it believes is as good as the word of that many firms. That is no proof to keep or to pass on.
pub(super) async fn on_survivors_word(
    node: &Client,
    known: Verifier,
    firms: usize,
) -> Result<Follower, ClientError> {
    let follow = |verifier: &mut Verifier, change: &MapChange| {
        let survivors = change.edit.restart().into_iter();
        if BTreeSet::from_iter(survivors.flat_map(|it| &it.survivors)).len() < firms {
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
    };
    Ok(followed(node, known, follow).await?.newest().clone())
}

async fn followed(
    node: &Client,
    mut verifier: Verifier,
    follow: impl Fn(&mut Verifier, &MapChange) -> Result<(), FollowError>,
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

/// The file in which a wallet keeps its [`Verifier`]'s maps between runs. Use one for each network.
pub struct MapFile(pub PathBuf);

impl MapFile {
    /// With no file yet, the verifier starts from `genesis`. A damaged file is an error, since starting over would
    /// make retired keys count again.
    pub fn load(&self, genesis: &Genesis, firm: &str) -> io::Result<Verifier> {
        Verifier::resume(genesis, firm, self.read()?).map_err(io::Error::other)
    }

    /// Saves `verifier`'s maps, unless the file has one as new. Several processes may share the file.
    pub fn save(&self, verifier: &Verifier) -> io::Result<()> {
        let lock = File::create(self.0.with_extension("lock"))?;
        lock.lock()?;
        // By time, since a restart can give up ledgers with higher numbers than its own.
        let age = |maps: &[SealedMap]| {
            let last = maps
                .last()
                .map(|it| (it.header.close_time_ms, it.header.sequence));
            (last, maps.len())
        };
        if age(verifier.maps()) <= age(&self.read()?) {
            return Ok(());
        }
        let draft = self.0.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(verifier.maps())?)?;
        file.sync_all()?;
        fs::rename(draft, &self.0)?;
        let path = std::path::absolute(&self.0)?;
        path.parent()
            .map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }

    fn read(&self) -> io::Result<Vec<SealedMap>> {
        match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }
}
