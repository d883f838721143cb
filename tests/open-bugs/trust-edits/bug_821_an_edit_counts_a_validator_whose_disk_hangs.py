"""An edit that needs a validator which has voted for nothing in 45 s is endorsed, and halts the whole network.

docs/trust.md: an edit "that could ... stall a member never takes effect", checked "with only those that are present now".
Five firms need four, with the default liveness margin of 0. Centre's disk hangs, and north then asks to rely on all five.
In the control centre is killed instead, and the edit is refused."""

from lib import *

# The fault depends on a race, so this script may pass.

net = Network(liveness_margin=0)
north, east, centre = net.nodes[0], net.nodes[1], net.nodes[4].disk()
net.start()
net.issue(north, (Key().public, 5))
centre.stop(signal.SIGKILL) if CONTROL else centre.disk(frozen=1)
time.sleep(45)
say("centre's /ready:", centre.get("/ready")[0])
edit = net.propose(north, "north", "--rely-on", f"5 of ({', '.join(net.firms)})", ok=False)
check(edit.returncode != 0, "the edit is refused, since centre is absent", edit.text[-400:])
payment = Payment(net, [net.mint], [net.cent], [(net.mint.public, 1)])
answer = until(lambda: (it := east.send(payment, 3000)).get("status") == "confirmed" and it, 30, 1) or east.send(payment, 0)
check(answer.get("status") == "confirmed", "east, which edited nothing, still confirms payments", answer)
finish()
