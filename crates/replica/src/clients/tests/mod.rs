mod a_stall_is_no_rush;
mod rations_are_fair_and_fit;
