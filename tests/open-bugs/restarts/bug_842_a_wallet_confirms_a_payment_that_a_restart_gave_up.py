"""Bug 842. A restart of the network gives up a wallet's payment. The restart is installed in the wallet. Its owner runs the same command
again, to learn whether that payment survived. It says `confirmed` and exits with 0, and the payee has nothing.

In the control, the payment comes before the point to which the network goes back."""

from lib import *


class Net(Restartable):
    def disks(self):
        return super().disks()[:2]  # Nobody puts a customer's wallet back.


net = Net()
for name in ("ann", "shop"):
    run("wallet", "new", name)
net.issue("ann", 100)
pay = lambda: run("wallet", "pay", "ann", "shop", 40, "USD", "--idempotency-key", "invoice-7", "--timeout", 20, must=False)
if not CONTROL:
    net.back_up()
assert pay().returncode == 0
time.sleep(1)
if CONTROL:
    net.back_up()
net.restart()
assert until(lambda: run("wallet", "connect", net.nodes["north"], "--network", net.network, "--firm", "north", must=False).returncode == 0)
print(run("wallet", "resume", "ann", must=False).stdout, end="")

again = pay()
held = json.loads(run("wallet", "--json", "balance", "shop").stdout)["balances"]
check(again.returncode != 0 or bool(held), "`confirmed` only if the shop has the money", f"{again.stdout.splitlines()[:1]}, and the shop has {held}")
finish()
