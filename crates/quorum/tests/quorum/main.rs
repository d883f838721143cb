mod circuit_matches_definitions;
mod random;
