//! The document that founds a network. Its hash is the network's identity.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::analysis::KeepGoing;

use crate::freeze::{read_traits, traits_byte};
use crate::trust::{EditSafety, MapError, Refusal, Roster, TrustMap, Verdict};
use crate::{
    AddressError, AssetId, AssetRules, Charter, Domain, Hash, KeySet, OUTPUT_BYTES, Output,
    PublicKey, Rulebook, RulebookError,
};

/// The first outputs are listed by the hashes of chunks of this many, so that each can be fetched and checked alone.
pub const GENESIS_CHUNK_OUTPUTS: u64 = 16_384;

const GENESIS: Domain = Domain::new("trellis/genesis");
pub(crate) const OUTPUTS: Domain = Domain::new("trellis/outputs");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asset {
    pub code: String,
    /// Where wallets put the decimal point. The ledger knows only whole numbers.
    pub decimals: u8,
    /// Whether its issuer can freeze an owner's outputs of it. This never changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub freezable: bool,
    pub issuer: PublicKey,
    /// The total of the asset's first outputs.
    pub supply: u64,
}

impl BorshSerialize for Asset {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let traits = traits_byte(self.decimals, self.freezable);
        BorshSerialize::serialize(&(&self.code, traits, self.issuer, self.supply), writer)
    }
}

impl BorshDeserialize for Asset {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Asset> {
        let code = String::deserialize_reader(reader)?;
        let (decimals, freezable) = read_traits(reader)?;
        let (issuer, supply) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Asset {
            code,
            decimals,
            freezable,
            issuer,
            supply,
        })
    }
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
    #[error(transparent)]
    Rulebook(#[from] RulebookError),
    #[error(
        "a first output names asset {0}, which the genesis does not list, or takes its supply past 2^64"
    )]
    Output(AssetId),
    #[error("the genesis lists the wrong number of chunks for its outputs; assemble it again")]
    Chunks,
    #[error(transparent)]
    Key(#[from] AddressError),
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

    /// The rules that the network starts with. For those in force, ask a [`State`](crate::State).
    pub fn rulebook(&self) -> Rulebook {
        let rules = |asset: &Asset| AssetRules {
            code: asset.code.clone(),
            decimals: asset.decimals,
            freezable: asset.freezable,
            issuer: KeySet::single(asset.issuer),
        };
        Rulebook {
            charter: self.charter.clone(),
            assets: self.assets.iter().map(rules).collect(),
            junk: Default::default(),
            ceilings: Default::default(),
        }
    }

    pub fn asset_id(&self, code: &str) -> Option<AssetId> {
        self.assets
            .iter()
            .position(|asset| asset.code == code)
            .and_then(|position| position.try_into().ok())
    }

    /// Whether it takes a secret to act as each issuer, admin and node. Only a network that is being founded is held to this.
    pub fn check_keys(&self) -> Result<(), GenesisError> {
        let issuers = self.assets.iter().map(|asset| asset.issuer);
        let admins = self.map.firms.iter().map(|firm| firm.admin);
        let nodes = self.map.firms.iter().flat_map(|firm| &firm.nodes);
        for key in issuers.chain(admins).chain(nodes.map(|node| node.key)) {
            key.needing_a_secret()?;
        }
        Ok(())
    }

    /// Whether the document is well formed, and its trust map passes the safety check that every edit must.
    pub fn check_including_safety(&self, keep_going: KeepGoing<'_>) -> Result<(), GenesisError> {
        self.check()?;
        self.check_keys()?;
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
        self.rulebook().check()?;
        if self.chunks.len() as u64 != self.output_count.div_ceil(GENESIS_CHUNK_OUTPUTS) {
            return Err(GenesisError::Chunks);
        }
        Ok(())
    }
}
