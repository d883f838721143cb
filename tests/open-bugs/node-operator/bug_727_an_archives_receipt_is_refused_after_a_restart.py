"""A payment is confirmed while one firm's node is down for upkeep. Later the network is restarted, with that firm as a survivor.
`trellis archive receipt` then writes a receipt that every up-to-date wallet calls NOT valid, and fetching it again gives the same.
The archive does hold a proof. In the control no node is down."""

from lib import *

net = Network(("north", "east", "centre", "south", "west"), need=4, ledger_ms=100)
(north, east, centre), gone, archive = net.nodes[:3], net.nodes[3:], folder("archive")
north.set("archive", location=archive, every_s=1)
net.start().connect(north)
if not CONTROL:
    centre.stop()
payment, ledger = net.pay()
must(lambda: ledger in archived(archive), "the payment was archived")
if not CONTROL:
    centre.start().ready()
centre.reach(north.tip() + 10)

for node in gone:
    node.stop(signal.SIGKILL)
time.sleep(3)
net.restart([north, east, centre])
goal = north.tip()
must(lambda: goal in archived(archive), "the restart was archived")

for attempt in ("the archive's receipt is valid in the firm's wallet", "so is one that is fetched again"):
    run("archive", "receipt", archive, payment, "--network", net.hash, "--firm", "north", "--ledger", ledger, "--restarts-in", north.dir)
    verdict = run("wallet", "verify", "receipt.json", "--update", ok=False)
    check(verdict.returncode == 0, attempt, verdict.text.splitlines()[0])
finish()
