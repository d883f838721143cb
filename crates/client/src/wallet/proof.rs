//! Getting receipts, and keeping the newest trust map against which they are checked.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use trellis_ledger::trust::{SealedMap, SealedRulebook};
use trellis_ledger::{Genesis, Hash, Proof, Verifier};

use super::Nodes;
use super::following::updated;
use super::present_chain::check_chain;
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
        let known = &self.across_restarts(verifier.clone()).await;
        let ask = |node: Client| async move {
            check_chain(&node, known).await?;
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
