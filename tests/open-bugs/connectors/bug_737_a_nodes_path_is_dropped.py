"""A node's URL has a path, as when one proxy serves a test network under /test and the real one at its root. Here nothing is served
under that path, so a command must fail. The control has no path, and must succeed."""

from lib import *

north, east, south = devnet()
address = north.customer("ana")
ENV["TRELLIS_NODE"] += "" if CONTROL else "/test"
done = run("wallet", "issue", "mint", address, "5", "USD", must=False)
check(
    (done.returncode == 0) == CONTROL, "a wallet pays only at the URL that it was given", f"exit {done.returncode}: {(done.stdout + done.stderr).strip()[:120]}"
)
stop(north.process)
north.edit(r"nodes = .*", f'nodes = ["{ENV["TRELLIS_NODE"]}"]')
north.start()
is_ready = bool(until(lambda: north.ask("GET", "/ready")[0] == 200, 15))
check(is_ready == CONTROL, "a gateway follows only the URL that it was given", f"ready: {is_ready}")
finish()
