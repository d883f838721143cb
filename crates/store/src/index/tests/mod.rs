//! The indexes against a plain model, on ledgers that the real rules closed.

mod a_budget_costs_only_old_history;
mod chain;
mod large_payments_take_little_memory;
mod reads_match_the_ledgers;
mod survive_loss_and_damage;
mod the_embedded_store_hides_no_trouble;
