"""A firm that is stalled by a dead partner stays stalled after that partner is expelled, though the map in force gives it a quorum.

docs/trust.md: an expulsion strikes a firm from every quorum set, and a node that has been away gets to the present map.
`edge` needs all five others, and centre dies. In the control centre is expelled first, and dies afterwards."""

from lib import *

core = ["north", "east", "south", "west", "centre"]
net = Network(firms=core + ["edge"], need=5, snapshots=64, ledger_ms=100, liveness_margin=0).start()
north, centre, edge = net.nodes[0], net.nodes[4], net.nodes[5]
net.propose(north, "edge", "--rely-on", f"5 of ({', '.join(core)})")
for firm in core:
    net.propose(north, firm, "--rely-on", f"4 of ({', '.join(core)})")
if not CONTROL:
    centre.stop(signal.SIGKILL)
time.sleep(3)
say(net.propose(north, "north", "--expel", "centre", signers=core[:4]).text.split("\n", 3)[-1])
time.sleep(2)
centre.stop(signal.SIGKILL)
say("edge now relies on", north.get("/v1/trust/map")[1]["map"]["firms"][-1]["trusts"])
goal = north.tip() + 20
if not until(lambda: edge.tip() >= goal, 30):
    edge.stop().start()
is_level = until(lambda: edge.tip() >= goal, 30)
check(is_level, f"edge reaches ledger {goal}, at the latest after a restart", f"ledger {edge.tip()}\n" + run("status", edge.url, ok=False).text)
if not is_level:
    net.propose(north, "edge", "--rely-on", f"4 of ({', '.join(core[:4])})")
    say("after an edit of its own that changes nothing, it is level:", bool(until(lambda: edge.tip() >= goal, 20)))
finish()
