//! Membership: who is in the network under one trust map, and this node's place among them.

use std::sync::Arc;

use trellis_ledger::trust::{Restart, Restarts, Roster, SignedEdit};
use trellis_ledger::{Hash, PublicKey, State};
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};
use trellis_scp::Federation;

pub(crate) struct Membership {
    /// While a restart is under way, its survivors are one more quorum of this.
    pub roster: Arc<Roster>,
    /// The quorum sets that we vote by.
    pub federation: Arc<Federation>,
    /// The validators from whom leaders are drawn. A restart leaves them alone, so that nodes with and without it agree.
    pub leading: NodeSet,
    pub restart: Option<RestartUnderWay>,
    /// `None` before the edit that admits this node, and after the one that retires it.
    pub me: Option<NodeId>,
    /// The nodes of our own firm.
    pub colleagues: NodeSet,
    /// The validators whose statements can matter to us.
    pub closure: NodeSet,
    /// The nodes to whom ours can.
    pub dependents: NodeSet,
    /// Who gets our statements in a slot that goes well: those to whom they can matter, and those whom we trust,
    /// who are the ones that we would ask after losing our disk.
    pub audience: NodeSet,
    /// Those of the audience who get them at once: whom we trust, who trusts us, and who trusts one of those. The rest
    /// seldom wait for them.
    pub near_audience: NodeSet,
    /// For each firm, how many firms trust it.
    pub trusted_by: Vec<u64>,
}

/// A restart that our operator has installed, and that a ledger could still take.
pub(crate) struct RestartUnderWay {
    pub id: Hash,
    pub signed: SignedEdit,
    pub survivors: QuorumSet,
    /// Whether all the survivors have said that they have it. Until then their votes make no certificate. A lock on one
    /// would be void to a survivor that lacks the plan, and no quorum that needs both nodes could vote in that slot again.
    pub is_shared: bool,
    /// The plans that would be under way, had this one not been installed after them.
    pub replaces: Vec<Hash>,
    /// What we vote by until it is shared, and from then on.
    federations: [Arc<Federation>; 2],
}

fn federation(roster: &Roster, safety_margin: u32) -> Federation {
    Federation::new(
        roster.fbas().clone(),
        roster.parties(),
        safety_margin as usize,
    )
}

impl Membership {
    /// Under the map that `state` has in force. A restart of that map is under way until a ledger has enacted it.
    pub fn of(state: &State, restarts: &Restarts, key: &PublicKey) -> Membership {
        let margin = state.rulebook().charter.safety_margin;
        let roster = state.roster();
        let is_under_way = |(signed, _): &(&SignedEdit, &Restart)| {
            state.governance().can_restart(&state.network(), signed)
        };
        let mut plans = restarts.of_map(roster.hash()).filter(is_under_way);
        let Some((signed, restart)) = plans.next_back() else {
            return Membership::new(roster.clone(), margin, key);
        };
        let (survivors, widened) = (restart.quorum_set(roster), restarts.widen(roster));
        let needs = Arc::new(Fbas::new(vec![survivors.clone(); roster.node_count()]));
        let federations = [roster, &widened].map(|certifying| {
            let federation = federation(certifying, margin);
            Arc::new(federation.restarting(widened.fbas().clone(), needs.clone()))
        });
        let id = signed.edit.id();
        let earlier = plans.map(|(signed, _)| signed.edit.id());
        Membership {
            federation: federations[0].clone(),
            leading: federations[0].voters(),
            restart: Some(RestartUnderWay {
                id,
                signed: signed.clone(),
                survivors,
                is_shared: false,
                replaces: earlier.filter(|it| *it != id).collect(),
                federations,
            }),
            ..Membership::new(widened, margin, key)
        }
    }

    /// Returns whether that changes what we vote by.
    pub(super) fn set_restart_shared(&mut self, is_shared: bool) -> bool {
        let Some(restart) = self.restart.as_mut().filter(|it| it.is_shared != is_shared) else {
            return false;
        };
        restart.is_shared = is_shared;
        self.federation = restart.federations[usize::from(is_shared)].clone();
        true
    }

    /// The restart that we act on, and carry to a ledger.
    pub fn shared_restart(&self) -> Option<&RestartUnderWay> {
        self.restart.as_ref().filter(|it| it.is_shared)
    }

    pub fn new(roster: Arc<Roster>, safety_margin: u32, key: &PublicKey) -> Membership {
        let (fbas, me) = (roster.fbas(), roster.id(key));
        let firms: Vec<NodeSet> = (0..roster.map().firms.len())
            .map(|firm| roster.nodes_of(firm))
            .collect();
        let (mut colleagues, mut closure, mut dependents) =
            (NodeSet::EMPTY, NodeSet::EMPTY, NodeSet::EMPTY);
        let trusting_any = |trusted: NodeSet| -> NodeSet {
            let trusts = |node: &NodeId| !(fbas.quorum_set(*node).members() & trusted).is_empty();
            fbas.nodes().iter().filter(trusts).collect()
        };
        let trusting_us = trusting_any(me.into_iter().collect());
        let trusted = me.map_or(NodeSet::EMPTY, |me| fbas.quorum_set(me).members());
        let near_audience = trusted | trusting_us | trusting_any(trusting_us);
        let mut trusted_by = vec![0; firms.len()];
        // A firm's nodes share a quorum set, so its first node speaks for them all.
        for (nodes, first) in firms
            .iter()
            .filter_map(|nodes| Some((*nodes, nodes.iter().next()?)))
        {
            let (trusted, reached) = (fbas.quorum_set(first).members(), fbas.closure(first));
            for (count, firm) in trusted_by.iter_mut().zip(&firms) {
                *count += u64::from(!(trusted & *firm).is_empty());
            }
            if me.is_some_and(|me| reached.contains(me)) {
                dependents = dependents | nodes;
            }
            if me.is_some_and(|me| nodes.contains(me)) {
                (colleagues, closure) = (nodes, reached);
            }
        }
        let federation = Arc::new(federation(&roster, safety_margin));
        Membership {
            leading: federation.voters(),
            federation,
            restart: None,
            roster,
            me,
            colleagues,
            closure,
            dependents,
            audience: dependents | trusted,
            near_audience,
            trusted_by,
        }
    }

    /// Our number, if we are a validator.
    pub fn validator(&self) -> Option<NodeId> {
        self.me.filter(|me| self.roster.validators().contains(*me))
    }

    pub fn is_voter(&self) -> bool {
        self.only_me().meets(&self.federation.voters())
    }

    pub fn is_validator(&self) -> bool {
        self.validator().is_some()
    }

    /// The set of this node alone. It is empty while we are not in the map.
    pub fn only_me(&self) -> NodeSet {
        self.me.into_iter().collect()
    }

    /// The members of our quorum set.
    pub fn trusted(&self) -> NodeSet {
        self.me.map_or(NodeSet::EMPTY, |me| {
            self.roster.fbas().quorum_set(me).members()
        })
    }

    pub fn is_colleague(&self, key: &PublicKey) -> bool {
        self.roster
            .id(key)
            .is_some_and(|node| self.colleagues.contains(node))
    }

    /// Whether we put the edits that `key` hands us into our lane. Another firm's watcher may have no validator left.
    pub fn carries_edits_for(&self, key: &PublicKey) -> bool {
        let is_watcher = self.roster.id(key).is_some() && self.roster.validator(key).is_none();
        self.is_validator() && (is_watcher || self.is_colleague(key))
    }

    /// A node's name, or its key if it is not in the map.
    pub fn name_of(&self, key: &PublicKey) -> String {
        self.roster
            .id(key)
            .map_or_else(|| key.to_string(), |id| self.roster.node(id).name.clone())
    }

    pub fn is_quorum(&self, nodes: &NodeSet) -> bool {
        self.me.is_some_and(|me| {
            self.roster
                .fbas()
                .has_quorum_for(me, nodes, &NodeSet::EMPTY)
        })
    }

    pub fn is_blocking(&self, nodes: &NodeSet) -> bool {
        self.me
            .is_some_and(|me| self.roster.fbas().blocks(me, nodes))
    }

    /// `others` together with `own` nodes of our firm. If those satisfy our quorum set by themselves, they are left out,
    /// since just any others would then do.
    pub fn joined_by(&self, others: &NodeSet, own: NodeSet) -> NodeSet {
        match self.me {
            Some(me) if !self.roster.fbas().satisfies(me, &own) => *others | own,
            _ => *others,
        }
    }
}
