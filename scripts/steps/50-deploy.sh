need prometheus prometheus
need systemd-analyze systemd
need python3 python3
build

promtool check config deploy/prometheus.yml
promtool test rules deploy/alerts.test.yml

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# `verify` wants the program to exist, and reports a mistyped setting without failing.
sed "s|/usr/local/bin|$TRELLIS_BIN|" deploy/trellis.service >"$scratch/trellis.service"
complaints=$(systemd-analyze verify "$scratch/trellis.service" 2>&1)
if grep trellis.service <<<"$complaints"; then exit 1; fi
systemd-analyze security --offline=true --threshold=20 "$scratch/trellis.service" | tail -1

python3 scripts/scrape_devnet.py "$scratch"
