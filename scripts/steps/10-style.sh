need cc build-essential
cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
cargo fmt --all --check
# In a folder of its own, since Cargo locks the one that it builds in.
nice cargo clippy --target-dir "${CARGO_TARGET_DIR:-target}/clippy" --release --workspace --all-targets --locked -- -D warnings
