//! Founding a network without a central party.
//!
//! Each firm runs [`firm`] and publishes the one file that it writes. Each then runs [`genesis`] on the same terms and
//! the same firms' files, which gives the same hash everywhere. Once all have compared that, each runs [`init`].

pub mod firm;
pub mod genesis;
pub mod init;
mod terms;

pub use terms::{AssetTerms, Funds, GenesisFile, Terms};
