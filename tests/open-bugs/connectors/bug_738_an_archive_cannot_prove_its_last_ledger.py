"""A payment is in the last ledger before a quiet time. Two seconds later the archiving node, which has a quorum's seals on that ledger,
is stopped with SIGTERM. Its archive alone must give a receipt. In the control a second payment follows."""

from lib import *

# The fault depends on a race, so this script may pass.

gateways = devnet()
address, network = gateways[0].customer("ana"), gateways[0].get("/v1/status")["network"]
for gateway in gateways:
    stop(gateway.process)
os.mkdir(f"{DIR}/archive")
url, _, node = own_node(lambda text: text.replace("[archive]\n", f'[archive]\nlocation = "{DIR}/archive"\n'))
ENV["TRELLIS_NODE"] = url


def pay():
    return int(until(lambda: re.search(r"in ledger (\d+)", run("wallet", "issue", "mint", address, "1", "USD", must=False).stdout))[1])


pay()
time.sleep(3)
ledger = pay()
if CONTROL:
    time.sleep(3)
    pay()
    time.sleep(3)
    pay()
time.sleep(2)
(payment,) = [line.split(",")[4] for line in fetch(f"{url}/v1/addresses/{address}/statement").splitlines() if line.split(",")[3] == str(ledger)]
print("seals at the node:", fetch(f"{url}/v1/ledgers/{ledger}/seals").count('"signature"'))
stop(node)
done = run("archive", "receipt", "archive", payment, "--network", network, "--firm", "west", "--ledger", ledger, must=False)
check(done.returncode == 0, "a receipt", (done.stdout + done.stderr).strip())
finish()
