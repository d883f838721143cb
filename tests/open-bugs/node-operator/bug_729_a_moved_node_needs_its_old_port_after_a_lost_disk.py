"""A node was moved to another port with `--move-node`, and another program now has the old one. The node loses its disk. It takes
its address from the genesis, finds that in use, and exits, at every start. The control restarts it with its disk."""

import socket

from lib import *

net = Network(ledger_ms=100).start()
north, east = net.nodes[:2]
run("trust", "propose", "--node", east.url, "--firm", "north", "--move-node", f"north-1=127.0.0.1:{port()}", "--key", "north/admin.key")
north.reach(east.tip() + 10)
north.stop()
other_program = socket.create_server(("127.0.0.1", int(north.address.split(":")[1])))

if not CONTROL:
    north.lose_disk()
for attempt in ("the node comes back by itself", "or at the next start"):
    north.start()
    until(lambda: not north.runs() or north.get("/ready")[0] == 200, 40)
    check(north.get("/ready")[0] == 200, attempt, "it runs" if north.runs() else f"exit code {north.process.returncode}: {north.said().splitlines()[-1]}")
    if north.runs():
        break
finish()
