need prometheus prometheus
need systemd-analyze systemd
need python3 python3
lane devnet
build

promtool check config deploy/prometheus.yml
promtool test rules deploy/alerts.test.yml

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# `verify` wants the program to exist, and reports a mistyped setting without failing.
for unit in trellis.service trellis-gateway.service; do
  sed "s|/usr/local/bin|$TRELLIS_BIN|" "deploy/$unit" >"$scratch/$unit"
  complaints=$(systemd-analyze verify "$scratch/$unit" 2>&1)
  if grep "$unit" <<<"$complaints"; then exit 1; fi
  systemd-analyze security --offline=true --threshold=20 "$scratch/$unit" | tail -1
done

python3 scripts/scrape_devnet.py "$scratch"
