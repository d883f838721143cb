#!/usr/bin/env bash
# Like `trellis-lab run`, but with the load in three processes, since one cannot decide more than about 140,000 payments a second.
#
#     scripts/measure_capacity.sh OUT --network networks/four.toml --workload workloads/capacity.toml [other options of `plan`]
#
# It needs Linux, where every 127.x.y.z is this machine. LAB names another build of trellis-lab.
set -euo pipefail
lab=${LAB:-target/release/trellis-lab} out=$1
shift
mkdir "$out"
printf '127.0.9.1 nodes all\n' > "$out/hosts.txt"
printf '127.0.9.%s load all\n' 2 3 4 >> "$out/hosts.txt"
"$lab" plan --hosts "$out/hosts.txt" --out "$out" "$@"
"$lab" prepare --plan "$out/plan.json" --host 0 --data "$out/data/0"

# The nodes must first close a few ledgers, and an idle network closes one only every 8 s.
start=$(($(date +%s) + 30)) hosts=()
trap 'kill "${hosts[@]}" 2> /dev/null || true; wait; rm -rf "$out/data"' EXIT
for host in 0 1 2 3; do
    # A load host needs only the genesis, which would take as long to make again.
    mkdir -p "$out/data/$host/trellis-lab-data"
    ((host == 0)) || cp "$out/data/0/trellis-lab-data/prepared" "$out/data/$host/trellis-lab-data"
    "$lab" host --plan "$out/plan.json" --host "$host" --data "$out/data/$host" --out "$out/results/$host" --start "$start" &
    hosts+=($!)
done
wait "${hosts[@]:1}"
"$lab" check --plan "$out/plan.json" --out "$out" "$out/results"
