//! The `trellis-lab` program.

fn main() {}
