#!/usr/bin/env bash
# Runs one workload on networks of several sizes, for plot_scaling.py: measure_scaling.sh DIR RATE SIZE... [-- LAB OPTIONS]
# RATE scales the peak of 6,000 payments a second, and $TIME its ten minutes.
# Each run leaves only DIR/SIZE-RATE.json and its .log.
set -euo pipefail
cd "$(dirname "$0")/.."
out=$1 rate=$2 sizes=()
shift 2
while (($#)) && [[ $1 != -- ]]; do sizes+=("$1") && shift; done
(($# == 0)) || shift
mkdir -p "$out"

for size in "${sizes[@]}"; do
  run=$out/$size-$rate
  case $size in
    14) network=networks/small.toml ;;
    130) network=networks/meridian.toml ;;
    *) network=$out/$size.toml && python3 scripts/make_network.py "$size" >"$network" ;;
  esac
  # A run that misses its bound on the wait still has its costs.
  {
    uptime
    "${LAB:-target/release/trellis-lab}" run --network "$network" --workload workloads/peak.toml \
      --rate "$rate" --wallets 0.05 --time "${TIME:-0.05}" --out "$run" "$@" || true
    uptime
  } >"$run.log" 2>&1
  mv "$run/report.json" "$run.json"
  rm -r "$run"
done
