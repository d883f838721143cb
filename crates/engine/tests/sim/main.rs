//! A deterministic simulator of a firm's gateways. It runs the engine as it is shipped, in virtual time, over a database that
//! fails, goes back and comes back.

mod campaign;
mod chain;
mod client;
mod clock;
mod database;
mod driver;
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
