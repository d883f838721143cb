//! The trellis-lab program: load, faults, liars, checker and simulator.
