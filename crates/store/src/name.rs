//! Every file that a store's folder can hold.

use std::fmt;

use crate::span::Span;

const DRAFT: &str = ".draft";
/// Comes before the number of segments in a file that has several.
const WIDTH: &str = "-x";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    /// The genesis document.
    Genesis,
    /// A run of chunks of the first outputs.
    GenesisOutputs(u64),
    /// The same, with the spent ones left out. The archive has them all.
    PackedGenesis(u64),
    /// A segment of the log.
    Log(u64),
    /// Which ledgers of this volume the archive has, and where.
    Catalog(u64),
    /// Which archive the catalog is about.
    ArchiveIdentity,
    /// The seals on changes of the trust map, from segments that were pruned.
    KeptSeals,
    /// The commit certificates that make up for missing seals on this ledger, which changed the trust map.
    Commits(u64),
    /// The signed edit by which a firm changed its keys in this ledger.
    ChangeOfKeys(u64),
    /// The header of each ledger of this volume, and its place in the log.
    LedgerIndex(u64),
    /// The place of its seals.
    SealIndex(u64),
    /// The state that this ledger left.
    Checkpoint(u64),
    /// A segment of outputs, every one of them.
    Outputs(u64),
    /// One segment of outputs or several, with the spent ones left out.
    Packed(Span),
    /// One of the vote journal's two files.
    Votes(u64),
    /// The journal's mark. It belongs in another folder, so no listing has it.
    VoteMark,
    /// An empty file, which says that this chunk of the genesis must be fetched before the node goes on.
    WantedChunk(u64),
    /// Likewise for an unspent output, whose ledger must be fetched.
    WantedOutput(u64),
    /// What version 0.1.0 left instead. A start removes it, and the damage is found again.
    WantedLedger(u64),
    /// The state and the manifest of the snapshot of this ledger.
    Snapshot(u64),
    /// Says which snapshot is being fetched.
    Staging,
    /// A packed file of that snapshot's outputs.
    Staged(Span),
    /// Its last segment, which is not packed.
    StagedTail,
    /// Its state and manifest. They are written last, and the next start installs it.
    FetchedSnapshot,
}

impl Name {
    fn parts(self) -> (&'static str, Option<u64>) {
        match self {
            Name::Genesis => ("genesis", None),
            Name::GenesisOutputs(number) => ("genesis-outputs", Some(number)),
            Name::PackedGenesis(number) => ("packed-genesis-outputs", Some(number)),
            Name::Log(number) => ("log", Some(number)),
            Name::Catalog(number) => ("archive-catalog", Some(number)),
            Name::ArchiveIdentity => ("archive-identity", None),
            Name::KeptSeals => ("kept-seals", None),
            Name::Commits(number) => ("commits", Some(number)),
            Name::ChangeOfKeys(number) => ("change-of-keys", Some(number)),
            Name::LedgerIndex(number) => ("ledger-index", Some(number)),
            Name::SealIndex(number) => ("seal-index", Some(number)),
            Name::Checkpoint(number) => ("checkpoint", Some(number)),
            Name::Outputs(number) => ("outputs", Some(number)),
            Name::Packed(span) => ("packed-outputs", Some(span.first)),
            Name::Votes(number) => ("votes", Some(number)),
            Name::VoteMark => ("votes-mark", None),
            Name::WantedChunk(number) => ("wanted-chunk", Some(number)),
            Name::WantedOutput(number) => ("wanted-output", Some(number)),
            Name::WantedLedger(number) => ("wanted-ledger", Some(number)),
            Name::Snapshot(number) => ("snapshot", Some(number)),
            Name::Staging => ("staging", None),
            Name::Staged(span) => ("staged-outputs", Some(span.first)),
            Name::StagedTail => ("staged-tail", None),
            Name::FetchedSnapshot => ("fetched-snapshot", None),
        }
    }

    pub fn number(self) -> Option<u64> {
        self.parts().1
    }

    pub fn parse(text: &str) -> Option<Name> {
        use Name::*;
        if let Some((single, width)) = text.split_once(WIDTH) {
            let widened = |span: Span| {
                Span::around(span.first)
                    .find(|it| it.first == span.first && width.parse() == Ok(it.width))
            };
            return match Name::parse(single)? {
                Packed(span) => widened(span).map(Packed),
                Staged(span) => widened(span).map(Staged),
                _ => None,
            };
        }
        let Some((stem, Ok(number))) = text
            .rsplit_once('-')
            .map(|(stem, number)| (stem, number.parse()))
        else {
            return [
                Genesis,
                ArchiveIdentity,
                KeptSeals,
                Staging,
                StagedTail,
                FetchedSnapshot,
            ]
            .into_iter()
            .find(|name| name.parts().0 == text);
        };
        let numbered: [fn(u64) -> Name; _] = [
            GenesisOutputs,
            PackedGenesis,
            Log,
            Catalog,
            Commits,
            ChangeOfKeys,
            LedgerIndex,
            SealIndex,
            Checkpoint,
            Outputs,
            |segment| Packed(Span::single(segment)),
            Votes,
            WantedChunk,
            WantedOutput,
            WantedLedger,
            Snapshot,
            |segment| Staged(Span::single(segment)),
        ];
        numbered
            .into_iter()
            .map(|name| name(number))
            .find(|name| name.parts().0 == stem)
    }

    /// What the file is called until it is whole.
    pub fn draft(self) -> String {
        format!("{self}{DRAFT}")
    }

    pub fn is_draft(text: &str) -> bool {
        text.strip_suffix(DRAFT).and_then(Name::parse).is_some()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.parts() {
            (stem, Some(number)) => write!(f, "{stem}-{number:08}")?,
            (stem, None) => f.write_str(stem)?,
        }
        match self {
            Name::Packed(span) | Name::Staged(span) if span.width > 1 => {
                write!(f, "{WIDTH}{}", span.width)
            }
            _ => Ok(()),
        }
    }
}
