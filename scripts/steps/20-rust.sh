build
cargo test --release --workspace --locked --no-fail-fast
