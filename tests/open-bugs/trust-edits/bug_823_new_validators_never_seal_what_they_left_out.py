"""Once two of five validators have moved to new machines with `fetch_history_from`, no old payment has a receipt, at any node.

docs/trust.md, "Receipts and retired keys": "Fetch it again, since today's validators will seal any past ledger".
Three validators keep all history throughout. In the control the new machines fetch all history."""

from lib import *

net = Network(snapshots=64, ledger_ms=40, lifetime_ms=5000).start()
north = net.nodes[0]
payment = Payment(net, [net.mint], [0], [(net.mint.public, 1), (Key().public, 500)], [(0, 500, 0)])
ledger = north.confirm(payment)["ledger"]
wallet = lambda *args: run("wallet", *args, ok=False)
run("wallet", "connect", north.url, "--network", net.id.hex(), "--firm", "north")
run("wallet", "receipt", payment.id.hex(), "--out", "old.json")
account = Account(net, north, "traffic")
for _ in range(150):
    account.append(records=os.urandom(60000))  # More history than one reply brings.
time.sleep(35)  # A node always fetches the ledgers of the last lifetime and 20 s.
for place in (3, 4):
    old = net.nodes[place]
    new = net.joined(old.firm, old.name)
    new.set("snapshots", every_ledgers=64)
    if not CONTROL:
        new.set("disk", fetch_history_from=north.tip())
    net.put(north, new)
    new.start()
    must(lambda: new.status().get("stage") == "voting", f"the new {new.name} voted")
    for _ in range(0 if CONTROL else 5):  # It replays all history if no snapshot is proved within 2 s.
        if new.status()["lacks"]:
            break
        new.stop().lose_disk().start()
        must(lambda: new.status().get("stage") == "voting", f"the new {new.name} voted")
    assert CONTROL or new.status()["lacks"], "set-up: it did not start from a snapshot"
    old.stop()
    net.nodes[place] = new
time.sleep(5)
say(f"the payment is in ledger {ledger}; the nodes lack", [it.status()["lacks"] for it in net.nodes])
say("the old receipt:", wallet("verify", "old.json", "--update").text)
got = until(lambda: (globals().update(last=wallet("receipt", payment.id.hex(), "--out", "new.json")), last.returncode == 0)[1], 15, 1)
check(got and wallet("verify", "new.json").returncode == 0, "the receipt can be fetched again, and is valid", last.text)
for node in net.nodes[:3]:
    status, reply = node.get(f"/v1/payments/{payment.id.hex()}/receipt?ledger={ledger}&map_after={node.tip() - 5}")
    check(status == 200, f"{node.name}, which has all history, gives a receipt under today's map", (status, reply.get("message")))
finish()
