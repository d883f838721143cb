# What the steps of scripts/test share. Sourced, never run.
# shellcheck shell=bash

# Where cargo leaves the two programs.
export TRELLIS_BIN=${CARGO_TARGET_DIR:-$PWD/target}/release

# need PROGRAM PACKAGE...: installs the Debian packages, unless the program is there already.
need() {
  local program=$1 as_root=()
  shift
  if command -v "$program" >/dev/null; then return; fi
  if ! command -v apt-get >/dev/null; then
    echo "the tests need $program; install it (Debian calls it: $*)" >&2
    return 1
  fi
  if ((EUID != 0)); then as_root=(sudo); fi
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

# Builds trellis and trellis-lab into $TRELLIS_BIN.
build() {
  need cc build-essential
  cargo build --release --workspace --locked
}
