//! Threads, links, the HTTP API, metrics and the console.
