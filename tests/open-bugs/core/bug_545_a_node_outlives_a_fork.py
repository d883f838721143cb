"""After a fork, a node that misses the proof runs on, and serves its own chain. Known: bug 197.

docs/operating/incidents.md, "A fork". Three firms run their keys on two machines, which is beyond the margins, so the two
sides fork. The copies are then stopped, and centre is started among the others. A watcher is paused
until they have stopped. In the control it is not."""

# The fault depends on a race, so this script may pass.
import copy

from lib import *

net = Network(ledger_ms=200)
north, *doubled, centre = net.nodes
twins = [copy.copy(it) for it in doubled]
for it in twins:
    it.dir, it.port = shutil.copytree(it.dir, it.dir + "-copy"), port()
    it.config = f"{it.dir}/node.toml"
    it.set("api", listen=f"127.0.0.1:{it.port}")
for it in twins + [centre]:
    it.set("links", listen=f"127.0.0.1:{it.peer_port + 50}")
    it.env = dict(LD_PRELOAD=SHIM, DIAL_OFFSET="50")
ours = [north, *doubled, net.watcher]
net.start(ours).issue(north, (Key().public, 5))
net.cent = 0
net.start(twins + [centre]).issue(centre, (Key().public, 7))
say("output 0 is spent twice")
time.sleep(2)
for it in twins + [centre]:
    it.stop()
centre.set("links", listen=f"127.0.0.1:{centre.peer_port}")
centre.env = {}
if not CONTROL:
    net.watcher.process.send_signal(signal.SIGSTOP)
    time.sleep(27)  # Its links end meanwhile.
centre.start()
until(lambda: not any(it.runs() for it in net.nodes), 20)
net.watcher.process.send_signal(signal.SIGCONT)
time.sleep(15)
serving = [it.name for it in ours + [centre] if it.runs() and it.get("/v1/ledgers/latest")[0] == 200]
check(not serving, "15 s later no node serves", serving)
finish()
