"""Bug 902. payments.md, Erasing a customer: in the audit log, what goes is in "entries about it", and reviewers' notes stay.

An officer allows Maria Santos's payment to Jose Lopez, with a note that names both. A third customer, Maria Lopez, who has no part
in that payment, is erased. The note is then gone from the audit log. In the control, the third customer is called Ana Ruiz.
lib.py is an unchanged copy of partners/lib.py."""

from lib import *

NOTE = "Maria Santos pays her landlord Jose Lopez; lease checked"
north = Gateway(Devnet(), "north").configure([], "", 'approval_above = { USD = "100" }').start()
north.fund("c-1", name="Maria Santos")
north.put("c-2", name="Jose Lopez")
north.put("c-3", name="Ana Ruiz" if CONTROL else "Maria Lopez")
assert until(lambda: north("POST", "/v1/payments", {"from": "c-1", "to": "c-2", "amount": "500", "asset": "USD"}, "rent").get("code") == "held")
north.must("PUT", f"/v1/reviews/{north.held()[0]['id']}/decision", {"allow": True, "note": NOTE}, token=north.officer)
logged = lambda: next(it["detail"] for it in north.must("GET", "/v1/audit?limit=100")["entries"] if it["action"].endswith("/decision"))
assert NOTE in logged()
north.must("POST", "/v1/customers/c-3/erasure", {})
check(NOTE in logged(), "the note on c-1's payment to c-2 outlasts the erasure of c-3", logged())
finish()
