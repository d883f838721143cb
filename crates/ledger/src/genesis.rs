//! The document that founds a network. Its hash is the network's identity.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::analysis::KeepGoing;

use crate::trust::{EditSafety, MapError, Refusal, Roster, TrustMap, Verdict};
use crate::{AssetId, Domain, Hash, MAX_BATCH_BYTES, OUTPUT_BYTES, Output, PublicKey};

/// The first outputs are listed by the hashes of chunks of this many, so that each can be fetched and checked alone.
pub const GENESIS_CHUNK_OUTPUTS: u64 = 16_384;
/// No charter can allow a larger ledger, so that messages and buffers have a bound that is known beforehand.
const LARGEST_LEDGER_BYTES: u64 = 48 << 20;

/// No charter can open more slots at once.
pub const MAX_WINDOW: u64 = 32;
/// A slot among distant firms ends within about this time, so slots that begin further apart need not overlap.
const OVERLAP_MS: u64 = 1_000;

const GENESIS: Domain = Domain::new("trellis/genesis");
pub(crate) const OUTPUTS: Domain = Domain::new("trellis/outputs");

/// The network's fixed rules.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Charter {
    /// The least time between ledgers. With 0 the network sets its own pace, and rests while it has nothing to do.
    pub ledger_ms: u64,
    /// The network must stay safe with this many firms lying.
    pub safety_margin: u32,
    /// Firms must stay live with this many others down.
    pub liveness_margin: u32,
    /// How long before its expiry a ledger can first take a payment.
    pub max_lifetime_ms: u64,
    pub max_ledger_bytes: u64,
    /// The most of one ledger that a firm's lanes can take.
    pub max_firm_bytes: u64,
    /// The most slots that may be open at once. See [`Charter::window`].
    pub max_open_slots: u32,
}

impl Charter {
    /// How many slots may be open at once: no more than would begin within a second.
    pub fn window(&self) -> u64 {
        let overlapping = OVERLAP_MS.checked_div(self.ledger_ms).unwrap_or(u64::MAX);
        overlapping.min(self.max_open_slots.into()).max(1)
    }
}

impl Default for Charter {
    fn default() -> Charter {
        Charter {
            ledger_ms: 0,
            safety_margin: 0,
            liveness_margin: 0,
            max_lifetime_ms: 150_000,
            max_ledger_bytes: 32 << 20,
            max_firm_bytes: 12 << 20,
            max_open_slots: 12,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Asset {
    pub code: String,
    /// Where wallets put the decimal point. The ledger knows only whole numbers.
    pub decimals: u8,
    pub issuer: PublicKey,
    /// The total of the asset's first outputs.
    pub supply: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Genesis {
    pub name: String,
    pub close_time_ms: u64,
    pub charter: Charter,
    pub assets: Vec<Asset>,
    pub map: TrustMap,
    pub output_count: u64,
    /// [`Genesis::chunk_hash`] of each chunk of the first outputs. Only the last chunk may be short.
    pub chunks: Vec<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the genesis trust map is unusable: {0}")]
    Map(#[from] MapError),
    #[error(
        "the genesis trust map is refused: {0}; change the quorum sets or the charter's margins"
    )]
    Refused(Refusal),
    #[error(
        "the genesis trust map could not be shown to be safe in time; simplify the quorum sets"
    )]
    Undecided,
    #[error(
        "asset {0:?} needs a code of its own, of 1 to 12 capitals or digits, and at most 18 decimals"
    )]
    Asset(String),
    #[error(
        "a first output names asset {0}, which the genesis does not list, or takes its supply past 2^64"
    )]
    Output(AssetId),
    #[error("the genesis lists the wrong number of chunks for its outputs; assemble it again")]
    Chunks,
    #[error(
        "the charter needs a lifetime of at least a second, 1 to 32 open slots, and 1 MiB <= max_firm_bytes <= max_ledger_bytes <= 48 MiB"
    )]
    Charter,
}

impl Genesis {
    /// The network's identity, to which every payment and statement is bound.
    pub fn hash(&self) -> Hash {
        GENESIS.hash_of(self)
    }

    /// `outputs` are laid end to end, as [`Output::to_bytes`] gives them.
    pub fn chunk_hash(outputs: &[u8]) -> Hash {
        OUTPUTS.hash(outputs)
    }

    /// Sets the first outputs and the supplies that follow from them, and returns the outputs' bytes.
    pub fn fund(&mut self, outputs: &[Output]) -> Result<Vec<u8>, GenesisError> {
        self.assets.iter_mut().for_each(|asset| asset.supply = 0);
        for output in outputs {
            let asset = self
                .assets
                .get_mut(usize::from(output.asset))
                .ok_or(GenesisError::Output(output.asset))?;
            asset.supply = asset
                .supply
                .checked_add(output.amount)
                .ok_or(GenesisError::Output(output.asset))?;
        }
        let bytes: Vec<u8> = outputs.iter().flat_map(Output::to_bytes).collect();
        self.output_count = outputs.len() as u64;
        self.chunks = bytes
            .chunks(GENESIS_CHUNK_OUTPUTS as usize * OUTPUT_BYTES)
            .map(Genesis::chunk_hash)
            .collect();
        Ok(bytes)
    }

    pub fn asset_id(&self, code: &str) -> Option<AssetId> {
        self.assets
            .iter()
            .position(|asset| asset.code == code)
            .and_then(|position| position.try_into().ok())
    }

    /// Whether the document is well formed, and its trust map passes the safety check that every edit must.
    pub fn check_including_safety(&self, keep_going: KeepGoing<'_>) -> Result<(), GenesisError> {
        self.check()?;
        match (EditSafety {
            charter: &self.charter,
            keep_going,
        })
        .judge_genesis(&Roster::new(self.map.clone()))
        {
            Verdict::Endorse => Ok(()),
            Verdict::Refuse(refusal) => Err(GenesisError::Refused(refusal)),
            Verdict::Unknown => Err(GenesisError::Undecided),
        }
    }

    /// Whether the document is well formed. Whether its trust map is safe is a separate, costlier question.
    pub fn check(&self) -> Result<(), GenesisError> {
        self.map.check()?;
        let mut codes = BTreeSet::new();
        for Asset { code, decimals, .. } in &self.assets {
            let plain = (1..=12).contains(&code.len())
                && code
                    .bytes()
                    .all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
            if !plain || *decimals > 18 || !codes.insert(code) {
                return Err(GenesisError::Asset(code.clone()));
            }
        }
        if self.chunks.len() as u64 != self.output_count.div_ceil(GENESIS_CHUNK_OUTPUTS) {
            return Err(GenesisError::Chunks);
        }
        let Charter {
            max_lifetime_ms,
            max_ledger_bytes,
            max_firm_bytes,
            ..
        } = self.charter;
        let sizes = [
            4 * MAX_BATCH_BYTES as u64,
            max_firm_bytes,
            max_ledger_bytes,
            LARGEST_LEDGER_BYTES,
        ];
        let window = u64::from(self.charter.max_open_slots);
        if max_lifetime_ms < 1_000 || !(1..=MAX_WINDOW).contains(&window) || !sizes.is_sorted() {
            return Err(GenesisError::Charter);
        }
        Ok(())
    }
}
