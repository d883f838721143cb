"""A key holds 0.01 USD and 100.00 USD, and the least amount is then set to 0.05. It can pay 100.00 with one input and no change.
The wallet must spend its baton, which is the cent, and so says that it has too little. The control has no cent."""

from lib import *

net = Devnet()
net.new("ann")
for amount in ["0.01"] * (not CONTROL) + ["100"]:
    net.wallet("issue", "mint", "ann", amount, "USD")
net.propose("--junk", "USD=5")
paid = net.wallet("pay", "ann", "bob", "100", "USD", "--idempotency-key", "rent", must=False)
check(paid.returncode == 0, "the payment of 100.00 USD is confirmed", paid.said.splitlines()[0])
finish()
