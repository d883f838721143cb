//! The rare turns that a slot can take, recorded so that a simulation can tell whether it ever took them.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Path {
    RoundAboveOne,
    /// A round ended before its time, because its ballot was lost.
    RoundCutShort,
    NominationAcceptedByBlockingSet,
    SeveralCandidates,
    CounterAboveOne,
    BallotTimedOut,
    CounterCaughtUp,
    /// We named the ballot of a round above 1.
    BallotLed,
    LeaderFollowed,
    /// We led, and first waited for earlier commit votes to come to light.
    LeaderWaited,
    /// We followed a leader away from the value that we had confirmed as prepared.
    PreparedValueLeft,
    PrepareAcceptedByBlockingSet,
    PreparedPrimeSet,
    /// We accepted the ballot of an early commit vote only thanks to nodes that had left counter 1.
    EarlyVotePrepared,
    CommitVoteAwaitedBody,
    CommitVoteWithdrawn,
    CommitAcceptedByBlockingSet,
}

impl Path {
    pub const ALL: [Path; 17] = [
        Path::RoundAboveOne,
        Path::RoundCutShort,
        Path::NominationAcceptedByBlockingSet,
        Path::SeveralCandidates,
        Path::CounterAboveOne,
        Path::BallotTimedOut,
        Path::CounterCaughtUp,
        Path::BallotLed,
        Path::LeaderFollowed,
        Path::LeaderWaited,
        Path::PreparedValueLeft,
        Path::PrepareAcceptedByBlockingSet,
        Path::PreparedPrimeSet,
        Path::EarlyVotePrepared,
        Path::CommitVoteAwaitedBody,
        Path::CommitVoteWithdrawn,
        Path::CommitAcceptedByBlockingSet,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Path::RoundAboveOne => "nomination round above 1",
            Path::RoundCutShort => "nomination round cut short",
            Path::NominationAcceptedByBlockingSet => "nomination accepted by a blocking set",
            Path::SeveralCandidates => "several candidates",
            Path::CounterAboveOne => "ballot counter above 1",
            Path::BallotTimedOut => "ballot timed out",
            Path::CounterCaughtUp => "counter or round caught up with a blocking set",
            Path::BallotLed => "later ballot named by its leader",
            Path::LeaderWaited => "leader waited for earlier commit votes",
            Path::PreparedValueLeft => "prepared value left for a leader's",
            Path::LeaderFollowed => "later leader's ballot followed",
            Path::PrepareAcceptedByBlockingSet => "prepare accepted by a blocking set",
            Path::PreparedPrimeSet => "two values accepted as prepared",
            Path::EarlyVotePrepared => "early vote prepared by those who left ballot 1",
            Path::CommitVoteAwaitedBody => "commit vote awaited the body",
            Path::CommitVoteWithdrawn => "commit vote withdrawn",
            Path::CommitAcceptedByBlockingSet => "commit accepted by a blocking set",
        }
    }

    fn bit(self) -> u32 {
        1 << self as u32
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Paths(u32);

impl Paths {
    pub fn insert(&mut self, path: Path) {
        self.0 |= path.bit();
    }

    pub fn contains(&self, path: Path) -> bool {
        self.0 & path.bit() != 0
    }

    pub fn iter(&self) -> impl Iterator<Item = Path> + use<> {
        let paths = *self;
        Path::ALL
            .into_iter()
            .filter(move |path| paths.contains(*path))
    }
}

impl std::ops::BitOr for Paths {
    type Output = Paths;
    fn bitor(self, other: Paths) -> Paths {
        Paths(self.0 | other.0)
    }
}
