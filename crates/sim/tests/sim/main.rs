//! Named scenarios in the simulator. Every promise is checked throughout each, whatever else it asserts.

mod answers_stay_true;
mod consortium;
mod controls_must_fork;
mod crashes_lose_nothing;
mod cut_off_nodes_send_clients_away;
mod drawn_runs_hold;
mod far_statements_are_judged;
mod go_betweens_fail_only_their_firm;
mod laggards_come_back;
mod left_out_lanes_say_so;
mod liars_achieve_nothing;
mod liars_cannot_spend_what_others_need;
mod liars_cost_a_round_or_two;
mod lost_memory_is_fenced;
mod members_change_under_faults;
mod old_maps_strand_nobody;
mod only_a_rush_is_refused;
mod only_the_guilty_are_passed_over;
mod partitions_only_cost_time;
mod review_old_sets_and_clocks;
mod review_one_liar_halts;
mod review_receipts;
mod speed_returns;
mod spent_credit_hides_no_old_disk;
mod stage;
