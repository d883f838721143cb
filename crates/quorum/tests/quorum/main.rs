mod analysis_matches_brute_force;
mod circuit_matches_definitions;
mod random;
