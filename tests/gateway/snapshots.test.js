// A snapshot with the machine's memory, whose clock goes on, is a second gateway that runs on a copy of the books and has no
// reason to doubt them. Here its only node hides every ledger since, and passes on all that it is sent.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http2";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const BEACON = "trellis.beacon";
const ORDER = { from: "ann", to: "shop", amount: "4", asset: "USD" };

describe("with a beacon", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  /** `hide(ledger)` makes that the last that it shows, until `show()`. While `drops` is set, it passes on no payment. */
  async function openLiar() {
    const [port, node] = [site.ports(1), network.nodes[0].api];
    let held, last;
    const liar = { url: `http://127.0.0.1:${port}`, drops: false };
    liar.hide = (ledger) => ([last, held] = [ledger, new Promise((resolve) => (liar.show = () => resolve((last = undefined))))]);
    const proxy = createServer(async (call, reply) => {
      try {
        const body = call.method === "POST" ? await buffer(call) : undefined;
        if (body && liar.drops) return void reply.stream.destroy();
        const isLie = last && call.url === "/v1/ledgers/latest";
        const answer = await fetch(node + (isLie ? `/v1/ledgers/${last}` : call.url), { method: call.method, body, headers: body && { "content-type": call.headers["content-type"] } });
        reply.writeHead(answer.status, { "content-type": answer.headers.get("content-type") });
        for await (const chunk of answer.body) {
          if (!isLie) await held;
          if (reply.stream.destroyed) break;
          reply.write(chunk);
        }
        reply.end();
      } catch {
        reply.stream.destroy();
      }
    });
    await once(proxy.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => proxy.close());
    return liar;
  }

  async function fill(firm) {
    await firm.addCustomer("shop");
    await firm.addCustomer("ann", {}, { USD: "4" });
    await firm.addCustomer(BEACON, {}, { USD: "0.01" });
    await eventually("it has marked all", async () => (await firm.database.query("SELECT 1 FROM watch WHERE marked = decisions")).length);
  }

  async function withSnapshot(folder) {
    const liar = await openLiar();
    const create = (folder, options) => new Firm(site, network, "north", sqliteFile(site, folder), { folder, compliance: "# Blocks alone.", ...options });
    const lost = create(folder);
    await lost.setUp([]);
    // It runs once on books of its own, so that it has a witness.
    const snapshot = create(`${folder}-copy`, { seedOf: lost, nodes: [liar.url] });
    await snapshot.setUp([]);
    await snapshot.gateways[0].kill();
    await fill(lost);
    const image = `${lost.database.location}.dump`;
    await lost.database.execute(`.backup '${image}'`);
    await snapshot.database.execute(`.restore '${image}'`);
    await snapshot.database.execute("UPDATE progress SET home = NULL; DELETE FROM witnesses");
    await Promise.all(["fingerprint", "audit"].map((name) => rm(join(snapshot.dir, `last-ledger.${name}`), { force: true })));
    const [theirs, ours] = await Promise.all([lost, snapshot].map(({ config }) => readFile(config, "utf8")));
    await writeFile(snapshot.config, ours.slice(0, ours.indexOf("\n[[token]]")) + theirs.slice(theirs.indexOf("\n[[token]]")));
    snapshot.token = lost.token;
    snapshot.gateways[0].start();
    await snapshot.ready();
    liar.hide((await snapshot.call("GET", "/v1/status")).ledger);
    return { lost, snapshot, liar };
  }

  const ask = async (firm, key) => (await firm.send("POST", "/v1/payments?wait_ms=0", ORDER, { key })).body;
  const pauses = (firm) => eventually("it is paused", async () => (await firm.send("GET", "/ready")).body.code === "paused");

  test("a snapshot does not pay a key that was refused since", async () => {
    const { lost, snapshot, liar } = await withSnapshot("refused");
    await eventually("ann is blocked", () => lost.call("PUT", "/v1/customers/ann/controls", { blocked: true }));
    assert.equal((await lost.settle("/v1/payments", ORDER, { key: "once" })).unpaid, true);
    const { code, status } = await ask(snapshot, "once");
    assert.deepEqual([code, status], ["try_later", undefined]);
    liar.show();
    await pauses(snapshot);
    assert.equal((await ask(snapshot, "once")).code, "paused");
    assert.deepEqual(await lost.balances("ann"), { USD: "4.00" });
  });

  test("a snapshot does not call a key unpaid that has paid since, not even once it has found out", async () => {
    const { lost, snapshot, liar } = await withSnapshot("paid");
    await lost.deposit(lost.customers.get("ann"), "4", "USD");
    await eventually("ann is credited", async () => (await lost.balances("ann")).USD === "8.00");
    const order = { ...ORDER, amount: "8" };
    assert.equal((await lost.settle("/v1/payments", order, { key: "once" })).status, "confirmed");
    const first = snapshot.send("POST", "/v1/payments?wait_ms=0", order, { key: "once" });
    await eventually("it has refused", async () => (await snapshot.database.query("SELECT 1 FROM refusals")).length);
    liar.show();
    await pauses(snapshot);
    const again = await snapshot.send("POST", "/v1/payments", order, { key: "once" });
    assert.deepEqual([(await first).body.unpaid, again.body.unpaid, again.body.code], [false, false, "paused"]);
  });

  test("a payment that no mark has released is not sent, and is void after a restore", async () => {
    const liar = await openLiar();
    const firm = new Firm(site, network, "north", await startPostgres(site, "void-postgres"), { folder: "void", nodes: [liar.url] });
    await firm.setUp([]);
    await fill(firm);
    liar.drops = true;
    assert.equal((await ask(firm, "once")).code, "try_later");
    await trellis("gateway", "restored", firm.config);
    liar.drops = false;
    await firm.resume();
    assert.equal((await ask(firm, "once")).code, "stale_key");
    assert.deepEqual((await firm.call("GET", "/v1/payments?customer=ann")).payments, []);
    assert.equal((await firm.settle("/v1/payments", ORDER)).status, "confirmed");
    assert.equal((await firm.reconcile()).exitCode, 0);
  });
});
