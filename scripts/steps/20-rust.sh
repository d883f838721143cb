need softhsm2-util softhsm2
build
cargo test --release --workspace --locked --no-fail-fast
