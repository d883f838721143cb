//! What a ledger is, and how one follows from the last.
//!
//! Wallets sign [`Payment`]s. A validator packs them into the [`Batch`]es of its lane. A leader lists batches in a
//! [`Proposal`], whose hash is all that agreement sees. [`State::close`] applies the agreed proposal and yields a
//! [`Header`], which each validator signs as its [`Seal`]. Seals and an inclusion proof make a [`Receipt`].
//!
//! `docs/protocol.md` gives every byte.

mod account_rules;
pub mod accounts;
mod actions;
mod address;
mod applied;
mod apply;
mod batch;
mod buckets;
mod ceilings;
mod charter;
mod commit;
mod decisions;
mod early_seal;
mod effects;
mod follower;
mod freeze;
mod genesis;
mod governance;
mod hash;
mod hash_many;
mod hash_short;
mod header;
mod hex_text;
mod junk;
mod key_set;
mod keys;
mod lanes;
mod ledger;
pub mod merkle;
mod name;
mod output;
mod payment;
mod payment_builder;
mod proposal;
mod receipt;
mod rejection;
mod replay;
mod restarts;
mod rulebook;
mod rules;
mod sealed_accounts;
mod sealed_motions;
mod signatures;
mod slots;
pub mod snapshot;
mod spent;
mod state;
pub mod trust;
mod verifier;

pub use address::AddressError;
pub use applied::Applied;
pub use batch::{Batch, BatchError, MAX_NOTICES};
pub use ceilings::Ceilings;
pub use charter::{
    Charter, EARLY_SEALS_PROTOCOL, GUARDS_PROTOCOL, MAX_BATCH_BYTES, MAX_WINDOW, NEWEST_PROTOCOL,
    OWN_KEYS_PROTOCOL, TooSlow,
};
pub use commit::{Backed, Commit, CommitVote};
pub use early_seal::EarlySeal;
pub use freeze::{Freeze, Frozen, MAX_FROZEN_OWNERS};
pub use genesis::{Asset, GENESIS_CHUNK_OUTPUTS, Genesis, GenesisError};
pub use hash::{Domain, Hash};
pub use header::{Header, Seal};
pub use hex_text::HexError;
pub use junk::JunkRules;
pub use key_set::{KeySet, KeySetError, MAX_SIGNERS};
pub use keys::{PublicKey, SecretKey, Signature, verify_each};
pub use ledger::{Confirmation, Ledger, LedgerMismatch, Results};
pub use output::{AssetId, OUTPUT_BYTES, Output};
pub use payment::{
    ACCOUNT_FORMAT, FREEZE_FORMAT, JOINT_FORMAT, MAX_PAYMENT_BYTES, MAX_REFERENCE_BYTES, Malformed,
    Payment, PaymentView, Span, SupplyChange,
};
pub use payment_builder::PaymentBuilder;
pub use proposal::{
    Advice, BatchRef, InvalidProposal, MAX_MANIFEST_BATCHES, Proposal, SlotId, Value,
};
pub use receipt::{Receipt, ReceiptError, ReceiptMaker};
pub use rejection::Rejection;
pub use replay::{Diverged, Summary};
pub use rulebook::{Amendment, AssetRules, MAX_ASSETS, Rulebook, RulebookError};
pub use signatures::{Checked, check_authors, check_batches, check_payments};
pub use spent::SpentBits;
pub use state::{MapChanges, State};
pub use verifier::{Proof, ProofError, Verifier};

/// The canonical bytes of anything that is hashed, signed, sent or stored.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(item: &T) -> Vec<u8> {
    borsh::to_vec(item).expect("writing to memory cannot fail")
}
