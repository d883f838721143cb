//! What can go wrong, other than lies. Machines are numbered as their nodes are, and second twins come last.

use trellis_replica::{HistoryReply, Message};
use trellis_scp::Kind;

use super::rng::SeededRng;

const YEAR_MS: u64 = 365 * 86_400_000;
/// Longer than any run.
pub const HUNG_MS: u64 = YEAR_MS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// With a fuse, each machine dies by itself, in the middle of that many-th write from now.
    Crash {
        machines: Vec<usize>,
        fuse: Option<u64>,
        disk: Aftermath,
    },
    /// A copy of the disk is taken when the fault begins. When it ends, the machine crashes and gets that copy back.
    OldDisk(usize),
    /// The same, but the vote mark is put back too, as by an image of the whole machine. Only a peer can expose that.
    OldMachine(usize),
    FullDisk {
        machine: usize,
        room: u64,
    },
    /// One sync of a file fails, after this many more. What it should have written stays in the cache, as if it had.
    FailedSync {
        machine: usize,
        after: u64,
    },
    /// Of each thousand syncs of these machines, `per_mille` take `sync_ms`. One that is under way ends with the fault, so
    /// [`HUNG_MS`] makes a disk that hangs.
    SlowDisk {
        machines: Vec<usize>,
        sync_ms: u64,
        per_mille: u64,
    },
    Damage(usize, Damage),
    /// Every machine of this machine's firm stops for good. Neither ending the fault nor healing brings them back.
    Depart(usize),
    Pause(usize),
    Skew {
        machine: usize,
        ahead_ms: i64,
    },
    /// The same for machines that share a bad source of time.
    WrongClocks {
        machines: Vec<usize>,
        ahead_ms: i64,
    },
    /// Nothing gets from the first of a pair to the second. If that is `noticed`, both see their link go down.
    Cut {
        pairs: Vec<(usize, usize)>,
        noticed: bool,
    },
    /// Applies to what these machines send. Each message draws a delay of its own, so they overtake each other.
    Lag {
        machines: Vec<usize>,
        most_delay_ms: u64,
        loss_percent: u64,
        repeat_percent: u64,
    },
    /// Packets on their way to these machines are lost. As in TCP, each is sent again after a timeout that doubles, and its
    /// connection waits for it.
    LosePackets {
        machines: Vec<usize>,
        percent: u64,
    },
    /// All that these machines send arrives this much later.
    Delay {
        machines: Vec<usize>,
        ms: u64,
    },
    /// The proposals that these machines send, and nothing else, arrive this much later.
    Dawdle {
        machines: Vec<usize>,
        ms: u64,
    },
    /// These machines receive everything but one kind of message, which stops a slot at a chosen step.
    Deaf {
        machines: Vec<usize>,
        to: Topic,
    },
    /// These machines are left with this many thousandths of a core. This and the next need a plan with hardware.
    Starve {
        machines: Vec<usize>,
        millicores: u64,
    },
    /// These machines are left with this much bandwidth, each way.
    Throttle {
        machines: Vec<usize>,
        kbit_s: u64,
    },
}

/// Names a fault that has begun, so that it can be ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(pub(crate) u64);

/// What befalls one file that was safely on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlippedBit,
    /// Up to a few pages read as zeros.
    BlankStretch,
    /// One page cannot be read until it is written to.
    BadSector,
    LostFile,
    /// Twenty flipped bits, all in the log of ledgers.
    RottenLog,
}

/// What a crash leaves of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// Only the process died. What it had not synced can still be lost to a later power cut.
    Kept,
    Synced,
    Torn,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    Batches,
    /// Requests for batches. To lose them all is as if the batches were too large to fetch in time.
    Fetches,
    Proposals,
    PrepareVotes,
    CommitVotes,
    /// The same, but acceptances and certificates get through.
    CommitVotesAlone,
    AcceptedCommits,
    Seals,
    RecoveryResponses,
    History,
    /// Every statement in this slot.
    Slot(u64),
    /// Whatever could close this slot: acceptances of its commit, and seals on its ledger or a later one.
    Decision(u64),
    /// The certificates of the slots up to this one, as if every peer had pruned those.
    CertificatesUpTo(u64),
    /// These four are parts of `History`.
    Headers,
    Ledgers,
    SnapshotParts,
    SkippedLedgers,
    /// Voters' word to leaders and neighbours on which batches they hold.
    Acknowledgements,
}

impl Topic {
    /// A statement that is past a step counts as that step too, and a certificate as the statements in it.
    pub fn covers(self, message: &Message) -> bool {
        match (self, message) {
            (
                Topic::Batches,
                Message::Batch(_)
                | Message::Spread { .. }
                | Message::Forwarded(_)
                | Message::Handoff(_),
            )
            | (
                Topic::Fetches,
                Message::WantBatches(_) | Message::WantOutlined(_) | Message::WantAcknowledged(_),
            )
            | (Topic::Acknowledgements, Message::Acknowledgement(_))
            | (Topic::Proposals, Message::Proposal(_) | Message::Outline(_))
            | (
                Topic::Seals,
                Message::Closed { .. } | Message::Seals { .. } | Message::EarlySeal { .. },
            )
            | (Topic::RecoveryResponses, Message::RecoveryResponse(_))
            | (Topic::History, Message::HistoryReply(_)) => true,
            (Topic::CommitVotesAlone, Message::Statement(said)) => {
                said.statement.kind() == Kind::Commit
            }
            (Topic::Slot(slot), Message::Statement(said)) => said.slot == slot,
            (Topic::Slot(slot), Message::Certificate { slot: its, .. }) => *its == slot,
            (Topic::CertificatesUpTo(last), Message::Certificate { slot, .. }) => *slot <= last,
            (Topic::CertificatesUpTo(last), Message::Commits(commits)) => {
                commits.iter().any(|it| it.header.sequence <= last)
            }
            (Topic::Decision(slot), Message::Statement(said)) => {
                said.slot == slot && Topic::AcceptedCommits.covers(message)
            }
            (
                Topic::Decision(slot),
                Message::Closed { header, .. } | Message::Seals { header, .. },
            ) => header.sequence >= slot,
            (Topic::Decision(_), Message::HistoryReply(_))
            | (Topic::Decision(_) | Topic::AcceptedCommits, Message::Pledge(_)) => true,
            (_, Message::HistoryReply(reply)) => matches!(
                (self, &**reply),
                (
                    Topic::Headers,
                    HistoryReply::Headers { .. } | HistoryReply::HeaderRun { .. }
                ) | (
                    Topic::Ledgers,
                    HistoryReply::Ledgers(_) | HistoryReply::Bodies { .. }
                ) | (Topic::SnapshotParts, HistoryReply::SnapshotPart { .. })
                    | (Topic::SkippedLedgers, HistoryReply::EarlierLedgers(_))
            ),
            (Topic::PrepareVotes | Topic::CommitVotes | Topic::AcceptedCommits, _) => {
                let first = match self {
                    Topic::PrepareVotes => Kind::Prepare,
                    Topic::CommitVotes => Kind::Commit,
                    _ => Kind::Accept,
                };
                match message {
                    Message::Statement(said) => said.statement.kind() >= first,
                    Message::Certificate { certificate, .. } => certificate
                        .statements()
                        .any(|it| it.statement.kind() >= first),
                    _ => false,
                }
            }
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Kill,
    CrashInWrite,
    PowerCut,
    Blackout,
    /// A blackout from which some disks come back empty or rotten, and perhaps one firm not at all.
    Disaster,
    Departure,
    EmptyDisk,
    OldDisk,
    /// Or a failed sync.
    FullDisk,
    /// Or a bad sector, which is damage that the disk itself notices.
    FlippedBit,
    Rot,
    Pause,
    Skew,
    WrongClocks,
    Partition,
    OneWayPartition,
    PartialPartition,
    Lag,
    Storm,
    Deaf,
    Starve,
    Throttle,
    /// Slow, stalling or hung.
    SlowDisk,
}

impl FaultKind {
    /// These need a plan with hardware.
    pub const SHORTAGES: [FaultKind; 2] = [FaultKind::Starve, FaultKind::Throttle];

    /// All that any plan can have, but for slow disks, which are drawn apart.
    pub const ALL: [FaultKind; 20] = {
        use FaultKind::*;
        [
            Kill,
            CrashInWrite,
            PowerCut,
            Blackout,
            Disaster,
            Departure,
            EmptyDisk,
            OldDisk,
            FullDisk,
            FlippedBit,
            Rot,
            Pause,
            Skew,
            WrongClocks,
            Partition,
            OneWayPartition,
            PartialPartition,
            Lag,
            Storm,
            Deaf,
        ]
    };

    pub fn draw(self, rng: &mut SeededRng, machine_count: usize) -> Fault {
        let (all, machine) = (0..machine_count, rng.count(0..=machine_count - 1));
        let size = rng.spread(1..=machine_count.max(2) as u64 - 1) as usize;
        let some = rng.some_of(all.clone(), size);
        let (powerless, noticed) = (
            rng.one_of([Aftermath::Synced, Aftermath::Torn]),
            rng.percent(50),
        );
        match self {
            FaultKind::Kill => Fault::Crash {
                machines: vec![machine],
                fuse: None,
                disk: Aftermath::Kept,
            },
            FaultKind::CrashInWrite => {
                let disk = if rng.percent(30) {
                    Aftermath::Kept
                } else {
                    powerless
                };
                Fault::Crash {
                    machines: some,
                    fuse: Some(rng.spread(1..=40) - 1),
                    disk,
                }
            }
            FaultKind::PowerCut => Fault::Crash {
                machines: some,
                fuse: None,
                disk: powerless,
            },
            FaultKind::Departure => Fault::Depart(machine),
            FaultKind::Blackout | FaultKind::Disaster => Fault::Crash {
                machines: all.collect(),
                fuse: None,
                disk: powerless,
            },
            FaultKind::EmptyDisk => Fault::Crash {
                machines: vec![machine],
                fuse: None,
                disk: Aftermath::Empty,
            },
            FaultKind::OldDisk if rng.percent(50) => Fault::OldMachine(machine),
            FaultKind::OldDisk => Fault::OldDisk(machine),
            FaultKind::FullDisk if noticed => Fault::FailedSync {
                machine,
                after: rng.spread(1..=40) - 1,
            },
            FaultKind::FullDisk => Fault::FullDisk {
                machine,
                room: rng.spread(1..=4_000) - 1,
            },
            FaultKind::FlippedBit if noticed => Fault::Damage(machine, Damage::BadSector),
            FaultKind::FlippedBit => Fault::Damage(machine, Damage::FlippedBit),
            FaultKind::Rot => Fault::Damage(
                machine,
                rng.one_of([Damage::BlankStretch, Damage::LostFile, Damage::RottenLog]),
            ),
            FaultKind::Pause => Fault::Pause(machine),
            FaultKind::Skew => Fault::Skew {
                machine,
                ahead_ms: rng.spread(50..=20_000) as i64 * rng.one_of([-1, 1]),
            },
            FaultKind::WrongClocks => Fault::WrongClocks {
                machines: rng.one_of([some, all.collect()]),
                ahead_ms: rng.spread(1_000..=YEAR_MS) as i64 * rng.one_of([-1, 1, 1]),
            },
            FaultKind::Partition => Fault::partition(&some, machine_count, noticed),
            FaultKind::OneWayPartition => {
                let inward = rng.percent(50);
                let pairs = crossing(&some, machine_count)
                    .map(|(a, b)| if inward { (b, a) } else { (a, b) });
                Fault::Cut {
                    pairs: pairs.collect(),
                    noticed: false,
                }
            }
            FaultKind::PartialPartition => {
                let pairs = crossing(&some, machine_count).filter(|_| rng.percent(60));
                Fault::Cut {
                    pairs: pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect(),
                    noticed,
                }
            }
            FaultKind::Lag | FaultKind::Storm => Fault::Lag {
                machines: if self == FaultKind::Lag {
                    some
                } else {
                    all.collect()
                },
                most_delay_ms: rng.spread(10..=3_000),
                loss_percent: rng.one_of([0, 5, 30, 60]),
                repeat_percent: rng.one_of([0, 10]),
            },
            // A calm node of a drawn network needs about ten millicores and a hundred kbit/s.
            FaultKind::Starve => Fault::Starve {
                machines: rng.one_of([some, all.collect()]),
                millicores: rng.spread(1..=100),
            },
            FaultKind::Throttle => Fault::Throttle {
                machines: rng.one_of([some, all.collect()]),
                kbit_s: rng.spread(10..=2_000),
            },
            FaultKind::SlowDisk => {
                let (slow_ms, stall_ms) = (rng.spread(20..=400), rng.spread(500..=5_000));
                let (sync_ms, per_mille) =
                    rng.one_of([(slow_ms, 1_000), (stall_ms, 20), (HUNG_MS, 1_000)]);
                Fault::SlowDisk {
                    machines: rng.one_of([vec![machine], some, all.collect()]),
                    sync_ms,
                    per_mille,
                }
            }
            FaultKind::Deaf => {
                use Topic::*;
                let topics = [
                    Batches,
                    Proposals,
                    PrepareVotes,
                    CommitVotes,
                    AcceptedCommits,
                    Seals,
                    RecoveryResponses,
                    History,
                ];
                let machines = if rng.percent(50) {
                    some
                } else {
                    all.filter(|other| *other != machine).collect()
                };
                Fault::Deaf {
                    machines,
                    to: rng.one_of(topics),
                }
            }
        }
    }
}

impl Fault {
    pub(crate) fn deafens(&self, machine: usize, message: &Message) -> bool {
        matches!(self, Fault::Deaf { machines, to } if to.covers(message) && machines.contains(&machine))
    }

    /// Cuts `side` off from all other machines, both ways.
    pub fn partition(side: &[usize], machine_count: usize, noticed: bool) -> Fault {
        Fault::Cut {
            pairs: crossing(side, machine_count)
                .flat_map(|(a, b)| [(a, b), (b, a)])
                .collect(),
            noticed,
        }
    }
}

fn crossing(side: &[usize], machine_count: usize) -> impl Iterator<Item = (usize, usize)> {
    side.iter().flat_map(move |a| {
        (0..machine_count)
            .filter(|b| !side.contains(b))
            .map(move |b| (*a, b))
    })
}
