mod analysis_matches_brute_force;
mod circuit_matches_definitions;
mod random;
mod sets_behave_as_defined;
