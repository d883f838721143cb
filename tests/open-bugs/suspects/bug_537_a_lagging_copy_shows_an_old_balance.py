"""Bug 190. A copy on its own database gets no replies from its node for a moment. A payment is confirmed at the other gateway.
The copy then passes `/ready`, and gives the balance from before. The control's link is sound."""

from lib import *

# The fault depends on a race, so this script may pass.

net = Devnet()
link = Relay(BASE)
north = Gateway(net, "north").configure([]).start()
north.fund("ann")
north.put("bea")
copy = Gateway(net, "north", link.port, copy_of=north).start()
if not CONTROL:
    link.replies.clear()
payment = final(lambda: north.pay("k", "ann", "bea", "1000"))
north.put("cy")
assert paid(payment)
time.sleep(3)
balances, customer = copy("GET", "/v1/customers/ann/balances"), copy("GET", "/v1/customers/cy")
check("1000.00" not in json.dumps(balances), "Ann has nothing, or the copy says to ask again", f"{balances}; /ready is {call(copy.port, 'GET', '/ready')[0]}")
check(customer.get("code") != "not_found", "the new customer is found, or the same", brief(customer))
finish()
