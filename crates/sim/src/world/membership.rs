//! Machines whose keys leave the trust map, or come into it.
//!
//! A run has all its machines from the start. Those that the plan lists as newcomers are not in the genesis, and a key
//! that leaves the map can come back later, far behind.

use std::sync::Arc;

use trellis_ledger::trust::{Change, Firm, Member, NamedQuorumSet, Node, Role, Roster, TrustMap};
use trellis_replica::MapHistory;

use super::World;
use crate::guarantees::MapInForce;
use crate::network::test_key;
use crate::tally::RarePath::{FirmAdmitted, FirmExpelled, KeyRotated};

impl World {
    /// The trust map that the chain's last ledger left.
    pub fn map(&self) -> &TrustMap {
        self.maps.state.roster().map()
    }

    /// Makes the chain's latest map the one that the oracles go by.
    pub(super) fn follow_map(&mut self) {
        self.roster = Arc::new(Roster::new(self.map_of_machines()));
        let chain = self.maps.state.roster();
        let members = self
            .machines
            .iter()
            .filter(|machine| chain.id(&machine.public).is_some());
        let members = members.map(|machine| machine.node).collect();
        let safety_margin = self.plan.charter.safety_margin;
        self.past_maps
            .push(MapInForce::new(&self.roster, members, safety_margin));
    }

    /// An admission, an expulsion, a rotation of a key or a retirement, with the number of the chain's firm that proposes it.
    /// Few take effect in one run, so those that have yet to are the likeliest.
    pub(super) fn draw_membership_change(&mut self, firm: usize) -> Option<(usize, Change)> {
        let mut kinds = vec![FirmAdmitted, FirmExpelled, KeyRotated, KeyRotated];
        if self.rng.percent(75) {
            kinds.retain(|it| !self.tally.has_reached(*it));
        }
        let kind = self.rng.some_of(kinds, 1).pop();
        let kind = kind.filter(|_| self.rng.percent(90));
        let (chain, founders) = (self.maps.state.roster().clone(), &self.plan.graph.map);
        let (firms, rng) = (&chain.map().firms, &mut self.rng);
        let sponsor = &firms[firm];
        let change = match kind {
            Some(FirmAdmitted) => {
                let outside = founders
                    .firms
                    .iter()
                    .filter(|firm| chain.map().firm(&firm.name).is_none());
                let newcomer = rng.some_of(outside, 1).pop()?;
                let nodes = newcomer.validators().cloned().collect();
                Change::Admit(Firm {
                    trusts: sponsor.trusts.clone(),
                    nodes,
                    ..newcomer.clone()
                })
            }
            Some(FirmExpelled) => {
                let has_left = |firm: &&Firm| {
                    self.machines_of
                        .get(&firm.nodes[0].key)
                        .is_some_and(|at| self.machines[at[0]].fault_state.departed)
                };
                let firm = firms.iter().find(has_left).or(rng.pick(firms))?;
                Change::Expel(vec![firm.name.clone()])
            }
            Some(_) => return self.draw_rotation(),
            None => Change::RetireNode(rng.pick(&sponsor.nodes)?.name.clone()),
        };
        Some((firm, change))
    }

    /// One of the few firms that have a spare machine moves a validator to its key.
    fn draw_rotation(&mut self) -> Option<(usize, Change)> {
        let (chain, founders) = (self.maps.state.roster(), &self.plan.graph.map);
        let spares = chain.map().firms.iter().enumerate().flat_map(|(at, firm)| {
            let nodes = founders.firm(&firm.name).into_iter();
            let nodes = nodes.flat_map(|founder| &founder.nodes);
            (nodes.filter(|node| chain.id(&node.key).is_none())).map(move |node| (at, node))
        });
        let (at, spare) = self.rng.some_of(spares, 1).pop()?;
        let sponsor = &chain.map().firms[at];
        let replaced = self.rng.some_of(sponsor.validators(), 1).pop()?;
        let node = Node::new(
            &sponsor.name,
            &replaced.name,
            replaced.role,
            &replaced.address,
            &test_key(&spare.name),
        );
        Some((at, Change::PutNode(node)))
    }

    /// Where `set` names a validator, it comes to name the machine that holds that validator's key now.
    fn name_machines(&self, set: &mut NamedQuorumSet) {
        for member in &mut set.members {
            match member {
                Member::Group(group) => self.name_machines(group),
                Member::Firm(_) => {}
                Member::Validator(name) => {
                    let mut nodes = self.map().firms.iter().flat_map(|firm| &firm.nodes);
                    let node = nodes
                        .find(|node| node.name == *name)
                        .expect("a map names only its own nodes");
                    name.clone_from(&self.machines[self.machines_of[&node.key][0]].name);
                }
            }
        }
    }

    /// That map as the oracles see it, with one node for each machine. One whose key is not in it is no validator.
    fn map_of_machines(&self) -> TrustMap {
        let chain = self.maps.state.roster();
        let firm = |founder: &Firm| {
            let mut firm = founder.clone();
            firm.trusts = chain
                .map()
                .firm(&firm.name)
                .unwrap_or(&chain.map().firms[0])
                .trusts
                .clone();
            self.name_machines(&mut firm.trusts);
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
        let roster = self.roster_before(at, sequence);
        self.can_prove_under(at, sequence, &roster)
    }

    /// The same for readers who hold the map of `roster`.
    pub fn can_prove_under(&mut self, at: usize, sequence: u64, roster: &Roster) -> bool {
        let seals = self.running(at).replica.seals(sequence);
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
        let roster = self.roster_before(at, sequence);
        self.want_seals_under(at, sequence, roster);
    }

    /// The same for a client who holds the map of `roster`.
    pub fn want_seals_under(&mut self, at: usize, sequence: u64, roster: Arc<Roster>) {
        let offset_ms = self.running(at).steady_offset_ms;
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
