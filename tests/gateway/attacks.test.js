// What one lying node among honest ones, and strangers without a token or a certificate, can do to a gateway.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect as connectHttp2 } from "node:http2";
import { connect } from "node:net";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { LIES, LyingNode } from "./lying_node.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

/** More than a gateway keeps of strangers' connections on one port. */
const FLOOD = 2_500;

let site, network, liar, north, east;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  liar = await LyingNode.before(site, network.nodes[0]);
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [liar.url, network.nodes[1].api] });
  east = new Firm(site, network, "east", sqliteFile(site, "east"));
  await east.setUp([north]);
  await east.addCustomer("eve", {}, { USD: "1" });
});
after(() => site?.close());

const tip = async () => (await (await fetch(`${network.nodes[1].api}/v1/ledgers/latest`)).json()).header.sequence;
const peakMegabytes = ({ pid }) => readFileSync(`/proc/${pid}/status`, "utf8").match(/VmHWM:\s+(\d+)/)[1] / 1024;

test("new books do not begin at a ledger that a node has made up", { timeout: 60_000 }, async () => {
  liar.lie = LIES.ahead;
  await north.setUp([east]);
  assert.ok(liar.lies > 0);
  assert.ok((await north.call("GET", "/v1/status")).ledger <= (await tip()));
  await north.addCustomer("ann", { name: "Ann" }, { USD: "100" });
});

test("a node that holds back true ledgers holds up no payment", async () => {
  // It is never silent for long enough to seem dead. A gateway that starts reads from its first node.
  const [gateway] = north.gateways;
  await gateway.kill();
  [liar.lie, liar.lies, liar.streamed] = [LIES.slow, 0, 0];
  gateway.start();
  await north.ready();
  for (let paid = 0; paid < 10; paid++) await north.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" });
  assert.ok(liar.lies > 0);
  // Ten payments in a row take ten ledgers at least, and it has not let that many through.
  assert.ok(liar.streamed < 10, `the books waited for ${liar.streamed} of its ledgers`);
});

test("requests that strangers never finish take little memory", async () => {
  const [gateway] = north.gateways;
  const before = peakMegabytes(gateway);
  const attack = async (url) => {
    const session = connectHttp2(url, { maxSessionMemory: 1_000 }).on("error", () => {});
    const headers = { ":method": "POST", ":path": url === gateway.url ? "/v1/payments" : "/partner/v1", "content-type": "application/json" };
    const body = Buffer.alloc(64_000, " ");
    const sent = Array.from({ length: 2_000 }, () => new Promise((done) => session.request(headers).on("error", done).on("close", done).write(body, done)));
    // A gateway that reads slowly is what is hoped for, so there is no end to wait for.
    await Promise.race([Promise.all(sent), sleep(3_000)]);
    return session;
  };
  const sessions = await Promise.all([gateway.url, gateway.partnerUrl].flatMap((url) => [attack(url), attack(url)]));
  const growth = peakMegabytes(gateway) - before;
  for (const session of sessions) session.destroy();
  assert.ok(growth < 50, `it grew by ${growth} MB`);
});

test("replies that strangers never read take little memory", async () => {
  const [gateway] = north.gateways;
  const before = peakMegabytes(gateway);
  const sessions = Array.from({ length: 200 }, () => connectHttp2(gateway.url, { settings: { initialWindowSize: 0 } }));
  await Promise.all(sessions.flatMap((session) => Array.from({ length: 25 }, () => once(session.request({ ":path": "/openapi.json" }), "response"))));
  const growth = peakMegabytes(gateway) - before;
  for (const session of sessions) session.destroy();
  assert.ok(growth < 50, `it grew by ${growth} MB`);
});

test("strangers who ask whether it is ready do not each get a query of the database", async () => {
  const database = await startPostgres(site, "south-postgres", ["log_statement=all"]);
  const south = new Firm(site, network, "south", database);
  await south.setUp([]);
  const sessions = Array.from({ length: 40 }, () => connectHttp2(south.gateways[0].url));
  const queries = () => readFileSync(database.server.log, "utf8").split("AS readiness").length;
  const [before, began] = [queries(), Date.now()];
  await Promise.all(sessions.flatMap((session) => Array.from({ length: 25 }, () => once(session.request({ ":path": "/ready" }), "response"))));
  const [asked, most] = [queries() - before, 1 + (Date.now() - began) / 20];
  for (const session of sessions) session.destroy();
  assert.ok(asked > 0 && asked <= most, `1,000 requests made ${asked} queries`);
});

test("strangers' idle connections make way for partners and the back end, and are closed", async () => {
  const [gateway] = north.gateways;
  let open = 0;
  for (const port of [gateway.port, gateway.port + 1]) {
    for (let count = 0; count < FLOOD; count++) {
      const socket = connect(port, "127.0.0.1").unref().resume();
      await once(socket, "connect");
      socket.on("error", () => {}).on("close", () => open--).write("P");
      open++;
    }
  }
  assert.equal((await east.call("GET", "/v1/firms/north/payees/ann")).masked_name, "A***");
  assert.ok(await north.balances("ann"));
  assert.ok(open < 2 * FLOOD, "the oldest have been pushed out");
  await eventually("all are closed", () => open === 0, 60_000);
});
