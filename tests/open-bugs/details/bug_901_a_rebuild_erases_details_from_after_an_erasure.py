"""Bug 901. running.md: `rebuild` "keeps personal details". payments.md, Erasing a customer: what another customer's order says stays.

Ann is erased, comes back, and sends a remittance to Bob of the same firm. Bob is erased, and Ann rightly keeps her side of it.
A rebuild posts Ann's old erasure again, which now deletes that side. The control leaves Ann's erasure out.
lib.py is an unchanged copy of partners/lib.py."""

from lib import *

north = Gateway(Devnet(), "north")
north.configure([north]).start()
north.fund("ann", name="Ann Lee")
north.put("bob", name="Bob Roy")
erase = lambda id: north.must("POST", f"/v1/customers/{id}/erasure", {})
if not CONTROL:
    erase("ann")
north.put("ann", name="Ann Okoye")
sent = until(lambda: paid(it := north.remit("rent", "north", "bob", details={"purpose": "March rent"})) and it)
erase("bob")


def shown():
    text = json.dumps(north.must("GET", f"/v1/payments/{sent['id']}"))
    return [it for it in ("Okoye", "March rent") if it in text]


assert len(shown()) == 2
stop(north.process)
run("gateway", "rebuild", north.config)
north.start()
check(len(shown()) == 2, "after the rebuild, Ann's remittance still has its originator and purpose", shown())
finish()
