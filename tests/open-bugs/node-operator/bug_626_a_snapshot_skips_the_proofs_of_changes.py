"""A firm changes its quorum set, and later changes it back. A node that then starts from a snapshot fetches the proof of neither
change. Its archive passes an audit, but can give no receipt for the skipped ledgers, and cannot rebuild another node past the
first change. In the control the second edit leads to a third map."""

from lib import *

net = Network(("north", "east", "south", "west", "centre"), need=4, ledger_ms=100, snapshots=20)
north, east, watcher, archive = net.nodes[0], net.nodes[1], net.watcher, folder("archive")
watcher.set("archive", location=archive, every_s=1)
net.start().connect(east)
everyone = "(north, east, south, west, centre)"
first = net.edit(east, "--rely-on", f"5 of {everyone}")
second = net.edit(north, "--rely-on", f"5 of {everyone}") if CONTROL else net.edit(east, "--rely-on", f"4 of {everyone}")
payment, ledger = net.pay()
north.reach(ledger + 80)

watcher.start().ready()
assert "installing a snapshot" in watcher.said()
must(lambda: watcher.status()["lacks"] == [], "the watcher had all history")
goal = watcher.tip() + 100
must(lambda: archived(archive) >= set(range(1, goal)), "its archive had all history")
say(f"ledgers {first} and {second} changed the map; the audit of the archive says:", net.audit(archive).last)

receipt = run("archive", "receipt", archive, payment, "--network", net.hash, "--firm", "south", "--ledger", ledger, ok=False)
check(receipt.returncode == 0, "the archive gives a receipt", receipt.text.splitlines()[0])
north.stop().lose_disk()
restore = run("archive", "restore", north.config, "--from", archive, ok=False)
found = re.search(r"ledgers up to (\d+)", restore.text)
check(found and int(found[1]) >= ledger, f"it rebuilds the firm's validator, with the payment in ledger {ledger}", " ".join(restore.text.splitlines()[:2]))
finish()
