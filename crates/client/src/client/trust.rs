//! The trust map's routes, and following the map without trusting the node.

use trellis_ledger::trust::{Follower, SignedEdit};

use super::{Client, ClientError};
use crate::api::{
    EditList, EditSubmitted, MapChangePage, MotionsReply, RecoveryInfo, TrustMapReply,
};

impl Client {
    /// The map in force, on the node's word.
    pub async fn trust_map(&self) -> Result<TrustMapReply, ClientError> {
        self.get("/v1/trust/map").await
    }

    /// A node gives it even while it is not serving.
    pub async fn recovery_info(&self) -> Result<RecoveryInfo, ClientError> {
        self.get("/v1/node/recovery").await
    }

    /// Hands the node an edit to put in a ledger. [`Client::edits`] tells what comes of it.
    pub async fn submit_edit(&self, edit: &SignedEdit) -> Result<EditSubmitted, ClientError> {
        self.post("/v1/trust/edits", edit).await
    }

    /// Each firm's latest edit, and how it stands.
    pub async fn edits(&self) -> Result<EditList, ClientError> {
        self.get("/v1/trust/edits").await
    }

    /// What a new edit must follow, with a proof that is still to be checked.
    pub async fn motions(&self) -> Result<MotionsReply, ClientError> {
        self.get("/v1/trust/motions").await
    }

    /// A page of the trust map's changes after ledger `after`, unchecked. [`Client::follow_trust_map`] checks them.
    pub async fn map_changes(&self, after: u64) -> Result<MapChangePage, ClientError> {
        self.get(&format!("/v1/trust/changes?after={after}")).await
    }

    /// Takes `follower` through each change up to ledger `until`, verifying it under the map before. After an error
    /// it is at the last change that held, and can go on at another node.
    pub async fn follow_trust_map(
        &self,
        follower: &mut Follower,
        until: u64,
    ) -> Result<(), ClientError> {
        loop {
            let mut changes = self.map_changes(follower.sequence).await?.changes;
            changes.retain(|change| change.header.sequence <= until);
            if changes.is_empty() {
                return Ok(());
            }
            changes
                .iter()
                .try_for_each(|change| follower.follow(change))?;
        }
    }
}
