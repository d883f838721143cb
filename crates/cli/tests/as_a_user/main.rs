//! The `trellis` program and the wallet library, used as their documents say, against real processes.

mod a_cursor_outlasts_its_ledger;
mod a_frozen_node_costs_a_wallet_little;
mod a_halted_network_restarts_by_the_guide;
mod a_stalled_node_hides_no_payment;
mod beat;
mod devnet_cleans_up_and_continues;
mod dust_hides_no_money;
mod founding_follows_the_guide;
mod guide;
mod harness;
mod keys_stay_in_hardware;
mod meridian_restarts;
mod next_version;
mod rules_change_by_the_guide;
mod under_load;
mod wallet_commands;
mod wallet_pays_exactly_once;
mod wallets;
