"""A node is restored from its archive without the file of a restart. docs/operating/archive.md says that the restore stops there,
names the restart, and exits with an error. If the archive has a later snapshot, it crosses the restart and says "Start it".
The node then calls itself ready, but cannot prove the restart to any wallet. The control puts `restarts/` back."""

from lib import *

net = Network(("north", "east", "centre", "south", "west"), need=4, ledger_ms=100, snapshots=20)
watcher, archive = net.watcher, folder("archive")
watcher.set("archive", location=archive, every_s=1)
net.start()
watcher.start().ready()
for node in net.nodes[3:]:
    node.stop(signal.SIGKILL)
time.sleep(3)
net.restart(net.nodes[:3] + [watcher], "new-wallet")
net.connect(net.nodes[0])
payment, ledger = net.pay()
must(lambda: any(int(os.path.basename(it)[:12]) > ledger for it in glob.glob(f"{archive}/restore-points/*/*")), "a later snapshot was archived")

watcher.stop().lose_disk()
if not CONTROL:
    shutil.rmtree(f"{watcher.dir}/restarts")
restore = run("archive", "restore", watcher.config, ok=CONTROL)
if not CONTROL:
    check(restore.returncode != 0, "the restore names the restart, and fails", f"exit code {restore.returncode}: {restore.text.splitlines()[0]}")
if restore.returncode == 0:
    watcher.start().ready()
    status, body = watcher.get("/v1/trust/changes", timeout=30)
    check(status == 200, "the node, which is ready, proves the changes of the map", f"{status} {body if status != 200 else ''}")
finish()
