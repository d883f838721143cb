"""Bug 850. A restart of the network gives up deposits of 1 USD, whose reviews were allowed. Deposits of 9,000 USD follow on the new chain,
and are refused. Their reviews get the ids of the lost ones.

In the control, no ledger is given up."""

from lib import *

net, service = Restartable(), Receiver()
gw = Gateway(net, more=service.section + f'[compliance]\nscreening_url = "http://127.0.0.1:{service.port}/screen"')
gw.start()
ann = gw.customer("ann")


def deposit(amount):
    """Returns the ids of the deposits' reviews."""
    before = gw.balance("ann")
    for _ in range(40):
        net.issue(ann, amount)
    assert until(lambda: gw.balance("ann") == before + 40 * amount and not gw.settle("GET", "/v1/reviews?state=screening")["reviews"])
    return {it["review"] for it in gw.settle("GET", "/v1/customers/ann/history?limit=100")["entries"] if float(it["amount"]) == amount}


if not CONTROL:
    net.back_up()
old = deposit(1)
time.sleep(1)
gw.kill()
if CONTROL:
    net.back_up()
net.restart()(gw.dir)
gw.command("rebuild")
gw.start()
service.verdict = "refuse"
new = deposit(9000)
check(not old & new, "no review's id to stand for two credits", f"{len(old & new)} of 40 do")
finish()
