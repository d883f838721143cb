need prometheus prometheus
need systemd-analyze systemd
need python3 python3
need docker-compose docker-compose
[[ -n ${POSTGRES_BIN:-} ]] || need pg_ctlcluster postgresql
need_node
node_modules tests
lane devnet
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

python3 scripts/scrape_devnet.py "$scratch"
node_test tests/compose.test.js
