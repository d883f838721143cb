#!/usr/bin/env python3
"""A small core ledger that uses a Trellis gateway as only its rail. It does what docs/gateway/rail.md asks, and may be killed at any time.

    CORE_SECRET=whsec_… GATEWAY_TOKEN=… python3 core.py --gateway http://127.0.0.1:7300 --port 7400 --database core.sqlite

    POST /trellis         the gateway's questions, and its webhooks
    PUT  /accounts/ID     {"phone", "name", "closed"}
    POST /orders          {"key", "account", "firm", "to", "amount", "asset"}
    GET  /books           the balances and the orders

Only /trellis checks who calls, so it listens on loopback. It needs nothing but Python 3.9.
"""

import argparse
import base64
import hmac
import json
import os
import re
import sqlite3
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from decimal import Decimal
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

PAUSE_S = 0.2
MOST_BYTES = 1 << 20
# The firm's own money, and what it could credit to nobody. No account's id begins like these.
HOUSE, SUSPENSE = "_house", "_suspense"

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS accounts (id TEXT PRIMARY KEY, phone TEXT UNIQUE, name TEXT NOT NULL, closed INTEGER NOT NULL, since_ms INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS balances (account TEXT, asset TEXT, amount TEXT NOT NULL, PRIMARY KEY (account, asset));
-- An order reserves its amount while it is 'sending' or 'sent'. It ends as 'paid' or 'unpaid'.
CREATE TABLE IF NOT EXISTS orders (key TEXT PRIMARY KEY, account TEXT, asset TEXT, amount TEXT, path TEXT, body TEXT, deadline_ms INTEGER, state TEXT, why TEXT);
CREATE INDEX IF NOT EXISTS open_orders ON orders (account) WHERE state IN ('sending', 'sent');
CREATE TABLE IF NOT EXISTS postings (line TEXT PRIMARY KEY, account TEXT, asset TEXT, amount TEXT, reference TEXT);
CREATE INDEX IF NOT EXISTS postings_by_reference ON postings (reference);
CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY CHECK (id = 0), cursor TEXT, through_ms INTEGER, paused_until_ms INTEGER);
INSERT OR IGNORE INTO progress VALUES (0, NULL, 0, 0);
"""
IS_OPEN = "state IN ('sending', 'sent')"


class Refused(Exception):
    """The caller's request is wrong, or cannot be met."""


def now_ms():
    return time.time_ns() // 1_000_000


class Core:
    def __init__(self, database, gateway, token, pool, patience_ms):
        self.database, self.gateway, self.token, self.pool, self.patience_ms = database, gateway, token, pool, patience_ms
        self.db = sqlite3.connect(database, check_same_thread=False)
        self.db.row_factory = sqlite3.Row
        self.db.executescript(SCHEMA)
        self.lock, self.has_news = threading.Lock(), threading.Event()
        self.http = build_opener(ProxyHandler({}))

    @contextmanager
    def transaction(self):
        with self.lock, self.db:
            yield self.db

    def call(self, path, body=None, key=""):
        """The body of the gateway's reply. Silence is like any other error that says to try again."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", "Idempotency-Key": key}
        try:
            try:
                reply = self.http.open(Request(self.gateway + path, body and body.encode(), headers), timeout=30)
            except HTTPError as error:
                reply = error
            with reply:
                return json.load(reply)
        except (OSError, HTTPException, ValueError) as error:
            return {"code": "silence", "retry": True, "message": str(error)}

    # Being paid

    def answer(self, questions):
        """It has 1 s, so it reads on a connection of its own, which waits for no commit."""
        with closing(sqlite3.connect(self.database)) as db:
            db.row_factory = sqlite3.Row
            return [self.verdict(db.execute("SELECT * FROM accounts WHERE id = ?1 OR phone = ?1", [it["payee"]]).fetchone()) for it in questions]

    def verdict(self, account):
        """An offer gets the same answer as a look-up, and changes nothing. Your own limits and screening go here."""
        if account is None or account["closed"]:
            return {"reason": "AC04" if account else "AC01"}
        return {"account": account["id"], "name": account["name"], "since_ms": account["since_ms"]}

    def put_account(self, account, given):
        if not re.fullmatch(r"[A-Za-z0-9][\w.:-]{0,63}", account, re.ASCII):
            raise Refused("that is no account's id")
        with self.transaction() as db:
            db.execute(
                """INSERT INTO accounts VALUES (?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET phone = excluded.phone, name = excluded.name,
                closed = excluded.closed, since_ms = CASE WHEN (phone, name) IS (excluded.phone, excluded.name) THEN since_ms ELSE excluded.since_ms END""",
                [account, given.get("phone"), given["name"], bool(given.get("closed")), now_ms()],
            )
        return {"account": account}

    # Paying

    def place(self, given):
        """Reserves the money and stores the request, in one transaction. `send_orders` sends it later."""
        key, account, asset, amount = (given[it] for it in ("key", "account", "asset", "amount"))
        if not (re.fullmatch(r"[\w-]{1,64}", key, re.ASCII) and re.fullmatch(r"\d{1,15}(\.\d{1,9})?", amount, re.ASCII)):
            raise Refused("the key or the amount is malformed")
        with self.transaction() as db:
            if not db.execute("SELECT 1 FROM orders WHERE key = ?", [key]).fetchone():
                holder = db.execute("SELECT name FROM accounts WHERE id = ? AND NOT closed", [account]).fetchone()
                if db.execute("SELECT through_ms < paused_until_ms FROM progress").fetchone()[0]:
                    raise Refused("the core is catching up after a restore")
                if holder is None or self.available(account, asset) < Decimal(amount):
                    raise Refused("no open account has that much")
                name = {"nameIdentifier": [{"primaryIdentifier": holder["name"], "naturalPersonNameIdentifierType": "LEGL"}]}
                body = {it: given[it] for it in ("firm", "to", "amount", "asset")}
                body |= {"from": self.pool, "from_account": account, "originator": {"naturalPerson": {"name": name, "customerIdentification": account}}}
                self.store_order(key, account, asset, amount, "/v1/remittances", body)
            return dict(db.execute("SELECT key, state, why FROM orders WHERE key = ?", [key]).fetchone())

    def store_order(self, key, account, asset, amount, path, body):
        deadline_ms = now_ms() + self.patience_ms
        body = json.dumps(body | {"deadline_ms": deadline_ms})
        self.db.execute("INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?, ?, 'sending', NULL)", [key, account, asset, amount, path, body, deadline_ms])

    def balance(self, account, asset):
        row = self.db.execute("SELECT amount FROM balances WHERE (account, asset) = (?, ?)", [account, asset]).fetchone()
        return Decimal(row["amount"] if row else 0)

    def available(self, account, asset):
        reserves = self.db.execute(f"SELECT amount FROM orders WHERE account = ? AND asset = ? AND {IS_OPEN}", [account, asset])
        return self.balance(account, asset) - sum(Decimal(it["amount"]) for it in reserves)

    def send_orders(self):
        """Sends each stored request, unchanged, until its answer is final."""
        workers = ThreadPoolExecutor(32)
        under_way: dict[str, Future] = {}
        while True:
            with self.transaction() as db:
                orders = db.execute(f"SELECT * FROM orders WHERE {IS_OPEN} AND state = 'sending'").fetchall()
            for key in [key for key, sending in under_way.items() if sending.done()]:
                under_way.pop(key).result()
            under_way |= {it["key"]: workers.submit(self.send, it) for it in orders if it["key"] not in under_way}
            time.sleep(PAUSE_S)

    def send(self, order):
        reply = self.call(order["path"], order["body"], order["key"])
        if reply.get("retry") or reply.get("status") == "pending":
            return
        # Only these two release the reserve at once. After any other final answer, the statement decides.
        state = "unpaid" if reply.get("unpaid") or reply.get("status") == "expired" else "sent"
        why = reply.get("reason") or reply.get("code") or reply.get("status")
        with self.transaction() as db:
            db.execute("UPDATE orders SET state = ?, why = ? WHERE key = ? AND state = 'sending'", [state, why, order["key"]])
        self.has_news.set()

    # Posting. Nothing else changes a balance.

    def follow_statement(self):
        while True:
            with self.transaction() as db:
                cursor = db.execute("SELECT cursor FROM progress").fetchone()["cursor"]
            self.has_news.clear()
            page = self.call("/v1/statement" + (f"?after={cursor}" if cursor else ""))
            if "lines" in page:
                self.post_page(page)
            elif not page["retry"]:
                raise RuntimeError(page["message"])
            if not page.get("has_more"):
                self.has_news.wait(PAUSE_S)

    def post_page(self, page):
        """The lines and the cursor are committed together, so each line is posted once."""
        with self.transaction() as db:
            for line in page["lines"]:
                self.post_line(line)
            if page["lines"]:
                self.check_mirror(page["balances"])
            # These have no line, and no later ledger can pay them. It is the ledger's clock that says so, and never this machine's.
            db.execute(f"UPDATE orders SET state = 'unpaid', why = COALESCE(why, 'too_late') WHERE {IS_OPEN} AND deadline_ms < ?", [page["through_ms"]])
            db.execute("UPDATE progress SET cursor = ?, through_ms = ?", [page["next"], page["through_ms"]])

    def post_line(self, line):
        account, asset, amount = line["account"] or HOUSE, line["asset"], Decimal(line["amount"])
        if "order" in line:
            # After a restore the order may be unknown. Its line is debited all the same, and its key is known again.
            key = line["order"]["idempotency_key"]
            if key.startswith("return."):
                credit = "SELECT account FROM postings WHERE reference = ? AND amount NOT LIKE '-%'"
                [account] = self.db.execute(credit, [key.removeprefix("return.")]).fetchone()
            paid = "INSERT INTO orders (key, account, asset, amount, state) VALUES (?, ?, ?, ?, 'paid') ON CONFLICT (key) DO UPDATE SET state = 'paid', why = NULL"
            self.db.execute(paid, [key, account, asset, f"{-amount:f}"])
        elif line["account"] and not self.can_credit(line):
            account = SUSPENSE
            if line["kind"] == "remittance_received":
                # If this ends unpaid, the money stays in suspense for a person to look at.
                path = f"/v1/remittances/{line['reference']}/refund"
                self.store_order(f"return.{line['reference']}", SUSPENSE, asset, line["amount"], path, {"reason": "AC04"})
        self.db.execute("INSERT INTO postings VALUES (?, ?, ?, ?, ?)", [line["id"], account, asset, line["amount"], line["reference"]])
        self.db.execute("INSERT OR REPLACE INTO balances VALUES (?, ?, ?)", [account, asset, f"{self.balance(account, asset) + amount:f}"])

    def can_credit(self, line):
        """A restored core cannot know what it did with a line from before the restore. The account may have been open, and have spent
        the money. So it credits the account and returns nothing, and any return that it did make debits that account."""
        is_replayed = self.db.execute("SELECT ? < paused_until_ms FROM progress", [line["close_time_ms"]]).fetchone()[0]
        return is_replayed or self.db.execute("SELECT 1 FROM accounts WHERE id = ? AND NOT closed", [line["account"]]).fetchone()

    def check_mirror(self, pool):
        """A core with many accounts keeps this sum in a row of its own."""
        totals: dict[str, Decimal] = defaultdict(Decimal)
        for row in self.db.execute("SELECT * FROM balances"):
            totals[row["asset"]] += Decimal(row["amount"])
        if any(totals[asset] != Decimal(pool.get(asset, 0)) for asset in [*totals, *pool]):
            raise RuntimeError(f"the accounts add up to {dict(totals)}, but the pool has {pool}")

    def pause_spending(self):
        """For a database from a backup, which lacks the reserves of orders that may yet be paid."""
        with self.transaction() as db:
            db.execute("UPDATE progress SET paused_until_ms = ?", [now_ms() + self.patience_ms])

    def books(self):
        with self.transaction() as db:
            return {
                "balances": [dict(it) | {"available": f"{self.available(it['account'], it['asset']):f}"} for it in db.execute("SELECT * FROM balances")],
                "orders": [dict(it) for it in db.execute("SELECT key, account, amount, asset, state, why FROM orders")],
            }


def is_signed(secret, headers, body):
    """As Standard Webhooks has it."""
    seconds = headers.get("webhook-timestamp", "")
    signed = f"{headers.get('webhook-id')}.{seconds}.".encode() + body
    signature = b"v1," + base64.b64encode(hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), signed, "sha256"))
    is_recent = seconds.isdigit() and abs(int(seconds) - time.time()) < 300
    return is_recent and any(hmac.compare_digest(signature, it.encode()) for it in headers.get("webhook-signature", "").split())


def serve(core, secret, port):
    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def route(self, body):
            call = (self.command, self.path)
            if call == ("POST", "/trellis"):
                if not is_signed(secret, self.headers, body):
                    return 401, {"error": "the signature is wrong"}
                event = json.loads(body)
                if event["type"] == "core.questions":
                    return 200, {"answers": core.answer(event["data"])}
                # A webhook may come twice, or late. So here it only says that the statement has more.
                core.has_news.set()
                return 200, {}
            if call == ("POST", "/orders"):
                return 200, core.place(json.loads(body))
            if self.command == "PUT" and self.path.startswith("/accounts/"):
                return 200, core.put_account(self.path.removeprefix("/accounts/"), json.loads(body))
            return (200, core.books()) if call == ("GET", "/books") else (404, {"error": "there is no such route"})

        def do_GET(self):
            try:
                length = int(self.headers.get("Content-Length", 0))
                if not 0 <= length <= MOST_BYTES:
                    raise Refused("the body is too long")
                status, reply = self.route(self.rfile.read(length))
            except (Refused, LookupError, TypeError, ValueError, AttributeError, sqlite3.IntegrityError) as error:
                status, reply = 400, {"error": f"{type(error).__name__}: {error}"}
            text = json.dumps(reply).encode() + b"\n"
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(text)))
            if status == 400:
                self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(text)

        do_POST = do_PUT = do_GET

    ThreadingHTTPServer.request_queue_size = 256
    ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever()


def run_until_one_ends(*loops):
    """A core that cannot post must not go on taking orders."""
    failures, has_ended = [], threading.Event()

    def run(loop):
        try:
            loop()
        except Exception as error:  # noqa: BLE001
            failures.append(error)
        has_ended.set()

    for loop in loops:
        threading.Thread(target=run, args=[loop], daemon=True).start()
    has_ended.wait()
    for failure in failures:
        print(f"the core has stopped: {failure!r}", file=sys.stderr, flush=True)
    os._exit(len(failures))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gateway", required=True, help="the URL of its API")
    parser.add_argument("--port", required=True, type=int)
    parser.add_argument("--database", required=True, help="an SQLite file")
    parser.add_argument("--pool", default="pool", help="as under [core] in gateway.toml")
    parser.add_argument("--deadline-ms", default=20_000, type=int, help="how long an order has to be paid")
    parser.add_argument("--restored", action="store_true", help="the database is from a backup")
    parser.add_argument("--stop-with-stdin", action="store_true")
    args, secret = parser.parse_args(), os.environ["CORE_SECRET"]
    core = Core(args.database, args.gateway, os.environ["GATEWAY_TOKEN"], args.pool, args.deadline_ms)
    if args.restored:
        core.pause_spending()
    stdin = [sys.stdin.read] if args.stop_with_stdin else []
    run_until_one_ends(core.send_orders, core.follow_statement, lambda: serve(core, secret, args.port), *stdin)


if __name__ == "__main__":
    main()
