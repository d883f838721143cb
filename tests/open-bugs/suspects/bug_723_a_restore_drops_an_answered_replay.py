"""restores.md lists what a restore loses, and says to do nothing about webhooks.

A back end has lost its data, and asks for a replay while it cannot take calls yet. The gateway answers, and is then restored from just before.
The events never come, and none is pending. The control only restarts the gateway."""

from lib import *

net, back_end, taken, is_up = Devnet(), Screening(), [], [True]
served = serve(lambda path, it: (200, {"verdict": "allow"}) if path == "/screen" else (200, taken.append(it)) if is_up[0] else (503, {}))
back_end.url = f"http://127.0.0.1:{served}"
north = Gateway(net, "north").configure([], screening=back_end).start()
north.fund("ann")
north.put("bea")
assert paid(north.pay("k", "ann", "bea"))
time.sleep(3)
backup = north.back_up()
is_up[0] = False
taken.clear()
count = north.must("POST", "/v1/webhooks/replay", {"since_ms": 1})["count"]
assert count
north.restore(None if CONTROL else backup)
is_up[0] = True
check(
    until(lambda: len(taken) >= count, 20),
    f"the {count} events come",
    f"{len(taken)} came, and {north.must('GET', '/v1/status')['pending_webhooks']} are pending",
)
finish()
