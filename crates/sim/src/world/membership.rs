//! Machines whose keys leave the trust map, or come into it.
//!
//! The machines are those of the genesis. So a scenario that needs a new key or a new firm founds it with the rest,
//! takes it out of the map, and brings it back in later, far behind.

use std::sync::Arc;

use trellis_ledger::trust::{Firm, Role, Roster, TrustMap};
use trellis_replica::MapHistory;

use super::World;

impl World {
    /// The trust map that the chain's last ledger left.
    pub fn map(&self) -> &TrustMap {
        self.maps.state.roster().map()
    }

    /// That map as the oracles see it, with one node for each machine. One whose key is not in it is no validator.
    pub(super) fn map_of_machines(&self) -> TrustMap {
        let chain = self.maps.state.roster();
        let firm = |founder: &Firm| {
            let mut firm = founder.clone();
            firm.trusts = chain
                .map()
                .firm(&firm.name)
                .unwrap_or(&chain.map().firms[0])
                .trusts
                .clone();
            for node in &mut firm.nodes {
                node.role = if chain.validator(&node.key).is_some() {
                    Role::Validator
                } else {
                    Role::Watcher
                };
            }
            firm
        };
        TrustMap {
            firms: self.plan.graph.map.firms.iter().map(firm).collect(),
        }
    }

    /// The ledgers that changed the map.
    pub fn map_changes(&self) -> Vec<u64> {
        let changes = self
            .chain
            .headers
            .windows(2)
            .filter(|pair| pair[0].trust_map != pair[1].trust_map);
        changes.map(|pair| pair[1].sequence).collect()
    }

    /// Whether the machine holds seals that prove the ledger to every firm of that ledger's time.
    pub fn can_prove(&mut self, at: usize, sequence: u64) -> bool {
        let (roster, seals) = (
            self.roster_before(at, sequence),
            self.running(at).replica.seals(sequence),
        );
        let header = &self.chain.headers[sequence as usize];
        let sealers = roster.sealers(&self.chain.network, header, &seals.unwrap_or_default());
        roster
            .fbas()
            .nodes()
            .iter()
            .all(|node| roster.fbas().satisfies(node, &sealers))
    }

    /// Has the machine ask its peers for seals, as it does for a client.
    pub fn want_seals(&mut self, at: usize, sequence: u64) {
        let (roster, offset_ms) = (
            self.roster_before(at, sequence),
            self.running(at).steady_offset_ms,
        );
        let now = self.machines[at].clock(self.now_ms, offset_ms);
        self.running(at)
            .replica
            .want_seals(now, sequence, roster)
            .expect("asking reads no disk");
        self.wake(self.incarnation(at), self.now_ms);
    }

    fn roster_before(&mut self, at: usize, sequence: u64) -> Arc<Roster> {
        let map = MapHistory::new(self.running(at).history.clone()).map_after(sequence - 1);
        Arc::new(Roster::new(
            map.ok().flatten().expect("the machine holds that ledger"),
        ))
    }
}
