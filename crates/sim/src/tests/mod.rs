//! Tests of the oracles themselves.

mod bench;
mod each_oracle_for_accounts_fires;
mod the_model_holds_at_the_bounds_of_accounts;
