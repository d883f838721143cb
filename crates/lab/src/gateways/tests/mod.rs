mod doctored_records_fail;
mod orders_are_as_described;
mod sound_run;
mod waits_are_held_to_their_bounds;
