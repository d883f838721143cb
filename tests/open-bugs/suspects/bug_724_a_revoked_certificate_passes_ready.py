"""running.md: a gateway whose certificate has expired fails `/ready`. remittances.md: replacing the admin key revokes the certificate.

North replaces its admin key, as docs/operating/keys.md says. All its remittances stop, both ways. Its `/ready` is 200. The control replaces no key."""

from lib import *

net = Devnet()
north, east = Gateway(net, "north"), Gateway(net, "east")
start_all(north.configure([east]), east.configure([north]))
north.fund("ann", name="Ann Sender")
east.fund("bea", name="Bea Payee")
if not CONTROL:
    run("trust", "propose", "--firm", "north", "--rotate-admin", run("key", "new", "new.key").strip(), "--key", "devnet/admin/north.key", "--key", "new.key")
time.sleep(5)
replies = [it.result() for it in (meanwhile(north.remit, "k", "east", "bea"), meanwhile(east.remit, "k", "north", "ann", sender="bea"))]
ready = call(north.port, "GET", "/ready")[0]
check(all(map(paid, replies)) or ready != 200, "remittances are paid, or /ready fails", f"/ready is {ready}; {[brief(it) for it in replies]}")
finish()
