//! The rare turns that a slot can take, recorded so that a simulation can tell whether it ever took them.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Path {
    RoundAboveOne,
    TimedOut,
    AbsentLeaderSkipped,
    RequestJoined,
    ValueCarriedOver,
    CertificateReceived,
    ForgedVoteDropped,
    AcceptedWithoutCertificate,
    PreparedWithoutCertificate,
    SkippedPastLocks,
}

impl Path {
    pub const ALL: [Path; 10] = [
        Path::RoundAboveOne,
        Path::TimedOut,
        Path::AbsentLeaderSkipped,
        Path::RequestJoined,
        Path::ValueCarriedOver,
        Path::CertificateReceived,
        Path::ForgedVoteDropped,
        Path::AcceptedWithoutCertificate,
        Path::PreparedWithoutCertificate,
        Path::SkippedPastLocks,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Path::RoundAboveOne => "round above 1",
            Path::TimedOut => "round timed out",
            Path::AbsentLeaderSkipped => "absent leader skipped",
            Path::RequestJoined => "blocking set's request joined",
            Path::ValueCarriedOver => "prepared value carried into a later round",
            Path::CertificateReceived => "certificate taken from a peer",
            Path::ForgedVoteDropped => "vote with a bad signature dropped",
            Path::AcceptedWithoutCertificate => "value accepted on a blocking set's word",
            Path::PreparedWithoutCertificate => "value prepared on a blocking set's word",
            Path::SkippedPastLocks => "rounds skipped past a blocking set's locks",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Paths(u32);

impl Paths {
    pub fn insert(&mut self, path: Path) {
        self.0 |= 1 << path as u32;
    }

    pub fn contains(&self, path: Path) -> bool {
        self.0 & 1 << path as u32 != 0
    }

    pub fn iter(&self) -> impl Iterator<Item = Path> + use<> {
        let paths = *self;
        Path::ALL.into_iter().filter(move |it| paths.contains(*it))
    }
}

impl std::ops::BitOr for Paths {
    type Output = Paths;
    fn bitor(self, other: Paths) -> Paths {
        Paths(self.0 | other.0)
    }
}
