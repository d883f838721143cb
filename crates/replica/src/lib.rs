//! A whole node as a state machine.
