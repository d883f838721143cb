// One case of each of the gateway's open bugs that no other suite shows. docs/known-issues.md describes them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, rename, rm, writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm, http } from "./firms.js";
import { Site, clearOfMidnight, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

describe("a gateway's open bugs", { concurrency: true }, () => {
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
  const remit = (firm, from = "ann", to = "+254700000001") => firm.settle("/v1/remittances", { from, firm: "east", to, amount: "1", asset: "USD", payee_asset: "USD" });

  // A copy of the stopped primary stands for a synchronous replica that has all that was acknowledged, and then goes away.
  knownBug(126, test, { racy: true })("a key pays once across a failover to a synchronous replica", async () => {
    const [database, data] = [await startPostgres(site, "failover"), join(site.folder, "failover")];
    const firm = create("north", "failover-firm", { database });
    await firm.setUp([]);
    const [ann, bob] = [await firm.addCustomer("ann", {}, { USD: "100" }), await firm.addCustomer("bob")];
    for (let more = 0; more < 3; more++) await firm.deposit(ann, "100", "USD");
    await eventually("all is credited", async () => (await firm.balances("ann")).USD === "400.00");
    const payments = async () => (await http(`${network.nodes[0].api}/v1/addresses/${bob}/outputs`)).body.outputs.length;
    const send = (key, to) => firm.send("POST", "/v1/payments?wait_ms=3000", { from: "ann", to, amount: "7", asset: "USD" }, { key }).then(({ body }) => body);

    await database.execute("ALTER SYSTEM SET synchronous_standby_names = '*'");
    await database.kill();
    await run("cp", ["-a", data, `${data}-replica`]);
    await rm(join(`${data}-replica`, "postgresql.auto.conf"));
    await database.start();
    const first = send("once", "bob");
    await eventually("a commit waits", async () => (await database.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")).length);
    await database.kill();
    await database.start();
    await first;
    // If another commit waited first, the payment was never signed, and the bug does not show.
    await eventually("the payment is in a ledger", payments, 10_000).catch(() => {});
    await database.kill();
    await rename(data, `${data}-lost`);
    await rename(`${data}-replica`, data);
    await database.start();

    await send("another", "ann");
    const last = await eventually("it answers or pauses", () => send("once", "bob").then((it) => (it.status === "confirmed" || it.status === "expired" || it.code === "paused") && it));
    assert.ok((await payments()) <= 1, "the key paid twice");
    assert.equal(last.status ?? last.code, "confirmed");
  });

  knownBug(127, test)("a commit waits for a synchronous replica, whatever the server's default", async () => {
    const database = await startPostgres(site, "local-commits", ["synchronous_commit=local"]);
    const firm = create("north", "local-commits-firm", { database });
    await firm.setUp([]);
    await firm.addCustomer("ann", {}, { USD: "10" });
    await database.execute(`CREATE TABLE seen (setting text);
      CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO seen VALUES (current_setting('synchronous_commit')); RETURN NULL; END$$;
      CREATE TRIGGER note AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION note()`);
    await firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" });
    assert.deepEqual(await database.query("SELECT DISTINCT setting FROM seen"), [{ setting: "on" }]);
  });

  knownBug(128, test)("net positions have the remittances that a backup lacks", async () => {
    await clearOfMidnight();
    const [north] = await partners("positions");
    const putBack = await north.database.dump();
    const { ledger } = await remit(north);
    await north.gateways[0].kill();
    await putBack();
    north.gateways[0].start();
    await eventually("it has caught up", async () => (await north.call("GET", "/v1/status")).ledger >= ledger);
    const { positions } = await north.call("GET", `/v1/days/${new Date().toISOString().slice(0, 10)}/positions`);
    assert.deepEqual(positions.map(({ firm, sent }) => [firm, sent]), [["east", "1.00"]]);
  });

  // The lost books' decision is on the ledger, so no index and no operator should be needed to find it.
  knownBug(129, test)("empty books give a key the answer that the lost ones gave, also with a beacon", async () => {
    const firm = create("north", "lost");
    await firm.setUp([]);
    await Promise.all([firm.addCustomer("trellis.beacon", {}, { USD: "0.01" }), firm.addCustomer("ann", {}, { USD: "10" })]);
    const order = { from: "ann", to: "ann", amount: "4", asset: "USD" };
    const { ledger_payment: paid } = await firm.settle("/v1/payments", order, { key: "once" });
    await firm.gateways[0].kill();
    const next = create("north", "empty", { seedOf: firm });
    await next.configure([]);
    next.gateways[0].start();
    const send = () => next.send("POST", "/v1/payments", order, { key: "once" }).then(({ body }) => body.code !== "try_later" && body);
    assert.equal((await eventually("it has made up its mind", send)).ledger_payment, paid);
  });

  knownBug(130, test)("a customer spends 128 receipts in one payment", async () => {
    const firm = create("north", "shop");
    await firm.setUp([]);
    await Promise.all([firm.addCustomer("ann", {}, { USD: "128" }), firm.addCustomer("shop")]);
    await Promise.all(Array.from({ length: 128 }, () => firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "1", asset: "USD" })));
    await eventually("the shop has it all", async () => (await firm.balances("shop")).USD === "128.00");
    const { status, code } = await firm.settle("/v1/payments", { from: "shop", to: "ann", amount: "128", asset: "USD" });
    assert.equal(status ?? code, "confirmed");
  });

  knownBug(131, test)("whoever pays a phone number does not learn its owner's address", async () => {
    const [north, east] = await partners("privacy");
    const { id } = await remit(north);
    const told = JSON.stringify(await north.call("GET", `/v1/payments/${id}`));
    assert.ok(!told.includes(east.customers.get("bob")), "the sender's firm is shown the payee's address");
  });

  knownBug(152, test)("a database's URL may name a standby beside the primary", async () => {
    const database = await startPostgres(site, "two-hosts");
    const firm = create("north", "two-hosts-firm", { database });
    await firm.configure([]);
    const both = database.location.replace("@", `@127.0.0.1:${site.ports(1)},`);
    await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(database.location, both));
    await assert.doesNotReject(firm.importCustomers(["ann,,"]));
  });

  knownBug(153, test)("one customer's stale numbers do not stop another's remittance", async () => {
    const [north] = await partners("payroll", { remittances: "limits = { unpaid_payees_per_day = 3 }" });
    await north.addCustomer("employer", {}, { USD: "10" });
    const send = (from, to) => north.send("POST", "/v1/remittances", { from, firm: "east", to, amount: "1", asset: "USD", payee_asset: "USD" }, { key: `${from}${to}` });
    for (const digit of [1, 2, 3, 4]) await send("employer", `+25479999999${digit}`);
    assert.notEqual((await send("ann", "+254700000001")).body.code, "partner_unavailable");
  });

  knownBug(155, test)("a gateway outlives SIGHUP", async () => {
    const firm = create("north", "hang-up");
    await firm.setUp([]);
    firm.gateways[0].signal("SIGHUP");
    await assert.doesNotReject(firm.call("GET", "/v1/status"));
  });

  knownBug(156, test)("a node behind an HTTP/1.1 proxy is reached, or the error names HTTP/2", async () => {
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
