//! The same as `main.rs`, with accounts that are opened in version 2 of the records.

mod a_base_begins_the_books;
mod a_block_is_owed_until_it_is_posted;
mod a_frozen_customer_never_pays_under_a_guard;
mod a_refusal_takes_one_ledger;
mod accounts_share_only_their_pools_money;
mod answers_rest_on_the_present;
mod appends_are_compact;
mod appends_in_flight_only_make_others_wait;
mod copies_agree_whatever_is_restored;
mod credits_wait_for_their_reviews;
mod deposits_are_credited_once;
mod every_answer_was_true;
mod merchants;
mod network;
mod nothing_gets_around_the_gate;
mod only_a_result_ends_a_transfer;
mod partners_keep_to_the_terms;
mod payouts_pay_each_row_once;
mod recalls_lock_and_return_once;
mod records_are_secret_and_provable;
mod requests_and_holds_are_paid_in_time_or_never;
mod rows_are_fetched_ahead;
mod rules_hold_at_every_copy;
mod scene;
mod stolen_keys_stop_no_posting;
