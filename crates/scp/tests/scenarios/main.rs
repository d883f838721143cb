//! One node is told things, and must answer with exactly the right statement, and not a sender too soon.

mod commit;
mod counters;
mod early_ballot;
mod early_vote;
mod evidence;
mod good_path;
mod missing_bodies;
mod node;
mod nomination;
mod notation;
mod operators;
mod prepared;
mod restart_and_roles;
mod rotation;
mod statements;
