// A beacon that cannot pay itself. No decision may be told that a restore could lose unnoticed, and no motion may stop a firm.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdir, rm } from "node:fs/promises";
import { createServer } from "node:http2";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const BEACON = "trellis.beacon";

describe("a beacon", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  async function open(folder, funds, { database = sqliteFile(site, folder), ...options } = {}) {
    const firm = new Firm(site, network, "north", database, { folder, ...options });
    await firm.setUp([]);
    await firm.addCustomer(BEACON, {}, funds);
    return firm;
  }

  /** A firm that screens, with the customer ann. Its beacon signs nothing until `release` is called. */
  async function withBeaconHeldUp(folder) {
    const firm = await open(folder, { USD: "0.01" }, { screens: true });
    await firm.receiver.expect("review.allowed", () => true);
    await firm.addCustomer("ann");
    await firm.database.execute("CREATE TRIGGER held BEFORE INSERT ON payments BEGIN SELECT RAISE(ABORT, 'not yet'); END");
    return { firm, release: () => firm.database.execute("DROP TRIGGER held") };
  }

  test("has marked a refusal before a webhook tells of it, and holds up no other webhook for good", async () => {
    const { firm, release } = await withBeaconHeldUp("webhooks");
    firm.receiver.screen = () => ({ verdict: "refuse" });
    await firm.deposit(firm.customers.get("ann"), "4", "USD");
    await firm.receiver.expect("deposit.received", ({ customer }) => customer === "ann");
    const isTold = () => [...firm.receiver.events.values()].some(({ type }) => type === "review.refused");
    const isPutOff = async () => (await firm.database.query("SELECT 1 FROM events WHERE body LIKE '%review.refused%' AND attempts > 1")).length;
    await eventually("the refusal has had its turn", async () => isTold() || isPutOff());
    assert.ok(!isTold(), "it told of a refusal that an image could lose unnoticed");
    await release();
    await firm.receiver.expect("review.refused", () => true);
  });

  test("that is late does not make the audit log say that a block failed", async () => {
    const { firm } = await withBeaconHeldUp("audit");
    assert.equal((await firm.send("PUT", "/v1/customers/ann/controls", { blocked: true })).body.code, "try_later");
    assert.equal((await firm.call("GET", "/v1/customers/ann/controls")).blocked, true);
    const logged = await firm.database.query("SELECT detail FROM audit WHERE action = 'PUT /v1/customers/ann/controls'");
    assert.deepEqual(logged.map(({ detail }) => Object.keys(JSON.parse(detail))), [["body"]]);
  });

  // To a gateway, a young snapshot whose clock goes on looks just like this: its books seem fresh, and the network is further.
  async function decidesNoKeyWhileBehind(folder, whichLag) {
    const node = network.nodes[0].api;
    let held, lastSeen;
    async function openProxy(lags) {
      const port = site.ports(1);
      const proxy = createServer(async (call, reply) => {
        try {
          const body = call.method === "POST" ? await buffer(call) : undefined;
          const path = lags && lastSeen && call.url === "/v1/ledgers/latest" ? `/v1/ledgers/${lastSeen}` : call.url;
          const answer = await fetch(node + path, { method: call.method, body, headers: body && { "content-type": call.headers["content-type"] } });
          reply.writeHead(answer.status, { "content-type": answer.headers.get("content-type") });
          for await (const chunk of answer.body) {
            if (call.url !== "/v1/ledgers/latest") await held;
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
      return `http://127.0.0.1:${port}`;
    }
    const firm = await open(folder, { USD: "0.01" }, { nodes: await Promise.all(whichLag.map(openProxy)) });
    await firm.addCustomer("ann", {}, { USD: "4" });
    lastSeen = (await firm.call("GET", "/v1/status")).ledger;
    let release;
    held = new Promise((resolve) => (release = resolve));
    const tip = async () => (await http(`${node}/v1/ledgers/latest`)).body.header.sequence;
    const lastPassed = await tip();
    await eventually("the node is further", async () => (await tip()) > lastPassed);
    const order = { from: "ann", to: "ann", amount: "4", asset: "USD" };
    const { code } = (await firm.send("POST", "/v1/payments?wait_ms=0", order, { key: "once" })).body;
    release();
    assert.equal(code, "try_later");
    assert.equal((await firm.settle("/v1/payments", order, { key: "once" })).status, "confirmed");
  }
  test("keeps books from deciding a key before they have the ledgers that a node has", () => decidesNoKeyWhileBehind("behind", [false]));
  test("does so although one of three nodes is as far behind as they are", () => decidesNoKeyWhileBehind("lagging", [true, false, false]));

  test("whose money falls below a new least amount stops no answer, and speaks for no books", async () => {
    const database = await startPostgres(site, "running-postgres");
    const [running, absent] = await Promise.all([open("running", { KES: "0.01" }, { database }), open("absent", { KES: "0.01" })]);
    await absent.gateways[0].kill();
    for (const name of await readdir(absent.memory)) await rm(join(absent.memory, name));
    // An issue spends an output of the mint, which must have the least amount too.
    await network.issue((await network.wallet("list")).find(({ name }) => name === "mint").address, "1", "KES");
    await network.amend("--junk", "KES=5");
    await eventually("it knows the least amount", async () => (await running.database.query("SELECT 1 FROM assets WHERE least_amount = 5")).length);
    await running.addCustomer("ann");
    const order = { from: "ann", to: "ann", amount: "4", asset: "USD" };
    assert.equal((await running.send("POST", "/v1/payments", order, { key: "once" })).body.unpaid, true);

    // These books could as well be an image of the other's, which left no mark of that refusal. New money comes too late.
    await absent.deposit(absent.customers.get(BEACON), "1", "KES");
    absent.gateways[0].start();
    const verdict = () => absent.send("GET", "/ready").then(({ status, body }) => (status === 200 ? "ready" : body.code === "paused" && "paused"));
    assert.equal(await eventually("it has made up its mind", verdict), "paused");

    await running.deposit(running.customers.get(BEACON), "1", "KES");
    await eventually("the other marks again", async () => (await running.database.query("SELECT 1 FROM watch WHERE marked = decisions")).length);
  });

  test("speaks for no books if a least amount has come and gone meanwhile", async () => {
    const other = await Site.open();
    site.onClose(() => other.close());
    const network = await startNetwork(other, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
    const firm = new Firm(other, network, "north", sqliteFile(other, "north"));
    await firm.setUp([]);
    await firm.addCustomer(BEACON, {}, { KES: "0.01" });
    await eventually("it has marked all", async () => (await firm.database.query("SELECT 1 FROM watch WHERE marked = decisions")).length);
    await firm.gateways[0].kill();
    for (const name of await readdir(firm.memory)) await rm(join(firm.memory, name));
    // These books could be an image of others, which went on deciding while their beacon could not pay.
    for (const least of [5, 0]) await network.amend("--junk", `KES=${least}`);
    firm.gateways[0].start();
    const verdict = () => firm.send("GET", "/ready").then(({ status, body }) => (status === 200 ? "ready" : body.code === "paused" && "paused"));
    assert.equal(await eventually("it has made up its mind", verdict), "paused");
  });
});
