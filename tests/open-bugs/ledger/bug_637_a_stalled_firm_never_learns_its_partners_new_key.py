"""A stalled firm stays stalled after its partner has replaced a dead validator, if its peers have since started from snapshots.

docs/trust.md, "Coming from an old map": "your nodes go on by themselves once your partners have replaced their dead validators".
`edge` needs all five others. Centre's validator dies, and gets a new key while edge is off. The other four then get new disks, one
at a time. In the control they keep their disks."""

from lib import *

core = ["north", "east", "south", "west", "centre"]
net = Network(firms=core + ["edge"], need=5, snapshots=64, ledger_ms=60, lifetime_ms=10000, liveness_margin=0).start()
north, centre, edge = net.nodes[0], net.nodes[4], net.nodes[5]
net.propose(north, "edge", "--rely-on", f"5 of ({', '.join(core)})")
for firm in core:
    net.propose(north, firm, "--rely-on", f"4 of ({', '.join(core)})")


def go_on(ledgers):
    goal = north.tip() + ledgers
    must(lambda: north.tip() > goal, "more ledgers had closed")


go_on(20)
centre.stop(signal.SIGKILL).lose_disk()
go_on(20)
stalled_at = edge.tip()
edge.stop()
os.remove(f"{centre.dir}/node.key")
run("key", "new", f"{centre.dir}/node.key")
run("trust", "node-entry", centre.name, "--firm", "centre", "--address", f"127.0.0.1:{centre.peer_port}", "--key", f"{centre.dir}/node.key")
net.propose(north, "centre", "--put-node", "node-entry.json")
centre.start()
must(lambda: centre.status().get("stage") == "voting", "centre's new validator voted")
go_on(140)
for node in net.nodes[: int(os.environ.get("DISKS", "4"))]:
    node.stop()
    (node if CONTROL else node.lose_disk()).start()
    must(lambda: node.status().get("stage") == "voting" and not node.status()["lacks"], f"{node.name} voted, and had all ledgers")
goal, began = north.tip(), time.time()
edge.start()
check(
    until(lambda: edge.tip() >= goal, 60),
    f"edge goes on from ledger {stalled_at} to {goal}",
    f"ledger {edge.tip()} after {time.time() - began:.0f} s, {edge.status().get('stage')}",
)
finish()
