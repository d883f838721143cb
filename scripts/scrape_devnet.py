"""Has a real Prometheus scrape a devnet, and checks that the alerts and the dashboard ask for things that exist."""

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
    """Each of the dashboard's, and each metric that a rule names."""
    for panel in json.loads(Path("deploy/dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            yield target["expr"].replace("$instance", ".+").replace("$__rate_interval", "1m")
    yield from re.findall(r"\b(?:trellis_\w+|up)\b(?:\{.*?\})?", Path("deploy/alerts.yml").read_text())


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
    options = ["--dir", scratch / "devnet", "--network", "networks/quick.toml", "--for", "300"]
    devnet = stack.enter_context(running(trellis, "devnet", *options, stdout=subprocess.PIPE, text=True))
    if not any("confirmed" in line for line in devnet.stdout):
        sys.exit("the devnet confirmed no payment")

    node = json.loads((scratch / "devnet/devnet.json").read_text())["nodes"][0]["api"].removeprefix("http://")
    config = Path("deploy/prometheus.yml").read_text().replace("127.0.0.1:7500", node).replace("15s", "1s")
    (scratch / "prometheus.yml").write_text(config)
    shutil.copy("deploy/alerts.yml", scratch)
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
