need prometheus prometheus
need systemd-analyze systemd
need docker-compose docker-compose
need_postgres
need_node
node_modules tests
build

promtool check config --syntax-only deploy/prometheus.yml
promtool test rules deploy/*alerts.test.yml

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
# `verify` wants the program to exist, and reports a mistyped setting without failing.
for unit in trellis.service trellis-gateway.service; do
  sed "s|/usr/local/bin|$TRELLIS_BIN|" "deploy/$unit" >"$scratch/$unit"
  complaints=$(systemd-analyze verify "$scratch/$unit" 2>&1)
  if grep "$unit" <<<"$complaints"; then exit 1; fi
  systemd-analyze security --offline=true --threshold=20 "$scratch/$unit" | tail -1
done

scrape() { python3 scripts/scrape_devnet.py "$TMPDIR"; }
job shared scrape scrape
job_for_each_file shared tests/compose.test.js
