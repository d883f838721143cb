mod bad_setups_are_refused;
