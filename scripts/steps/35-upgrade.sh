# Set TRELLIS_OLD to an older `trellis` to upgrade from it. Otherwise this build is the older one. The newer is a test build.
build
cargo_test --test as_a_user -- under_load:: --nocapture --test-threads 1
