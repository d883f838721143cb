// Books go back in time in every way that we know of. Each time the gateway must give every answer that it gave before, keep
// every block, limit and review, and pay again. No operator does anything.

import assert from "node:assert/strict";
import { appendFile, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { behindPooler, startPair } from "./failover.js";
import { Firm } from "./firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { SETBACKS, differsOnlyInDetails, imageOf, whileStopped, withoutDetails } from "./setbacks.js";

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });

describe("books that have gone back", { concurrency: 5 }, () => {
  let site, network;
  before(async () => {
    await clearOfMidnight(600_000);
    site = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  });
  after(() => site?.close());

  /** A firm and its partner, on ports of their own. `firstDay` puts the firm's folder back as it was before any gateway ran. */
  async function open(context, startDatabase, options) {
    const annex = await Site.open();
    context.after(() => annex.close());
    const firm = new Firm(annex, network, "north", await startDatabase(annex, "books"), { compliance: "# Rules come later.", ...options });
    const partner = new Firm(annex, network, "east", sqliteFile(annex, "east"));
    firm.receiver.mayDiffer = differsOnlyInDetails;
    await Promise.all([firm.configure([partner]), partner.setUp([firm])]);
    const firstDay = await imageOf(firm.dir);
    firm.gateways[0].start();
    await firm.ready();
    return { firm, partner, firstDay };
  }

  /** Makes one decision of each kind, and returns the function that holds the gateway to them all. */
  async function decideMuch(firm, partner) {
    const controls = (customer, body) => firm.call("PUT", `/v1/customers/${customer}/controls`, body);
    await Promise.all([partner.addCustomer("eve", {}, { USD: "5" }), firm.addCustomer("shop"), firm.addCustomer("poor"), firm.addCustomer("suspect"), ...["ann", "limited", "frozen"].map((id) => firm.addCustomer(id, {}, { USD: "10" }))]);
    await Promise.all([controls("suspect", { blocked: true }), controls("limited", { blocked: false, daily_limits: { USD: "3" } }), network.wallet("freeze", "mint", firm.customers.get("frozen"), "KES")]);
    await Promise.all([firm.addCustomer("suspect", {}, { USD: "4" }), firm.addCustomer("frozen", {}, { KES: "4" })]);
    await firm.receiver.expect("review.held", () => true);
    const orders = [
      ["confirmed", "/v1/payments", usd("ann", "shop", "4")],
      ["confirmed", "/v1/payments", usd("ann", partner.customers.get("eve"), "2")],
      ["confirmed", "/v1/remittances", { ...usd("ann", "eve", "1"), firm: "east" }],
      ["unknown_payee", "/v1/remittances", { ...usd("ann", "late", "1"), firm: "east" }],
      ["confirmed", "/v1/payments", usd("limited", "shop", "2")],
      ["insufficient_funds", "/v1/payments", usd("poor", "shop", "3")],
    ];
    const send = () => Promise.all(orders.map(([, path, body], place) => firm.settle(path, body, { key: `key-${place}` })));
    const answers = await send();
    assert.deepEqual(answers.map(({ code, status }) => code ?? status), orders.map(([expected]) => expected));
    // From here on, each refused key would pay if it were decided again.
    await partner.addCustomer("late");
    await partner.settle("/v1/remittances", { ...usd("eve", "poor", "3"), firm: "north" });
    await firm.receiver.expect("remittance.received", () => true);

    return async () => {
      // The first answer counts. Books that are still behind must not give one.
      const read = (path) => eventually(`${path} is answered`, () => firm.send("GET", path).then(({ body }) => !body.retry && body));
      const [paid, { balances }, again] = await Promise.all([read(`/v1/payments/${answers[0].id}`), read("/v1/customers/shop/balances"), send()]);
      assert.deepEqual([paid, balances?.[0]?.amount, again.map(withoutDetails)], [answers[0], "6.00", answers.map(withoutDetails)]);
      const outcome = (body, key) => firm.settle("/v1/payments", body, { key }).then(({ code, status }) => code ?? status);
      const tried = [outcome(usd("ann", "shop", "1"), "key-0"), ...[usd("limited", "shop", "2"), usd("suspect", "shop", "4"), { ...usd("frozen", "shop", "1"), asset: "KES" }, usd("ann", "shop", "3")].map((body) => outcome(body))];
      assert.deepEqual(await Promise.all(tried), ["key_reused", "over_limit", "blocked", "frozen", "confirmed"]);
      await controls("suspect", { blocked: false });
      assert.notEqual((await firm.send("POST", "/v1/payments", usd("suspect", "shop", "4"), { key: "under review" })).body.status, "confirmed");
      assert.deepEqual(await Promise.all(["ann", "shop", "poor", "suspect"].map(async (id) => (await firm.balances(id)).USD ?? "0.00")), ["0.00", "9.00", "3.00", "4.00"]);
      assert.deepEqual([await partner.balances("eve"), await partner.balances("late")], [{ USD: "5.00" }, {}]);
      const { positions } = await read(`/v1/days/${new Date().toISOString().slice(0, 10)}/positions`);
      assert.deepEqual(positions.map(({ firm, sent, received }) => [firm, sent, received]), [["east", "1.00", "3.00"]]);
      await eventually("all webhooks are delivered", async () => (await read("/v1/status")).pending_webhooks === 0);
      const credits = [...firm.receiver.events.values()].filter(({ type, data }) => type.endsWith(".received") && data.customer === "shop");
      assert.deepEqual([credits.length, firm.receiver.faults, (await firm.reconcile()).exitCode], [3, [], 0]);
    };
  }

  const pooled = async (annex, name) => behindPooler(annex, await startPostgres(annex, name, ["synchronous_commit=off", "wal_writer_delay=10s"]));
  const CASES = [
    ["a backup", "SQLite", sqliteFile],
    ["a backup", "PostgreSQL", startPostgres],
    ["a backup under running gateways", "PostgreSQL", startPostgres],
    ["an empty database", "PostgreSQL", startPostgres],
    ["an image of the machine", "SQLite", sqliteFile],
    ["a standby that lags", "PostgreSQL", startPair],
    ["a crash of the database", "PostgreSQL behind PgBouncer, with synchronous_commit off", pooled],
  ];
  for (const [setback, database, startDatabase] of CASES) {
    test(`every answer, block, limit and review outlasts ${setback}, on ${database}`, async (context) => {
      const { firm, partner } = await open(context, startDatabase);
      const goBack = await SETBACKS[setback](firm);
      const holdToIt = await decideMuch(firm, partner);
      await goBack();
      await holdToIt();
    });
  }

  test("the folder of the first day and the seeds bring back everything, with no disk or database", async (context) => {
    const { firm, partner, firstDay } = await open(context, sqliteFile);
    const holdToIt = await decideMuch(firm, partner);
    await firm.changeSeed();
    const file = join(firm.dir, "seed.key.1");
    const seed = await readFile(file);
    await whileStopped(firm, async () => {
      await Promise.all([firm.database.empty(), firstDay()]);
      await writeFile(file, seed, { mode: 0o600 });
    });
    await holdToIt();
  });

  test("an image brings back no revoked token and no looser rule", async (context) => {
    const { firm } = await open(context, sqliteFile);
    await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), firm.addCustomer("shop")]);
    const goBack = await SETBACKS["an image of the machine"](firm);
    await whileStopped(firm, async () => {
      const settings = await readFile(firm.config, "utf8");
      const without = settings.replace(/\[\[token\]\]\nname = "no-metrics"\n(?:\w+ = .*\n)+/, "");
      await writeFile(firm.config, without.replace("# Rules come later.", 'customer_daily_limits = { USD = "1" }'));
    });
    await firm.ready();
    await goBack();
    const revoked = () => firm.send("GET", "/v1/customers/ann/balances", undefined, { token: firm.tokensWithout.metrics });
    assert.equal(await eventually("it answers", () => revoked().then(({ status }) => status !== 503 && status)), 401);
    assert.equal((await firm.settle("/v1/payments", usd("ann", "shop", "2"))).code, "over_limit");
    assert.equal((await revoked()).status, 401);
  });

  test("books that lack the newest seed name its file, and go on once it is there", async (context) => {
    const { firm, firstDay } = await open(context, sqliteFile);
    await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), firm.addCustomer("shop")]);
    const [putBack, seed] = [await firm.database.dump(), join(firm.dir, "seed.key.1")];
    await firm.changeSeed();
    const paid = await firm.settle("/v1/payments", usd("ann", "shop", "4"), { key: "once" });
    await whileStopped(firm, () => Promise.all([putBack(), rename(seed, join(firm.site.folder, "safe"))]));
    const [gateway] = firm.gateways;
    await eventually("the newest certificate ends it", () => !gateway.isRunning);
    assert.match(await readFile(gateway.log, "utf8"), /put \S+seed\.key\.1 back/);
    await whileStopped(firm, firstDay);
    await eventually("it names the file", async () => (await firm.send("GET", "/ready")).body.message.includes("seed.key.1"));
    assert.equal((await firm.send("POST", "/v1/payments?wait_ms=0", usd("ann", "shop", "4"), { key: "once" })).body.retry, true);
    await rename(join(firm.site.folder, "safe"), seed);
    assert.deepEqual(await firm.settle("/v1/payments", usd("ann", "shop", "4"), { key: "once" }), paid);
    assert.deepEqual([await firm.balances("ann"), (await firm.reconcile()).exitCode], [{ USD: "6.00" }, 0]);
  });

  test("partners get neither a phone number's former holder nor a former rate", async (context) => {
    const { firm, partner } = await open(context, sqliteFile, { remittances: 'desk_customer = "desk"' });
    const phone = "+254700000001";
    await Promise.all([partner.addCustomer("eve", {}, { USD: "1" }), firm.addCustomer("former", { phone }), firm.addCustomer("desk", {}, { KES: "1000" }), firm.call("PUT", "/v1/rates/USD/KES", { rate: "200" })]);
    const goBack = await SETBACKS["a backup"](firm);
    await firm.addCustomer("former", { phone: null });
    await Promise.all([firm.addCustomer("present", { phone }), firm.call("PUT", "/v1/rates/USD/KES", { rate: "100" })]);
    await goBack();
    const quoted = await eventually("the desk quotes", () => partner.call("POST", "/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "north" }));
    const order = { ...usd("eve", phone, "1"), firm: "north" };
    // The number is in no record, so nobody can be paid at it until the back end has sent it again.
    const early = await partner.send("POST", "/v1/remittances", order, { key: "once" });
    assert.deepEqual([quoted.received_amount, early.body.code], ["100.00", "partner_unavailable"]);
    await firm.addCustomer("present", { phone });
    assert.equal((await partner.settle("/v1/remittances", order, { key: "once" })).status, "confirmed");
    await firm.receiver.expect("remittance.received", ({ customer }) => customer === "present");
  });

  test("a token that cannot take a number from a customer cannot take one that was lost either", async (context) => {
    const { firm } = await open(context, sqliteFile);
    const [phone, unused] = ["+254700000001", "+254700000002"];
    const goBack = await SETBACKS["a backup"](firm);
    await Promise.all([firm.addCustomer("ann", { phone }), firm.addCustomer("bob", { name: "Bob" })]);
    await goBack();
    await firm.ready();
    const put = async (id, details) => (await firm.send("PUT", `/v1/customers/${id}`, details, { token: firm.tokensWithout.pay })).body.code ?? "done";
    // A name alone would leave ann without a number, and so free it.
    const tried = [await put("thief", { phone }), await put("bob", { phone }), await put("ann", { phone: null }), await put("ann", { name: "Ann" }), await put("cleo", { name: "Cleo" })];
    assert.deepEqual(tried, ["try_later", "forbidden", "forbidden", "forbidden", "done"]);
    await Promise.all([firm.addCustomer("ann", { phone }), firm.addCustomer("bob", { name: "Bob" })]);
    assert.deepEqual([await put("thief", { phone }), await put("cleo", { phone: unused })], ["phone_taken", "done"]);
  });

  test("a remittance's details come back from its sender, and without them it is still a remittance", async (context) => {
    const { firm, partner } = await open(context, startPostgres);
    await Promise.all([partner.addCustomer("eve", { name: "Eve" }, { USD: "3" }), firm.addCustomer("bea", { name: "Bea" })]);
    const goBack = await SETBACKS["a backup"](firm);
    const details = Object.fromEntries(Array.from({ length: 15 }, (_, place) => [`d${place}`, '"'.repeat(200)]));
    for (const _ of "abc") await partner.settle("/v1/remittances", { ...usd("eve", "bea", "1"), firm: "north", details });
    const history = (test) => eventually("bea has all three", () => firm.call("GET", "/v1/customers/bea/history").then(({ entries }) => entries.filter(test).length === 3 && entries));
    const first = await history(({ ivms101 }) => ivms101);
    await goBack();
    assert.deepEqual(await history(({ ivms101 }) => ivms101), first);
    await partner.gateways[0].kill();
    await goBack();
    assert.deepEqual((await history(({ kind }) => kind === "remittance_received")).map(withoutDetails), first.map(withoutDetails));
  });

  test("a backup from before an asset was added takes the newest gateway.toml, which limits that asset", async (context) => {
    const { firm } = await open(context, sqliteFile);
    const [address] = await Promise.all([firm.addCustomer("ann"), firm.addCustomer("bob")]);
    const goBack = await SETBACKS["a backup"](firm);
    await whileStopped(firm, () => appendFile(firm.config, 'customer_daily_limits = { CHF = "1" }\n'));
    await eventually("it says why it is not ready", async () => (await firm.send("GET", "/ready")).body.message.includes("CHF"));
    await network.addAsset("CHF", 2);
    await firm.ready();
    await network.issueAdded(address, "5", "CHF");
    await eventually("ann is credited", async () => (await firm.balances("ann")).CHF);
    await goBack();
    assert.equal((await firm.settle("/v1/payments", { from: "ann", to: "bob", amount: "2", asset: "CHF" })).code, "over_limit");
  });
});
