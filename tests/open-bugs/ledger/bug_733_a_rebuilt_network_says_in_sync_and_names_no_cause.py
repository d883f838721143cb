"""A network that is rebuilt from archives after an unclean stop closes nothing, and no node says why.

docs/operating/archive.md: the vote journals keep the nodes from closing other ledgers, and they do. But the restore says "Start it",
the status says "in sync" and "up to ledger 0", and it waits for a healthy peer. In the control the nodes are stopped cleanly."""

import glob

from lib import *

net = Network(ledger_ms=40, lifetime_ms=10000)
for node in net.nodes:
    os.makedirs(f"{node.dir}/archive")
    node.set("archive", location=f"{node.dir}/archive", every_s=10)
net.start()
bundles = lambda node: [int(os.path.basename(it).split("-")[1]) for it in glob.glob(f"{node.dir}/archive/ledgers/*/*") if "#" not in it]
archived = lambda node: max(bundles(node), default=0)
must(lambda: 0 < max(map(archived, net.nodes)) < net.nodes[0].tip() - 60, "the archives were some ledgers behind")
for node in net.nodes:
    node.process.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
for node in net.nodes:
    node.process.wait()
furthest, restores = max(net.nodes, key=archived), []
for node in net.nodes:
    for path in glob.glob(f"{node.data}/store/*"):
        if "/votes-" not in path:
            os.remove(path)
    shutil.rmtree(f"{node.data}/index")
    restores.append(run("archive", "restore", node.config, "--from", f"{furthest.dir}/archive", ok=False))
say(restores[0].text.replace(DIR, ""))
for node in net.nodes:
    node.start()
goal = archived(furthest) + 20
goes_on = until(lambda: net.nodes[0].tip() > goal, 60)
status = run("status", net.nodes[0].url, ok=False).text
check(goes_on or "in sync" not in status and "ledger 0" not in status, "ledgers close, or the status says that ledgers are missing", status)
finish()
