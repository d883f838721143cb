//! Short runs of real processes under load, each with one kind of fault. Every run must pass the lab's checker, which
//! holds all that clients were told against the ledgers, and each test adds what is particular to its fault.

mod cut_off_nodes_stall;
mod killed_nodes_come_back;
mod liars_cost_only_time;
mod run;
mod short_nodes_come_back;
mod slow_disks_cost_only_time;
