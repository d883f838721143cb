"""A node whose outputs and log are both damaged reopens its store for each output that is read. Known.

docs/operating/incidents.md: "Damaged files need nothing from you." In the control only the outputs are damaged."""

# The fault depends on a race, so this script may pass.
import glob

from lib import *

net = Network(ledger_ms=20, lifetime_ms=4000, indexes=False).start()
node, payee = net.nodes[4], Key().public
outputs = [net.issue(node, (payee, 5))[0] for _ in range(24)]
goal = node.tip() + 600
must(lambda: node.tip() > goal, "there were two more checkpoints")
time.sleep(35)  # A start reads, and so mends, the ledgers of the last half minute.
node.stop()
for path in glob.glob(f"{node.data}/store/outputs-*") + glob.glob(f"{node.data}/store/log-*") * (not CONTROL):
    content = open(path, "rb").read()
    open(path, "wb").write(content.replace(payee, bytes(32)))
node.start().ready()
began = time.time()
for number in outputs:
    must(lambda: node.get(f"/v1/outputs/{number}")[0] == 200, "it showed an output")
count = node.said().count("reopening the store")
check(count <= 2, "it mends all 24 outputs with one or two reopenings at most", f"{count}, in {time.time() - began:.0f} s")
finish()
