"""Has a real Prometheus scrape a devnet, and checks that the alerts and the dashboards ask for things that exist."""

import json
import os
import re
import shutil
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import urlopen

PATIENCE_S = 120
RULES = list(Path("deploy").glob("*alerts.yml"))
scratch = Path(sys.argv[1])


@contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        host, port = server.getsockname()
        return f"{host}:{port}"


def queries():
    """Each of the dashboards', and each metric that a rule names."""
    for dashboard in Path("deploy").glob("*dashboard.json"):
        for panel in json.loads(dashboard.read_text())["panels"]:
            for target in panel["targets"]:
                yield target["expr"].replace("$instance", ".+").replace("$__rate_interval", "1m")
    for rules in RULES:
        # A gateway that is well has given no such reply.
        text = rules.read_text().replace('status=~"5.."', 'status=~"2.."')
        yield from re.findall(r"\b(?:trellis_\w+|up)\b(?:\{.*?\})?", text)


def has_data(prometheus, query):
    try:
        with urlopen(f"http://{prometheus}/api/v1/query?query={quote(query)}", timeout=10) as reply:
            return bool(json.load(reply)["data"]["result"])
    except HTTPError as error:
        if error.code == 400:
            sys.exit(f"Prometheus refuses {query}: {error.read().decode()}")
    except OSError:
        pass
    return False


with ExitStack() as stack:
    trellis = os.environ["TRELLIS_BIN"] + "/trellis"
    options = ["--dir", scratch / "devnet", "--network", "networks/quick.toml", "--gateways", "--for", "300"]
    devnet = stack.enter_context(running(trellis, "devnet", *options, stdout=subprocess.PIPE, text=True))
    if not any("confirmed" in line for line in devnet.stdout):
        sys.exit("the devnet confirmed no payment")

    described = json.loads((scratch / "devnet/devnet.json").read_text())
    node, gateway = (described[kind][0]["api"].removeprefix("http://") for kind in ("nodes", "gateways"))
    config = Path("deploy/prometheus.yml").read_text().replace("15s", "1s")
    (scratch / "prometheus.yml").write_text(config.replace("127.0.0.1:7500", node).replace("127.0.0.1:7300", gateway))
    (scratch / "gateway.token").write_text("devnet")
    for rules in RULES:
        shutil.copy(rules, scratch)
    address = free_address()
    flags = [f"--config.file={scratch}/prometheus.yml", f"--storage.tsdb.path={scratch}/series", "--log.level=error"]
    stack.enter_context(running("prometheus", *flags, f"--web.listen-address={address}"))

    wanted = set(queries())
    missing, deadline = wanted, time.monotonic() + PATIENCE_S
    while missing := {query for query in missing if not has_data(address, query)}:
        if time.monotonic() > deadline:
            sys.exit("these return nothing:\n" + "\n".join(sorted(missing)))
        time.sleep(1)
    print(f"all {len(wanted)} queries return data")
