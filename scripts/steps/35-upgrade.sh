# Set TRELLIS_OLD to an older `trellis` to upgrade from it. Otherwise this build plays the older one, held back to version 1.
build
cargo test --release --workspace --locked --test as_a_user -- under_load:: --nocapture --test-threads 1
