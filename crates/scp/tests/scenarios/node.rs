//! The node under test. Unless a test says otherwise it is node 0 of five that all trust four of the five, so three
//! peers complete its quorum and two block it. It holds the bodies of `x`, `y` and `z`, but not of `m` or `n`.

use std::sync::Arc;

use trellis_quorum::{Fbas, NodeId, QuorumSet};
use trellis_scp::{Ballot, BallotStatement, Config, Path, Saved, Slot, Timing};

use crate::notation::{statement, value, values};

pub const TIMING: Timing = Timing {
    led_rounds: 0,
    first_round_ms: 600,
    round_increment_ms: 200,
    first_ballot_ms: 1000,
    ballot_increment_ms: 500,
    max_ms: 4000,
};

pub fn trusts(threshold: usize, nodes: &[u16]) -> QuorumSet {
    QuorumSet::flat(threshold, nodes.iter().copied().map(NodeId))
}

pub fn network(quorum_sets: Vec<QuorumSet>) -> Config {
    Config {
        fbas: Arc::new(Fbas::new(quorum_sets)),
        node: NodeId(0),
        voting: true,
        timing: TIMING,
    }
}

pub fn mesh(threshold: usize, size: u16) -> Config {
    network(vec![
        QuorumSet::flat(threshold, (0..size).map(NodeId));
        size.into()
    ])
}

pub fn plain() -> Config {
    mesh(4, 5)
}

pub fn early() -> Config {
    led(1)
}

pub fn led(led_rounds: u32) -> Config {
    Config {
        timing: Timing {
            led_rounds,
            ..TIMING
        },
        ..plain()
    }
}

pub struct Node {
    pub slot: Slot,
    config: Config,
    now_ms: u64,
    saved: Option<Saved>,
}

impl Node {
    pub fn new(config: Config) -> Node {
        Node {
            slot: Slot::new(config.clone(), 0),
            config,
            now_ms: 0,
            saved: None,
        }
        .with_bodies()
    }

    /// A node whose last statement was `text`.
    pub fn at(text: &str) -> Node {
        Node::new(plain()).having_said(text)
    }

    pub fn having_said(mut self, text: &str) -> Node {
        let statement = statement(text);
        let confirmed_prepared = match statement.ballot {
            Some(BallotStatement::Prepare {
                ballot,
                high_counter: counter @ 1..,
                ..
            }) => Some(Ballot { counter, ..ballot }),
            _ => None,
        };
        self.saved = Some(Saved {
            statement,
            confirmed_prepared,
            passed_first_ballot: false,
        });
        self.restarted()
    }

    /// Keeps only what went through the disk.
    pub fn restarted(mut self) -> Node {
        let bytes = borsh::to_vec(self.saved.as_ref().unwrap()).unwrap();
        self.slot = Slot::restore(
            self.config.clone(),
            borsh::from_slice(&bytes).unwrap(),
            self.now_ms,
        );
        self.with_bodies()
    }

    fn with_bodies(mut self) -> Node {
        values("xyz")
            .into_iter()
            .for_each(|value| self.slot.validated(value));
        self
    }

    pub fn led_by(mut self, leaders: &[u16]) -> Node {
        self.slot
            .set_leaders(leaders.iter().copied().map(NodeId).collect(), 0);
        self
    }

    /// Hears the senders one at a time, and must keep quiet until the last.
    #[track_caller]
    pub fn hears(&mut self, senders: &[u16], text: &str) -> &mut Node {
        for sender in senders {
            self.is_quiet().hears_at_once(&[*sender], text);
        }
        self
    }

    /// Hears all the senders before any rule runs.
    pub fn hears_at_once(&mut self, senders: &[u16], text: &str) -> &mut Node {
        senders.iter().for_each(|sender| {
            self.slot
                .receive(NodeId(*sender), &statement(text))
                .unwrap()
        });
        self
    }

    pub fn proposes(&mut self, letter: char) -> &mut Node {
        self.slot.propose(value(letter));
        self
    }

    pub fn gets_body(&mut self, letter: char) -> &mut Node {
        self.slot.validated(value(letter));
        self
    }

    pub fn at_time(&mut self, now_ms: u64) -> &mut Node {
        self.now_ms = now_ms;
        self
    }

    #[track_caller]
    pub fn times_out(&mut self) -> &mut Node {
        let deadline = self.slot.next_deadline().expect("a timer is running");
        self.at_time(deadline - 1).is_quiet().at_time(deadline)
    }

    #[track_caller]
    pub fn says(&mut self, text: &str) -> &mut Node {
        self.slot.advance(self.now_ms);
        let saved = self.slot.take_statement().expect("the node speaks");
        assert_eq!(saved.statement, statement(text));
        assert_eq!(saved.statement.check(), Ok(()));
        assert!(
            !self
                .saved
                .as_ref()
                .is_some_and(|before| before.statement.contradicts(&saved.statement))
        );
        self.saved = Some(saved);
        self
    }

    #[track_caller]
    pub fn is_quiet(&mut self) -> &mut Node {
        self.slot.advance(self.now_ms);
        assert_eq!(self.slot.take_statement(), None);
        self
    }

    #[track_caller]
    pub fn has_deadline(&mut self, deadline: Option<u64>) -> &mut Node {
        assert_eq!(self.slot.next_deadline(), deadline);
        self
    }

    #[track_caller]
    pub fn wants(&mut self, letters: &str) -> &mut Node {
        assert_eq!(self.slot.wanted(), values(letters));
        self
    }

    #[track_caller]
    pub fn took(&mut self, paths: &[Path]) -> &mut Node {
        assert_eq!(self.slot.paths().iter().collect::<Vec<_>>(), paths);
        self
    }
}
