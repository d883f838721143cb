mod accounts_are_replayed;
mod doctored_records_fail;
mod outages_are_held_to_the_promises;
mod sound_run;
