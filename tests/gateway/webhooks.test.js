// Every event reaches the back end under one id, whatever becomes of the books, and however badly that back end answers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { knownBug } from "../known_bugs.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { cloneOf, loseSpare, whileStopped } from "./setbacks.js";

// Needs a calm disk: a gateway that fails to renew its lease for 2.5 s leaves its events to its twin, which sends them again.

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
});
after(() => site?.close());

async function open(name, folder, { database = sqliteFile(site, folder), ...options } = {}) {
  const firm = new Firm(site, network, name, database, { folder, ...options });
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1000" }), firm.addCustomer("bea")]);
  return firm;
}

const pay = (firm, amount, options) => firm.settle("/v1/payments", { from: "ann", to: "bea", amount: String(amount), asset: "USD" }, options);
const pending = async (firm) => (await firm.call("GET", "/v1/status")).pending_webhooks;
const allTaken = (firm) => eventually("all are taken", async () => (await pending(firm)) === 0);
const summary = ({ type, data }) => `${type} ${data.amount}`;

async function marks(firm) {
  const lines = (await trellis("gateway", "records", firm.config)).trim().split("\n").map((line) => JSON.parse(line));
  return lines.flatMap(({ record }) => record?.setting?.delivered ?? []);
}

describe("webhooks", { concurrency: true }, () => {
  test("have the same ids and bodies from a copy with books of its own, and their ids sort as they happened", async () => {
    const firm = await open("north", "original");
    await allTaken(firm);
    const [clone, { events, faults }] = [await cloneOf(firm, "copy"), firm.receiver];
    const refused = new Set();
    firm.receiver.answer = (event) => (refused.add(summary(event)), 500);
    for (const amount of [1, 2, 3]) await pay(firm, amount);
    await eventually("the original has tried all", () => refused.size === 6);
    await firm.gateways[0].kill();
    const takenFrom = async (sender) => {
      events.clear();
      sender.gateways[0].start();
      await eventually("it has sent all", () => events.size === 6);
      await sender.gateways[0].kill();
      return new Map(events);
    };
    firm.receiver.answer = () => 204;
    assert.deepEqual([await takenFrom(clone), faults], [await takenFrom(firm), []]);
    const inOrder = [...events.keys()].sort().map((id) => summary(events.get(id)));
    assert.deepEqual(inOrder, [1, 2, 3].flatMap((amount) => [`payment.confirmed ${amount}.00`, `transfer.received ${amount}.00`]));
  });

  for (const kind of ["SQLite", "PostgreSQL"]) {
    test(`that were taken are not sent again by rebuilt books, but can be replayed, and one that was not taken is sent, on ${kind}`, async () => {
      const firm = await open("east", `rebuilt-${kind}`, kind === "SQLite" ? {} : { database: await startPostgres(site, "rebuilt-postgres") });
      const { receiver } = firm;
      await pay(firm, 1);
      receiver.answer = (event) => (summary(event) === "transfer.received 2.00" ? 500 : 204);
      await pay(firm, 2);
      const { ledger } = await pay(firm, 3);
      await eventually("the log says so", async () => (await marks(firm)).some(({ before, but }) => before.ledger > ledger && but.length === 1));
      const taken = new Map(receiver.events);
      await whileStopped(firm, async () => {
        await firm.database.empty();
        receiver.events.clear();
        receiver.answer = () => 204;
      });
      await firm.ready();
      await allTaken(firm);
      assert.deepEqual([...receiver.events.values()].map(summary), ["transfer.received 2.00"]);

      const all = new Map([...taken, ...receiver.events]);
      const replay = async (request) => {
        receiver.events.clear();
        await firm.call("POST", "/v1/webhooks/replay", request);
        await allTaken(firm);
        return receiver.events;
      };
      assert.deepEqual(await replay({ since_ms: 0 }), all);
      const ids = [...all.keys()].sort();
      assert.deepEqual([...(await replay({ since_id: ids[2] })).keys()].sort(), ids.slice(2));
      assert.equal((await firm.send("POST", "/v1/webhooks/replay", { since_id: ids[0], since_ms: 0 })).status, 400);
      assert.equal((await firm.send("POST", "/v1/webhooks/replay", { since_id: "evt_0" })).status, 404);
    });

    test(`come in batches if the back end asks, where one that it refuses holds back no other, and each can be listed and replayed, on ${kind}`, async () => {
      const firm = await open("north", `batches-${kind}`, { batchSize: 8, ...(kind === "SQLite" ? {} : { database: await startPostgres(site, "batches-postgres") }) });
      const [{ receiver }, { events, batches, faults }] = [firm, firm.receiver];
      receiver.answer = (event) => (summary(event) === "transfer.received 20.00" ? 422 : 204);
      await Promise.all(Array.from({ length: 40 }, (_, amount) => pay(firm, 1 + amount)));
      await eventually("only that one is left", async () => events.size === 80 && (await pending(firm)) === 1);
      receiver.answer = () => 204;
      await allTaken(firm);
      assert.deepEqual([events.size, Math.max(...batches.map((ids) => ids.length)), faults], [81, 8, []]);
      assert.deepEqual(batches, batches.map((ids) => ids.toSorted()));

      const listed = [];
      for (let query = ""; query !== undefined; ) {
        const { webhooks, next } = await firm.call("GET", `/v1/webhooks?limit=3${query}`);
        listed.push(...webhooks.map(({ id, body }) => [id, body]));
        query = next ? `&cursor=${next}` : undefined;
      }
      assert.deepEqual([listed.length, new Map(listed)], [81, events]);

      const [ids, within] = [[...events.keys()].sort(), batches.findLast((batch) => batch.length === 8)[3]];
      for (const [request, expected] of [[{ id: within }, [within]], [{ since_id: ids[50] }, ids.slice(50)], [{ since_ms: 0 }, ids]]) {
        batches.length = 0;
        const { count } = await firm.call("POST", "/v1/webhooks/replay", request);
        await allTaken(firm);
        assert.deepEqual([count, batches.flat().sort(), faults], [expected.length, expected, []]);
      }
    });
  }

  test("that a back end takes slowly each come once from two gateways, and hold up no payment", async () => {
    const [port, calls] = [site.ports(1), []];
    const server = createServer((call, reply) => (calls.push(call.headers["webhook-id"]), call.resume(), sleep(6_000).then(() => reply.end())));
    await once(server.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => server.close().closeAllConnections());
    const webhook = { url: `http://127.0.0.1:${port}`, secret: `whsec_${btoa("the secret of a slow back end")}` };
    const firm = await open("south", "slow", { webhook, gateways: 2, database: await startPostgres(site, "slow-postgres") });
    const answers = await Promise.all(Array.from({ length: 150 }, (_, gateway) => pay(firm, 1, { gateway })));
    assert.deepEqual([new Set(answers.map(({ status }) => status)), (await pending(firm)) > 0], [new Set(["confirmed"]), true]);
    await allTaken(firm);
    assert.deepEqual([calls.length, new Set(calls).size], [301, 301]);
  });

  test("wait for the twin that has a webhook, though the twin that runs has none", async () => {
    const firm = await open("west", "one-at-a-time", { gateways: 2 });
    const [sender, other] = firm.gateways;
    await Promise.all([sender.kill(), other.kill()]);
    await writeFile(other.config, (await readFile(other.config, "utf8")).replace(/^\[webhook\]\n.*\n.*\n/m, ""));
    other.start();
    const paid = [];
    // It looks for events to pass over at its start and then once a second, and gives no sign of that.
    for (let amount = 1; amount <= 4; amount++) paid.push((await Promise.all([pay(firm, amount, { gateway: 1 }), sleep(800)]))[0].id);
    sender.start();
    for (const id of paid) await firm.receiver.expect("payment.confirmed", (it) => it.id === id);
  });

  test("are retried and replayed while a call beside them is still unanswered", async () => {
    const [port, calls] = [site.ports(1), []];
    const server = createServer(async (call, reply) => {
      const { type } = await json(call);
      if (type === "payment.confirmed") return void reply.on("close", () => calls.push("given up"));
      if (type === "transfer.received") reply.statusCode = calls.push(type) === 1 ? 500 : 204;
      reply.end();
    });
    await once(server.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => server.close().closeAllConnections());
    const firm = await open("west", "beside", { webhook: { url: `http://127.0.0.1:${port}`, secret: `whsec_${btoa("the secret of a slow back end")}` } });
    await pay(firm, 1);
    await eventually("it is retried", () => calls.length >= 2);
    assert.deepEqual(calls.slice(0, 2), Array(2).fill("transfer.received"));
    await firm.call("POST", "/v1/webhooks/replay", { since_ms: 0 });
    await eventually("it is replayed", () => calls.filter((it) => it === "transfer.received").length >= 3);
  });

  test("are replayed once by a form that is sent twice", async () => {
    const firm = await open("west", "clicked");
    await allTaken(firm);
    const [{ id, taken_ms }] = (await firm.call("GET", "/v1/webhooks")).webhooks;
    const headers = { authorization: `Bearer ${firm.token}`, "content-type": "application/x-www-form-urlencoded" };
    for (const count of [1, 0]) {
      const reply = await http(`${firm.gateways[0].url}/office/webhooks/replay?id=${id}`, { method: "POST", headers, body: `webhook=${id}&taken_ms=${taken_ms}` });
      assert.equal(reply.headers.location, `/office/webhooks?replayed=${count}`);
    }
  });

  test("in a batch that is being halved are put off no longer each time (bug 1126)", async () => {
    const firm = await open("north", "halved", { batchSize: 500 });
    firm.receiver.answer = (event) => (summary(event) === "transfer.received 2.00" ? 422 : 204);
    const orders = Array.from({ length: 250 }, (_, place) => ({ key: `key-${place}`, payment: { from: "ann", to: "bea", amount: place === 200 ? "2" : "1", asset: "USD" } }));
    await firm.call("POST", "/v1/orders", { orders });
    await eventually("only that one is left", () => firm.receiver.events.size === 500);
  });

  knownBug(1126, test)("that were taken are marked so, however many others are refused", async () => {
    const firm = await open("north", "refusing");
    firm.receiver.answer = ({ type }) => (type === "transfer.received" ? 422 : 204);
    await Promise.all(Array.from({ length: 130 }, () => pay(firm, 1)));
    await eventually("the others are taken", async () => (await pending(firm)) === 130);
    const last = await eventually("a mark lists all that it can", async () => (await marks(firm)).findLast(({ but }) => but.length >= 128));
    assert.equal(last.but.length, 130);
  });

  test("are replayed from a row on, though that row has just been replayed alone (bug 1041)", async () => {
    const firm = await open("west", "tried");
    await pay(firm, 1);
    await allTaken(firm);
    const { id, taken_ms } = (await firm.call("GET", "/v1/webhooks")).webhooks.at(-1);
    const headers = { authorization: `Bearer ${firm.token}`, "content-type": "application/x-www-form-urlencoded" };
    const body = `webhook=${id}&taken_ms=${taken_ms}&shown_ms=${Date.now()}`;
    firm.receiver.answer = () => 503;
    for (const [query, count] of [[`id=${id}`, 1], [`since_ms=${taken_ms}`, 3], [`since_ms=${taken_ms}`, 0]]) {
      const reply = await http(`${firm.gateways[0].url}/office/webhooks/replay?${query}`, { method: "POST", headers, body });
      assert.equal(reply.headers.location, `/office/webhooks?replayed=${count}`);
    }
  });

  for (const witness of ["the spare copy", "the account's log"]) {
    test(`outlast a restore after which a twin with no webhook starts first, by ${witness} (bug 1052)`, async () => {
      const firm = await open("east", `twins-${witness.length}`, { gateways: 2 });
      const [[sender, twin], { receiver }] = [firm.gateways, firm];
      await twin.kill();
      await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace(/^\[webhook\]\n.*\n.*\n/m, ""));
      if (witness.includes("log")) await eventually("it has a mark", async () => (await marks(firm)).length > 0);
      receiver.answer = () => 503;
      const { id, ledger } = await pay(firm, 1);
      await sender.kill();
      await Promise.all([firm.database.empty(), witness.includes("log") && loseSpare(firm)]);
      twin.start();
      const hasMoved = async () => (await firm.database.query(`SELECT 1 FROM webhook_cursor WHERE ledger > ${ledger}`)).length > 0;
      await eventually("the twin has looked at the events", async () => (await http(`${twin.url}/ready`)).status === 200 && ((await readFile(twin.log, "utf8")).includes("kept for that twin") || hasMoved()));
      receiver.answer = () => 204;
      sender.start();
      await receiver.expect("payment.confirmed", (it) => it.id === id);
    });
  }

  test("outlast such a restore from the firm's first event on", async (t) => {
    const annex = await Site.open();
    t.after(() => annex.close());
    const firm = new Firm(annex, network, "east", sqliteFile(annex, "books"), { gateways: 2 });
    await firm.configure([]);
    const [[sender, twin], { receiver }] = [firm.gateways, firm];
    await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace(/^\[webhook\]\n.*\n.*\n/m, ""));
    receiver.answer = () => 503;
    sender.start();
    await eventually("it has a mark before any event", async () => (await marks(firm)).length > 0);
    await firm.addCustomer("ann", {}, { USD: "1" });
    await sender.kill();
    await Promise.all([firm.database.empty(), loseSpare(firm)]);
    twin.start();
    await eventually("the twin is ready", async () => (await http(`${twin.url}/ready`)).status === 200);
    await eventually("the twin has looked at the event", async () => (await firm.database.query("SELECT 1 FROM webhook_cursor WHERE ledger > (SELECT MAX(ledger) FROM posted_events)")).length > 0);
    receiver.answer = () => 204;
    sender.start();
    await receiver.expect("deposit.received", () => true);
  });

  test("tell nothing of the time in which none was configured, and lose nothing from before it", async () => {
    const firm = await open("south", "unconfigured");
    await allTaken(firm);
    firm.receiver.answer = () => 500;
    await pay(firm, 1);
    const settings = await readFile(firm.config, "utf8");
    await whileStopped(firm, () => writeFile(firm.config, settings.replace(/^\[webhook\]\n.*\n.*\n/m, "")));
    await firm.ready();
    const hasPassed = (ledger) => eventually("it is passed over", async () => (await firm.database.query(`SELECT 1 FROM webhook_cursor WHERE is_passing = 1 AND ledger > ${ledger}`)).length);
    await hasPassed(0);
    await hasPassed((await pay(firm, 2)).ledger);
    firm.receiver.events.clear();
    firm.receiver.answer = () => 204;
    await whileStopped(firm, () => writeFile(firm.config, settings));
    await pay(firm, 3);
    await allTaken(firm);
    assert.deepEqual([...firm.receiver.events.values()].map(({ data }) => data.amount).sort(), ["1.00", "1.00", "3.00", "3.00"]);
  });
});
