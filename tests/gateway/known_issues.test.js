// Cases that firms met when they first ran a gateway, and that no other suite shows.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

describe("a gateway in production", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => site?.close());

  const create = (name, folder, { database = sqliteFile(site, folder), ...options } = {}) => new Firm(site, network, name, database, { folder, ...options });
  /** Ann has 10 dollars at the first firm, and Bob has a phone number at the second. */
  async function partners(folder, payeeOptions) {
    const [north, east] = [create("north", `${folder}-north`), create("east", `${folder}-east`, payeeOptions)];
    await Promise.all([north.setUp([east]), east.setUp([north])]);
    await Promise.all([north.addCustomer("ann", {}, { USD: "10" }), east.addCustomer("bob", { phone: "+254700000001", name: "Bob" })]);
    return [north, east];
  }

  test("a customer spends 128 receipts in one payment", async () => {
    const firm = create("north", "shop");
    await firm.setUp([]);
    await Promise.all([firm.addCustomer("ann", {}, { USD: "128" }), firm.addCustomer("shop")]);
    await Promise.all(Array.from({ length: 128 }, () => firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "1", asset: "USD" })));
    await eventually("the shop has it all", async () => (await firm.balances("shop")).USD === "128.00");
    const { status, code } = await firm.settle("/v1/payments", { from: "shop", to: "ann", amount: "128", asset: "USD" });
    assert.equal(status ?? code, "confirmed");
  });

  test("a database's URL may name a standby beside the primary", async () => {
    const database = await startPostgres(site, "two-hosts");
    const firm = create("north", "two-hosts-firm", { database });
    await firm.configure([]);
    const both = database.location.replace("@", `@127.0.0.1:${site.ports(1)},`);
    await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(database.location, both));
    await assert.doesNotReject(firm.importCustomers(["ann,,"]));
  });

  test("one customer's stale numbers do not stop another's remittance", async () => {
    await clearOfMidnight();
    const [north] = await partners("payroll", { remittances: "limits = { unpaid_payees_per_day = 3 }" });
    await north.addCustomer("employer", {}, { USD: "10" });
    const send = (from, to) => north.send("POST", "/v1/remittances", { from, firm: "east", to, amount: "1", asset: "USD", payee_asset: "USD" }, { key: `${from}${to}` });
    const codes = [];
    for (const digit of [1, 2, 3, 4]) codes.push((await send("employer", `+25479999999${digit}`)).body.code);
    assert.equal((await send("ann", "+254700000001")).body.status, "confirmed");
    assert.deepEqual(codes, ["unknown_payee", "unknown_payee", "too_many_look_ups", "too_many_look_ups"]);
  });

  test("a command whose database is down exits with 1, since it may work later", async () => {
    const firm = create("north", "no-database", { database: { location: `postgres://trellis@127.0.0.1:${site.ports(1)}/postgres` } });
    await firm.configure([]);
    const codes = await Promise.all(["reconcile", "audit", "alarms", "rotate"].map((command) => trellis("gateway", command, firm.config).catch(({ code }) => code)));
    assert.deepEqual(codes, [1, 1, 1, 1]);
  });

  test("a gateway outlives SIGHUP", async () => {
    const firm = create("north", "hang-up");
    await firm.setUp([]);
    firm.gateways[0].signal("SIGHUP");
    await assert.doesNotReject(firm.call("GET", "/v1/status"));
  });

  test("a node behind an HTTP/1.1 proxy is reached, or the error names HTTP/2", async () => {
    const proxy = createServer((asked, answer) => {
      const relay = (reply) => reply.pipe(answer.writeHead(reply.statusCode, reply.headers));
      asked.pipe(request(network.nodes[0].api + asked.url, { method: asked.method, headers: asked.headers }, relay));
    });
    await once(proxy.listen(site.ports(1), "127.0.0.1"), "listening");
    site.onClose(() => proxy.close().closeAllConnections());
    const url = `http://127.0.0.1:${proxy.address().port}`;
    await eventually("the proxy answers", async () => (await http(`${url}/v1/network`)).status === 200);
    await trellis("status", url).catch(({ stderr }) => assert.match(stderr, /HTTP\/2/));
  });
});
