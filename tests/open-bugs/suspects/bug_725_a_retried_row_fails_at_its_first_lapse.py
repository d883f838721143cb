"""A row whose transfer lapses is tried three times. But each `retry` counts as one of those.

A row has failed twice for an unknown payee. It is retried again, and North is down until its transfer lapses. The row fails as `expired`.
The control's row is new, and is paid after the same lapse."""

from lib import *

net, service = Devnet("rollback_margin = 0\nmax_lifetime_ms = 12000"), Screening(lambda _: time.sleep(5) or "no answer")
north, east = Gateway(net, "north"), Gateway(net, "east")
start_all(north.configure([east]), east.configure([north], screening=service))
north.fund("ann", name="Ann Sender")
order = lambda: (
    "/v1/payouts/" + north.must("POST", "/v1/payouts", {"from": "ann", "asset": "USD", "rows": [{"to": "dan", "firm": "east", "amount": "5"}]}, "k")["id"]
)
if not CONTROL:
    north("GET", order() + "?wait_ms=9000")
    north.must("POST", order() + "/retry", {})
    assert north("GET", order() + "?wait_ms=9000")["rows"]["failed"]
east.put("dan", name="Dan Payee")
path = order()
if not CONTROL:
    north.must("POST", path + "/retry", {})
assert until(lambda: north("GET", path)["rows"]["pending"], 3)
north.kill()
time.sleep(22)
service.verdict = lambda _: "allow"
north.start()
north("GET", path + "?wait_ms=15000")
row = north.must("GET", path + "/rows")["rows"][0]
check(row["status"] == "paid", "the row is tried again, and paid", {it: row[it] for it in ("status", "attempt", "error")})
finish()
