"""A node crosses a restart that it was not given, if the firms have since come back to the map that it holds.

docs/operating/restart.md, 4: "A node that lacks it waits. If a whole quorum has sealed the restart, the node stops and names it."
Two firms are left out by an unproved restart, and admitted again. Then a watcher starts without the file.
In the control one firm lists its partners in another order, so that the map's hash differs."""

from lib import *

net = Network(firms=["north", "east", "centre", "south", "west"], snapshots=64, ledger_ms=60, lifetime_ms=10000).start()
north, survivors, gone = net.nodes[0], net.nodes[:3], net.nodes[3:]
founding = north.get("/v1/trust/map")[1]["map"]
partners = [it["firm"] for it in founding["firms"][0]["trusts"]["members"]]
for node in gone:
    node.stop()
must(lambda: run("recover", "plan", "--out", "restart.json", ok=False).returncode == 0, "there was a plan")
unproved = "--unproved", re.search(r"--unproved (\w+)", run("recover", "sign", "restart.json", ok=False).text)[1]
for node in survivors:
    run("recover", "sign", "restart.json", "--key", f"{node.firm}/admin.key", *unproved)
run("recover", "install", "restart.json", DIR, *[it.dir for it in net.nodes], *unproved)
net.start([it.stop() for it in survivors])
must(lambda: len(north.get("/v1/trust/map")[1]["map"]["firms"]) == 3, "the restart was in force")
for node, firm in zip(gone, founding["firms"][3:]):
    json.dump(firm | {"trusts": {"need": 3, "members": [{"firm": it.firm} for it in survivors]}}, open(f"{DIR}/back.json", "w"))
    net.propose(north, "north", "--admit", "back.json", signers=net.firms[:3] + [node.firm])
    node.start().ready()
for firm in net.firms:
    net.propose(north, firm, "--rely-on", f"4 of ({', '.join(partners[::-1] if CONTROL and firm == 'east' else partners)})")
assert (north.get("/v1/trust/map")[1]["map"] == founding) != CONTROL
goal = north.tip() + 150
must(lambda: north.tip() > goal, "there were two later snapshots")
watcher = net.watcher.start()
is_ready = watcher.is_ready(20) and not until(lambda: not watcher.runs(), 10)
check(
    not is_ready,
    "it waits, or stops and names the restart",
    f"it is ready at ledger {watcher.tip()}, lacks {watcher.status()['lacks']}, and /v1/trust/changes gives {watcher.get('/v1/trust/changes?after=0')[0]}"
    if is_ready
    else watcher.last_line(),
)
finish()
