//! A network whose members change.
//!
//! The firms `f0`, `f1` and so on rely on each other, and nobody relies on the last. Each has one validator, and some
//! a spare machine whose key is not in the map. As over real links, such a key reaches nobody: its machine is down.

use std::collections::BTreeMap;

use trellis_ledger::trust::{Change, Firm, NamedQuorumSet, Node, Role, TrustMap};
use trellis_quorum::NodeId;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, FaultId, Graph, Plan, World};

use crate::stage::{Scene, crash, play};

#[derive(Clone, Copy, Debug)]
pub enum Edit {
    /// The firm's validator gets the key of its spare machine.
    Rotate(usize),
    /// A firm that was expelled.
    Admit(usize),
    Expel(usize),
}

pub struct Consortium<'a> {
    pub world: &'a mut World,
    founders: TrustMap,
    /// The machines whose keys are not in the map.
    outside: BTreeMap<usize, FaultId>,
}

/// Plays `scenario` among `core` firms that each need `need`, and firm number `core`.
pub fn play_among(
    seed: u64,
    need_of_core: (u32, usize),
    with_spares: &[usize],
    scenario: impl FnOnce(&mut Consortium) -> Result<(), Broken>,
) {
    play_among_with(
        |graph| Plan::calm(seed, graph),
        need_of_core,
        with_spares,
        scenario,
    )
}

pub fn play_among_with(
    plan: impl FnOnce(Graph) -> Plan,
    (need, core): (u32, usize),
    with_spares: &[usize],
    scenario: impl FnOnce(&mut Consortium) -> Result<(), Broken>,
) {
    let trusts = NamedQuorumSet::of_firms(need, (0..core).map(|firm| format!("f{firm}")));
    let graph = with_spares.iter().copied().fold(
        Graph::new("tiers", vec![(1, trusts); core + 1]),
        Graph::with_watcher,
    );
    let founders = graph.map.clone();
    play(
        Plan {
            payment_gap_ms: Some(400),
            ..plan(graph)
        },
        |world| {
            let mut it = Consortium {
                world,
                founders,
                outside: BTreeMap::new(),
            };
            with_spares
                .iter()
                .for_each(|firm| it.submit(*firm, Change::RetireNode(format!("f{firm}-w1"))));
            it.settle(with_spares.len())?;
            scenario(&mut it)
        },
    );
}

impl Consortium<'_> {
    /// The machine that was founded as the firm's validator.
    pub fn validator(&self, firm: usize) -> usize {
        self.founders.firms[..firm]
            .iter()
            .map(|firm| firm.nodes.len())
            .sum()
    }

    pub fn members(&self) -> Vec<usize> {
        (0..self.world.machine_count())
            .filter(|machine| !self.outside.contains_key(machine))
            .collect()
    }

    fn submit(&mut self, sponsor: usize, change: Change) {
        let signed = self.world.sign_edit(sponsor, change, 600_000);
        let taken = self
            .members()
            .into_iter()
            .filter(|machine| self.world.submit_edit(*machine, signed.clone()));
        assert!(taken.count() > 0);
    }

    /// Returns how many changes the map will have had once it is in force.
    pub fn propose(&mut self, edit: Edit) -> usize {
        match edit {
            Edit::Rotate(firm) => {
                let (name, key) = (format!("f{firm}"), test_key(&format!("f{firm}-w1")));
                let node = Node::new(
                    &name,
                    &format!("{name}-1"),
                    Role::Validator,
                    "simulated:1",
                    &key,
                );
                self.submit(firm, Change::PutNode(node));
            }
            Edit::Admit(firm) => {
                let trusts = self.world.map().firms[0].trusts.clone();
                self.submit(
                    0,
                    Change::Admit(Firm {
                        trusts,
                        ..self.founders.firms[firm].clone()
                    }),
                );
            }
            Edit::Expel(firm) => self.submit(0, Change::Expel(vec![format!("f{firm}")])),
        }
        self.world.map_changes().len() + 1
    }

    /// Stops the machines whose keys have left the map, and starts those whose keys have come into it.
    pub fn follow_map(&mut self) {
        for (machine, founder) in self
            .founders
            .firms
            .iter()
            .flat_map(|firm| &firm.nodes)
            .enumerate()
        {
            let is_member = self
                .world
                .map()
                .firms
                .iter()
                .flat_map(|firm| &firm.nodes)
                .any(|it| it.key == founder.key);
            if !is_member && !self.outside.contains_key(&machine) {
                self.outside.insert(
                    machine,
                    self.world.begin(crash([machine], Aftermath::Synced)),
                );
            } else if is_member && let Some(down) = self.outside.remove(&machine) {
                self.world.end(down);
            }
        }
    }

    /// Waits for that many changes of the map, and gives the ledger of the last.
    pub fn await_change(&mut self, changes: usize) -> Result<u64, Broken> {
        self.world
            .wait_for("the change", |world| world.map_changes().len() >= changes)?;
        Ok(self.world.map_changes()[changes - 1])
    }

    /// The same, and then every member must serve, vote and confirm a payment under the new map.
    pub fn settle(&mut self, changes: usize) -> Result<u64, Broken> {
        let change = self.await_change(changes)?;
        // A key that leaves keeps its links for long enough to send its seal.
        self.world.run_for(100)?;
        self.follow_map();
        let due = self
            .members()
            .into_iter()
            .map(|machine| NodeId(machine as u16))
            .collect();
        assert!(self.world.demand_progress(due)?);
        Ok(change)
    }

    pub fn enact(&mut self, edit: Edit) -> Result<u64, Broken> {
        let changes = self.propose(edit);
        self.settle(changes)
    }
}
