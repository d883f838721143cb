//! The faults. Each schedule first draws how common each kind is, and leaves some out, so that the others get far.

use rand::RngExt;
use trellis_quorum::NodeId;
use trellis_scp::{Kind, Saved, Signed, Statement};

use super::maps::{Mask, members, nodes_of};
use super::network::{Message, Network};
use super::node::bit;

#[derive(Clone, Copy, Debug)]
enum Step {
    Deliver,
    /// Loses one kind of message, which leaves some nodes a step ahead of the others.
    Lose,
    TimeOut,
    Lie,
    Repair,
    ChangeBodies,
    /// When it strikes every node, this is a power cut.
    Restart,
    Die,
    Close,
    LoseJournal,
    InstallRestart,
    Pledge,
}

/// Each step, with its greatest weight.
const STEPS: [(Step, u32); 11] = [
    (Step::Deliver, 40),
    (Step::Lose, 16),
    (Step::TimeOut, 12),
    (Step::Lie, 40),
    (Step::Repair, 4),
    (Step::ChangeBodies, 4),
    (Step::Restart, 6),
    (Step::Die, 2),
    (Step::Close, 8),
    (Step::LoseJournal, 1),
    (Step::InstallRestart, 2),
];

impl Network<'_> {
    pub fn run_schedule(&mut self, has_pledges: bool) {
        let mut steps = vec![Step::Deliver; 16];
        let pledges = has_pledges.then_some((Step::Pledge, 16));
        for (step, weight) in STEPS.into_iter().chain(pledges) {
            let weight = self.rng.random_range(0..=weight) * self.rng.random_range(0..4).min(1);
            steps.extend(std::iter::repeat_n(step, weight as usize));
        }
        let is_scarce = self.rng.random_bool(0.3);
        for at in members(self.live) {
            self.change_bodies(at, is_scarce);
            self.advance(at);
        }
        // Votes to commit that go astray leave locks for later rounds to deal with.
        let astray = self.rng.random_range(0..5u32).saturating_sub(1);
        for _ in 0..self.rng.random_range(4..100) {
            let step = steps[self.rng.random_range(0..steps.len())];
            self.take(step, astray);
        }
    }

    pub fn some_live_nodes(&mut self) -> Mask {
        let (few, more): (Mask, Mask) = self.rng.random();
        self.live & [few, few, few | more, Mask::MAX][self.rng.random_range(0..4)]
    }

    /// Up to the round `astray`, votes to commit are lost.
    fn take(&mut self, step: Step, astray: u32) {
        let (some, one) = (
            self.some_live_nodes(),
            self.rng.random_range(0..self.nodes.len()),
        );
        let nodes = match step {
            Step::Lie => self.lie(),
            Step::Die | Step::LoseJournal => self.live & 1 << one,
            _ => some,
        };
        self.trace(|| format!("{step:?} at {:?}", nodes_of(nodes)));
        let kinds = [Kind::Request, Kind::Prepare, Kind::Commit, Kind::Accept];
        let kind = kinds.get(self.rng.random_range(0..5)).copied();
        for at in members(nodes) {
            match step {
                Step::Deliver | Step::Lie => self.deliver_most(at, astray),
                Step::Lose => self.in_flight[at].retain(|it| match &self.messages[*it] {
                    Message::Statement(it) => Some(it.statement.kind()) != kind,
                    _ => kind.is_some(),
                }),
                Step::TimeOut => {
                    let node = &mut self.nodes[at];
                    node.now_ms = node.now_ms.max(node.deadline().unwrap_or(0));
                }
                Step::Repair if self.live & 1 << one != 0 && one != at => self.repair(one, at),
                Step::Repair => {}
                Step::ChangeBodies => self.change_bodies(at, true),
                Step::Restart => self.restart(at),
                Step::Die => self.live &= !(1 << at),
                Step::Close => self.close(at),
                Step::LoseJournal => self.lose_journal(at),
                Step::InstallRestart => self.install_restart(at),
                Step::Pledge => self.pledge(at),
            }
            if self.live & 1 << at != 0 {
                self.advance(at);
            }
        }
    }

    fn deliver_most(&mut self, at: usize, astray: u32) {
        let chance = [1.0, 1.0, 0.8, 0.5][self.rng.random_range(0..4)];
        for message in std::mem::take(&mut self.in_flight[at]) {
            match &self.messages[message] {
                Message::Statement(Signed {
                    statement: Statement::Commit(ballot),
                    ..
                }) if ballot.round <= astray => {}
                _ if self.rng.random_bool(chance) => self.deliver(at, message),
                _ => self.in_flight[at].push(message),
            }
        }
    }

    /// Also changes which leaders seem to be down.
    fn change_bodies(&mut self, at: usize, is_scarce: bool) {
        let mut draw = || match is_scarce {
            true => self.rng.random::<u32>() | self.rng.random::<u32>(),
            false => u32::MAX,
        };
        let node = &mut self.nodes[at];
        node.bodies.held = draw() | node.synced_bodies | bit(node.proposal);
        node.bodies.timely = draw();
        node.timing.absent = nodes_of(!draw() & !draw() & !(1 << at));
        node.timing.down = node.timing.absent;
    }

    fn restart(&mut self, at: usize) {
        self.in_flight[at].clear();
        let node = &mut self.nodes[at];
        node.seal = node.result();
        let held = node.bodies.held;
        node.restart();
        // It may fetch the bodies again.
        node.bodies.held |= held * self.rng.random_range(0..=1);
    }

    /// The first time, a node that has externalized seals the ledger. Many slots later its journal lets the slot go. By
    /// then a quorum has gone on with it, and it has the seals of that quorum's honest members in its log.
    fn close(&mut self, at: usize) {
        let sealers = members(self.setting.map.all()).filter(|it| self.nodes[*it].seal.is_some());
        let sealers: Mask = sealers.map(|it| 1 << it).sum();
        let has_gone_on = self
            .setting
            .widest_map()
            .greatest_quorum(sealers | self.setting.liars);
        let node = &mut self.nodes[at];
        if has_gone_on & 1 << at != 0 {
            (node.journal, node.seals_kept) = (Saved::default(), has_gone_on & sealers);
        } else if node.seal.is_none()
            && let Some(value) = node.result()
        {
            node.seal = Some(value);
            let seal = Message::Seal(node.config.node, value);
            self.send(self.live & !(1 << at), seal);
        }
    }

    /// It then follows the slot from behind its fence. Beyond the margin, that is not safe for every intertwined node.
    fn lose_journal(&mut self, at: usize) {
        if self.setting.is_within_margin() {
            let node = &mut self.nodes[at];
            (node.journal, node.config.may_sign) = (Saved::default(), false);
            node.pledge = None;
            self.restart(at);
        }
    }

    /// The liars pledge some value to the node, and it pledges that too if they and its honest sealers are a quorum.
    fn pledge(&mut self, at: usize) {
        let (value, liars) = (self.draw_value(), self.setting.liars);
        for liar in members(liars) {
            self.send(1 << at, Message::Pledge(NodeId(liar as u16), value));
        }
        let sealed =
            members(self.setting.map.all()).filter(|it| self.nodes[*it].seal == Some(value));
        let sealers = nodes_of(sealed.fold(liars, |all, it| all | 1 << it));
        let node = &mut self.nodes[at];
        let said = [node.pledge, node.journal.accepted(), node.seal];
        if node.config.may_sign
            && said.iter().flatten().all(|it| *it == value)
            && node.config.federation.holds_a_quorum(&sealers)
        {
            node.pledge = Some(value);
            node.slot.bind_to(value);
            let pledge = Message::Pledge(node.config.node, value);
            self.send(self.live & !(1 << at), pledge);
        }
    }

    pub fn install_restart(&mut self, at: usize) {
        let Some(restart) = &self.setting.restart else {
            return;
        };
        let mut leaders = Vec::from_iter(restart.federation.voters().iter());
        leaders.insert(0, leaders[at % leaders.len()]);
        let node = &mut self.nodes[at];
        (node.config.federation, node.config.leaders) = (restart.federation.clone(), leaders);
        node.has_installed_restart = true;
        self.restart(at);
    }
}
