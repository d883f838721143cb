// Books that cannot tell by themselves what came before them: new ones, old ones, and those that a twin was left with.

import assert from "node:assert/strict";
import { appendFile, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const BEACON = "trellis.beacon";

describe("books with a past", { concurrency: true }, () => {
  let site, twinsSite, network;
  before(async () => {
    site = await Site.open();
    // For its ports.
    twinsSite = await Site.open();
    network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 20_000 } });
  });
  after(() => Promise.all([site?.close(), twinsSite?.close()]));

  const create = (folder, { database = sqliteFile(site, folder), name = "north", ...options } = {}) => new Firm(site, network, name, database, { folder, ...options });
  async function open(folder, { hasBeacon, ...options } = {}) {
    const firm = create(folder, options);
    await firm.setUp([]);
    if (hasBeacon) await firm.addCustomer(BEACON, {}, { USD: "0.01" });
    return firm;
  }
  /** The same seed, with nothing else of the firm's machine. */
  async function successorOf(firm, options) {
    await firm.gateways[0].kill();
    const next = create(`${firm.options.folder}-next`, { seedOf: firm, ...options });
    await next.configure([]);
    return next;
  }
  const filesIn = async (folder) => (await readdir(folder)).map((name) => join(folder, name));
  const forget = async (firm) => Promise.all((await filesIn(firm.memory)).map((file) => rm(file)));
  const state = (firm, gateway = 0) => firm.send("GET", "/ready", undefined, { gateway }).then(({ status, body }) => (status === 200 ? "ready" : body.code));
  const verdict = (firm, gateway) => eventually("it has made up its mind", () => state(firm, gateway).then((it) => it !== "try_later" && it));
  const pay = (firm, key = "once") => firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "4", asset: "USD" }, { key });
  /** Makes an image of the stopped machine, and returns the function that boots from it. */
  async function imageOf(firm) {
    const [[gateway], { location }] = [firm.gateways, firm.database];
    await gateway.kill();
    await firm.database.execute("PRAGMA wal_checkpoint(TRUNCATE)");
    const files = [location, ...(await filesIn(firm.dir))];
    const image = await Promise.all(files.map((file) => readFile(file)));
    return async () => {
      await gateway.kill();
      for (const suffix of ["-wal", "-shm"]) await rm(location + suffix, { force: true });
      await forget(firm);
      await Promise.all(files.map((file, place) => writeFile(file, image[place])));
    };
  }

  test("empty books on a new machine pay nothing if their beacon has ever paid", async () => {
    const firm = await open("beacon", { hasBeacon: true });
    assert.equal((await pay(firm)).unpaid, true);
    const next = await successorOf(firm);
    next.gateways[0].start();
    assert.equal(await verdict(next), "paused");
  });

  test("without a beacon, they stop once they have a customer who has paid before", async () => {
    const firm = await open("customer");
    await firm.addCustomer("ann", {}, { USD: "4" });
    const { ledger_payment } = await pay(firm);
    await firm.addCustomer("bea", {}, { USD: "1" });
    await firm.addCustomer("cal", {}, { USD: "1" });
    const next = await successorOf(firm, { database: await startPostgres(site, "customer-postgres") });
    next.gateways[0].start();
    await next.ready();
    await next.addCustomer("ann");
    await eventually("it has looked her up", async () => (await next.database.query("SELECT 1 FROM examined WHERE id = 'ann'")).length);
    assert.ok((await next.reconcile()).alarms.join().includes(ledger_payment));
  });

  // Nothing that those books did is on the ledger.
  knownBug(24, test)("empty books on a new machine pay nothing, although the lost ones had no beacon and only refused", async () => {
    const firm = await open("traceless");
    assert.equal((await pay(firm)).unpaid, true);
    const next = await successorOf(firm);
    next.gateways[0].start();
    assert.equal(await verdict(next), "paused");
  });

  test("an image from before any gateway ran pays nothing", async () => {
    const firm = create("untouched");
    await firm.configure([]);
    await firm.importCustomers(["ann,,"]);
    const boot = await imageOf(firm);
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "ready");
    assert.equal((await pay(firm)).unpaid, true);
    await boot();
    await firm.database.execute("UPDATE watch SET founded_in = 'an earlier start of the machine'");
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "paused");
  });

  test("books of 0.1.0 pay nothing until an operator has spoken for them, even with a beacon", async () => {
    const firm = await open("old", { hasBeacon: true });
    await firm.gateways[0].kill();
    // As the migrations leave them.
    await firm.database.execute("DELETE FROM watch; DELETE FROM witnesses; DELETE FROM fingerprints; UPDATE progress SET knows_freezes = 0");
    await Promise.all([forget(firm), ...["decisions", "fingerprint"].map((name) => rm(join(firm.dir, `last-ledger.${name}`)))]);
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "paused");
    await firm.resume();
    await firm.ready();
  });

  async function theOtherTwinNoticesTheLoss(folder, meanwhile, beforeItStops) {
    const firm = new Firm(twinsSite, network, "north", sqliteFile(twinsSite, folder), { folder, gateways: 2 });
    await firm.configure([]);
    const [[first, twin], { location, execute }] = [firm.gateways, firm.database];
    await writeFile(twin.config, (await readFile(twin.config, "utf8")).replace('"last-ledger"', '"twins-last-ledger"'));
    const killBoth = () => Promise.all(firm.gateways.map((gateway) => gateway.kill()));
    for (const round of ["their first start", "a start at which nothing is lost"]) {
      await killBoth();
      for (const gateway of firm.gateways) gateway.start();
      assert.deepEqual([await verdict(firm, 0), await verdict(firm, 1)], ["ready", "ready"], round);
    }
    await beforeItStops?.(firm);
    await twin.kill();
    await execute(`.backup '${location}.dump'`);
    assert.equal((await pay(firm)).unpaid, true);
    await first.kill();
    await execute(`.restore '${location}.dump'`);

    twin.start();
    const ledger = async () => (await firm.call("GET", "/v1/status", undefined, { gateway: 1 })).ledger;
    const from = await eventually("it runs", ledger);
    await network.issue((await network.wallet("list"))[0].address, "1", "USD");
    await eventually("it has fresh ledgers", async () => (await ledger()) > from + 2);
    assert.notEqual(await state(firm, 1), "ready");
    await meanwhile?.(firm);
    first.start();
    assert.equal(await verdict(firm, 1), "paused");
  }
  test("a twin that was stopped does not speak for the books until the other has too", () => theOtherTwinNoticesTheLoss("twins"));

  test("nor does what it is asked meanwhile make up for the decisions that were lost", () =>
    theOtherTwinNoticesTheLoss("busy", async (firm) => {
      for (const id of ["bea", "cal"]) await firm.send("PUT", `/v1/customers/${id}`, {}, { gateway: 1 });
    }));

  const atTheTwin = (firm) => Object.assign(Object.create(firm), { config: firm.gateways[1].config });

  test("nor does an operator's `import` there", () =>
    theOtherTwinNoticesTheLoss("imported", async (firm) => {
      for (const id of ["bea", "cal", "dee"]) await atTheTwin(firm).importCustomers([`${id},,`]);
    }));

  test("nor does `resume` after the alarm about its older gateway.toml, whose revoked token can do nothing until then", () => {
    async function revokeAtTheFirst(firm) {
      const older = await readFile(firm.config, "utf8");
      await firm.gateways[0].kill();
      await writeFile(firm.config, older.slice(0, older.lastIndexOf("[[token]]")));
      firm.gateways[0].start();
      await firm.ready();
    }
    async function resumeAtTheTwin(firm) {
      const revoked = { gateway: 1, token: firm.tokensWithout.metrics };
      const before = (await firm.send("PUT", "/v1/customers/eve", {}, revoked)).status;
      await atTheTwin(firm).resume();
      const after = (await firm.send("GET", "/v1/status", undefined, revoked)).status;
      assert.deepEqual([before, after, await state(firm, 1)], [401, 200, "try_later"]);
    }
    return theOtherTwinNoticesTheLoss("older", resumeAtTheTwin, revokeAtTheFirst);
  });

  test("`import` gives no address that an image could lose unnoticed", async () => {
    const firm = await open("import", { hasBeacon: true });
    const boot = await imageOf(firm);
    await assert.rejects(firm.importCustomers(["ann,,"]), ({ stdout }) => stdout === "id,address\n");
    firm.gateways[0].start();
    await firm.ready();
    await firm.importCustomers(["ann,,"]);
    await boot();
    firm.gateways[0].start();
    assert.equal(await verdict(firm), "paused");
  });

  test("an image does not resume without the newest blocks and gateway.toml, which its beacon has carried", async () => {
    const firm = await open("image", { hasBeacon: true, compliance: "# Limits come later." });
    await firm.addCustomer("ann", {}, { USD: "4" });
    const [[gateway], boot] = [firm.gateways, await imageOf(firm)];
    const addLimit = () => appendFile(firm.config, 'customer_daily_limits = { USD = "100" }\n');
    const block = () => firm.call("PUT", "/v1/customers/ann/controls", { blocked: true });
    const refusal = () => eventually("its alarms stand still", () => firm.resume("--controls-set").then(() => "resumed", ({ stderr }) => !/not caught up/.test(stderr) && stderr));
    await addLimit();
    gateway.start();
    await firm.ready();
    await block();
    await boot();
    gateway.start();
    assert.equal(await verdict(firm), "paused");
    assert.match(await refusal(), /newest gateway.toml/);
    await gateway.kill();
    await addLimit();
    gateway.start();
    await verdict(firm);
    assert.match(await refusal(), /blocks and limits are not/);
    await block();
    assert.equal(await refusal(), "resumed");
    assert.equal((await pay(firm, `${firm.keyPrefix}once`)).code, "blocked");
  });

  test("a backup does not resume with a token that was revoked since, unless that is meant, and knows a key that has paid", async () => {
    const firm = await open("tokens", { database: await startPostgres(site, "tokens-postgres") });
    await firm.addCustomer("ann", {}, { USD: "4" });
    const [[gateway], restore, older] = [firm.gateways, await firm.database.dump(), await readFile(firm.config, "utf8")];
    await gateway.kill();
    await writeFile(firm.config, older.slice(0, older.lastIndexOf("[[token]]")));
    gateway.start();
    const { ledger, ledger_payment } = await pay(firm);
    await gateway.kill();
    await Promise.all([restore(), writeFile(firm.config, older)]);
    gateway.start();
    await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
    await assert.rejects(firm.resume(), ({ stderr }) => /newest gateway.toml/.test(stderr));
    await firm.resume("--changed-on-purpose");
    const { code, unpaid, message } = await pay(firm);
    assert.deepEqual([code, unpaid, message.includes(ledger_payment)], ["key_reused", false, true]);
    assert.equal((await pay(firm, `${firm.keyPrefix}another`)).status, "confirmed");
  });

  test("new books know of a freeze from before they began", async () => {
    const firm = await open("frozen");
    await network.wallet("freeze", "mint", await firm.addCustomer("ann"), "KES");
    for (const id of ["bea", "cal"]) await firm.addCustomer(id, {}, { USD: "1" });
    const next = await successorOf(firm, { database: await startPostgres(site, "frozen-postgres") });
    next.gateways[0].start();
    await next.ready();
    await next.addCustomer("ann");
    await next.changeSeed();
    await next.addCustomer("ann", {}, { KES: "5" });
    assert.equal((await next.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "KES" })).code, "frozen");
  });

  test("a refund under a later seed has a second signer, which a desk and the sender's firm accept", async () => {
    const [sender, payee] = [create("sender", { remittances: 'desk_customer = "desk"\ndefault_desk = "north"' }), create("payee", { name: "east", remittances: 'default_desk = "north"' })];
    await Promise.all([sender.setUp([sender, payee]), payee.setUp([sender])]);
    await Promise.all([sender.addCustomer("ann", {}, { USD: "2" }), sender.addCustomer("desk", {}, { USD: "100", KES: "10000" }), payee.changeSeed().then(() => payee.addCustomer("bob"))]);
    await Promise.all([sender.call("PUT", "/v1/rates/USD/KES", { rate: "100" }), sender.call("PUT", "/v1/rates/KES/USD", { rate: "0.01" })]);
    for (const terms of [{}, { payee_asset: "USD" }]) {
      const sent = await sender.settle("/v1/remittances", { from: "ann", firm: "east", to: "bob", amount: "1", asset: "USD", payee_asset: "KES" });
      const { reference } = await payee.receiver.expect("remittance.received", ({ ledger_payment }) => ledger_payment === sent.ledger_payment);
      assert.equal((await payee.settle(`/v1/remittances/${reference}/refund`, terms)).status, "confirmed");
      await sender.receiver.expect("refund.received", ({ refund_of }) => refund_of === sent.id);
    }
    assert.equal((await payee.database.query("SELECT 1 FROM seen_refunds")).length, 2);
  });
});
