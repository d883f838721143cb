//! A deterministic simulator of a firm's gateways. It runs the engine and the private log as they are shipped, in virtual time,
//! over a database and folders that fail, go back and come back.

mod campaign;
mod chain;
mod client;
mod clock;
mod database;
mod driver;
mod folder;
mod losses;
#[path = "../../../books/tests/books/network.rs"]
mod network;
mod oracles;
mod store;
mod twin;
mod waits;
mod world;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
