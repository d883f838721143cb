//! Counts of what runs did, above all of the rare things: a fault that never bites tests nothing.

use std::collections::BTreeMap;

use serde::Serialize;
use trellis_scp::Path;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub runs: u64,
    pub ledgers: u64,
    pub faults_done: u64,
    /// Drawn losses of a disk or a firm that would have exceeded the margins, on top of what else was wrong.
    pub faults_skipped: u64,
    pub payments_confirmed: u64,
    pub final_answers: u64,
    pub turns: u64,
    pub messages: u64,
    /// Of those.
    pub acknowledgements: u64,
    /// By a node itself, to drop their backlog.
    pub links_ended: u64,
    /// Runs that left some nodes intact, and so had to show progress.
    pub runs_healed: u64,
    /// The longest that any took to show it, with its seed.
    pub slowest_recovery_ms: (u64, u64),
    /// How many runs reached each rare path at a node that is held to the promises.
    pub paths: BTreeMap<&'static str, u64>,
}

/// Rare paths outside SCP, which counts its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RarePath {
    CrashInTurn,
    CrashInRecovery,
    CrashInMaintenance,
    StoppedByFullDisk,
    GenesisFetched,
    JournalLost,
    VotedAfterAmnesia,
    OldDiskExposed,
    LedgerFetched,
    BatchFetched,
    StatementRelayed,
    EvidenceKept,
    PaymentPassedOver,
    CopyConfirmed,
    Rejected,
    Expired,
    BlockableByLiars,
    EditRefused,
    MapChanged,
    MapChangedInFault,
    DiskLostInBlackout,
    AmnesiaOverridden,
    FirmDeparted,
    KeyRotated,
    FirmAdmitted,
    FirmExpelled,
    SnapshotFetched,
    RulebookAmended,
    ProtocolUpgraded,
    TransferSettled,
    TransferCancelled,
    TransferLapsed,
    TransferUnfunded,
    AccountRekeyed,
    AppendConflicted,
}

impl RarePath {
    const NAMES: [(RarePath, &'static str); 35] = [
        (RarePath::CrashInTurn, "crash in the middle of a turn"),
        (
            RarePath::CrashInRecovery,
            "crash while recovering from a crash",
        ),
        (
            RarePath::CrashInMaintenance,
            "crash in the middle of maintenance",
        ),
        (RarePath::StoppedByFullDisk, "stopped by a full disk"),
        (RarePath::GenesisFetched, "genesis fetched by an empty node"),
        (RarePath::JournalLost, "vote journal lost"),
        (RarePath::VotedAfterAmnesia, "voted again after amnesia"),
        (RarePath::OldDiskExposed, "old disk exposed by a peer"),
        (RarePath::LedgerFetched, "ledger fetched as history"),
        (RarePath::BatchFetched, "batch fetched"),
        (RarePath::StatementRelayed, "statement relayed"),
        (RarePath::EvidenceKept, "evidence kept against a liar"),
        (
            RarePath::PaymentPassedOver,
            "payment passed over by a ledger",
        ),
        (RarePath::CopyConfirmed, "copy answered as confirmed"),
        (RarePath::Rejected, "payment answered as rejected"),
        (RarePath::Expired, "payment answered as expired"),
        (
            RarePath::BlockableByLiars,
            "intertwined nodes that liars can block",
        ),
        (RarePath::EditRefused, "trust edit refused"),
        (RarePath::MapChanged, "trust map changed"),
        (
            RarePath::MapChangedInFault,
            "trust map changed during a fault",
        ),
        (
            RarePath::DiskLostInBlackout,
            "disk lost or rotten in a blackout",
        ),
        (
            RarePath::AmnesiaOverridden,
            "amnesia overridden by the operator",
        ),
        (RarePath::FirmDeparted, "firm left for good"),
        (RarePath::KeyRotated, "validator key rotated"),
        (RarePath::FirmAdmitted, "firm admitted"),
        (RarePath::FirmExpelled, "firm expelled"),
        (RarePath::SnapshotFetched, "snapshot fetched"),
        (RarePath::RulebookAmended, "rulebook amended"),
        (RarePath::ProtocolUpgraded, "protocol upgraded"),
        (RarePath::TransferSettled, "transfer settled"),
        (RarePath::TransferCancelled, "transfer cancelled"),
        (RarePath::TransferLapsed, "transfer lapsed"),
        (RarePath::TransferUnfunded, "transfer unfunded"),
        (RarePath::AccountRekeyed, "account's key replaced"),
        (RarePath::AppendConflicted, "append refused for a conflict"),
    ];
}

impl Tally {
    pub fn reach(&mut self, path: RarePath) {
        self.paths.insert(RarePath::NAMES[path as usize].1, 1);
    }

    pub fn has_reached(&self, path: RarePath) -> bool {
        self.paths.contains_key(RarePath::NAMES[path as usize].1)
    }

    pub fn never_reached(&self) -> Vec<&'static str> {
        let all = Path::ALL
            .map(Path::name)
            .into_iter()
            .chain(RarePath::NAMES.map(|(_, name)| name));
        all.filter(|name| !self.paths.contains_key(name)).collect()
    }

    pub fn add(&mut self, other: &Tally) {
        self.runs += other.runs;
        self.ledgers += other.ledgers;
        self.faults_done += other.faults_done;
        self.faults_skipped += other.faults_skipped;
        self.payments_confirmed += other.payments_confirmed;
        self.final_answers += other.final_answers;
        self.turns += other.turns;
        self.messages += other.messages;
        self.acknowledgements += other.acknowledgements;
        self.links_ended += other.links_ended;
        self.runs_healed += other.runs_healed;
        self.slowest_recovery_ms = self.slowest_recovery_ms.max(other.slowest_recovery_ms);
        other
            .paths
            .iter()
            .for_each(|(name, runs)| *self.paths.entry(name).or_default() += runs);
    }
}
