#!/usr/bin/env bash
# Runs a steady load on networks of several sizes in the simulator, for plot_traffic.py: simulate_scaling.sh DIR SIZE...
# Each run leaves DIR/SIZE.json. At 1,000 validators it takes one core for 17 minutes, and 22 GB.
set -euo pipefail
cd "$(dirname "$0")/.."
out=$1
shift
mkdir -p "$out"

for size in "$@"; do
  case $size in
    14) network=networks/small.toml ;;
    130) network=networks/meridian.toml ;;
    *) network=$out/$size.toml && python3 scripts/make_network.py "$size" >"$network" ;;
  esac
  target/release/examples/traffic "$network" --rate 1000 \
    --idle-ms 2500 --warm-up-ms 1500 --measure-ms 2000 >"$out/$size.json"
done
