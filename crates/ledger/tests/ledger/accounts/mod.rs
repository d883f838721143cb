//! The promises of settlement accounts.

mod a_guarded_append_never_follows_a_freeze;
mod a_quorum_replaces_a_lost_key;
mod a_stale_writer_gets_nothing_accepted;
mod malformed_actions_are_refused;
mod network;
mod no_account_crowds_out_another;
mod only_sponsors_open_and_rekey;
mod protocol_2_comes_by_a_motion;
mod settlement_matches_a_plain_model;
mod stored_accounts_cannot_be_altered;
mod transfers_settle_whole_or_not_at_all;
mod vectors;
mod wallets_deal_with_accounts;

pub use vectors::{guards, vectors};
mod money_goes_only_to_keys_with_a_holder;
