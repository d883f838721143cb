"""Bug 844. A restart of the network gives up an edit of the trust map, which a wallet had followed. With the restart installed, and after
`wallet connect`, the wallet proves no new payment.

In the control, the lost ledgers have no edit."""

from lib import *

net = Restartable()
wallet = lambda *args, **more: run("wallet", "--home", "home", *args, **more)
connect = lambda **more: wallet("connect", net.nodes["north"], "--network", net.network, "--firm", "north", **more)
pay = lambda: json.loads(run("wallet", "--json", "issue", "mint", "mint", 1, "USD").stdout)
connect()
net.back_up()
if not CONTROL:
    run("trust", "propose", "--firm", "west", "--rotate-admin", run("key", "new", "next.key").stdout.strip(), "--key", net.admin("west"), "--key", "next.key")
lost = pay()
wallet("receipt", lost["id"], "--out", "lost.json")
net.restart()(f"{DIR}/home")
assert until(lambda: pay()["ledger"] > lost["ledger"] + 30, 60)
connect(must=False)

done = wallet("receipt", pay()["id"], must=False)
check(done.returncode == 0, "a receipt for a new payment", (done.stdout + done.stderr).splitlines()[0])
finish()
