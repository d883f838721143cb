//! The promises of settlement accounts.

mod a_stale_writer_gets_nothing_accepted;
mod network;
mod only_sponsors_open_and_rekey;
mod transfers_settle_whole_or_not_at_all;
mod wallets_deal_with_accounts;
