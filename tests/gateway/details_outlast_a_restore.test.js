// What a gateway has answered outlasts a restore of its database, since its folder has a spare copy. An erasure reaches that too.

import assert from "node:assert/strict";
import { appendFile, cp, readFile, readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { startPair } from "./failover.js";
import { Firm } from "./firms.js";
import { beneficiaryOf, person } from "./partner_firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { SETBACKS, cloneOf, imageOf, loseSpare, whileStopped } from "./setbacks.js";

const PHONE = "+254700000001";
const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });

const recordsOf = async ({ config }) => (await trellis("gateway", "records", config)).trim().split("\n").map((line) => JSON.parse(line).record);

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** North has the shop, and east has Eve. Both have money. A twin of north's has a spare copy of its own. */
async function open(t, startDatabase = sqliteFile, gateways = 1) {
  const annex = await Site.open();
  t.after(() => annex.close());
  const options = { keepsSpare: true, compliance: 'approval_above = { USD = "50" }' };
  const north = new Firm(annex, network, "north", await startDatabase(annex, "books"), { ...options, gateways });
  const east = new Firm(annex, network, "east", sqliteFile(annex, "east"), options);
  await Promise.all([north.configure([east, north]), east.setUp([north])]);
  for (const { config } of north.gateways.slice(1)) await writeFile(config, (await readFile(config, "utf8")).replace(/^audit_mark_file = .*/m, 'audit_mark_file = "twin/audit"'));
  for (const gateway of north.gateways) gateway.start();
  await north.ready();
  await Promise.all([north.addCustomer("shop", { name: "Corner" }, { USD: "500" }), east.addCustomer("eve", { name: "Eve" }, { USD: "500" })]);
  const backUp = async (setback = "a backup") => {
    const goBack = await SETBACKS[setback](north);
    return () => goBack().then(() => north.ready());
  };
  const get = (path) => eventually(`${path} is answered`, () => north.call("GET", path));
  const erase = (id) => eventually(`${id} is erased`, () => north.call("POST", `/v1/customers/${id}/erasure`, {}));
  const inFolder = async (folder) => {
    const names = await readdir(join(north.dir, folder));
    return (await Promise.all(names.map((name) => readFile(join(north.dir, folder, name), "latin1")))).join();
  };
  const inDatabase = async () => JSON.stringify(await north.database.query("SELECT details FROM personal_details UNION ALL SELECT rest FROM erased_details UNION ALL SELECT detail FROM audit"));
  return { north, east, backUp, get, erase, inFolder, inDatabase };
}

describe("with a spare copy", { concurrency: 3 }, () => {
  const CASES = [["a backup", sqliteFile], ["an empty database", sqliteFile], ["a backup under running gateways", startPostgres], ["a standby that lags", startPair]];
  for (const [setback, startDatabase] of CASES) {
    test(`names, notes, held requests, payouts' rows and the audit log outlast ${setback}`, async (t) => {
      const { north, east, backUp, get } = await open(t, startDatabase);
      const [restore, approver] = [await backUp(setback), { token: north.tokensWithout.pay }];
      await north.importCustomers(["bob,+254700000002,Bob Brown"]);
      await north.addCustomer("ann", { name: "Ann Lee", phone: PHONE });
      await north.settle("/v1/remittances", usd("shop", "eve", "1", { firm: "east", details: { purpose: "rent" } }));
      await east.settle("/v1/remittances", usd("eve", PHONE, "2", { firm: "north", details: { purpose: "fees" } }));
      await north.receiver.expect("remittance.received", () => true);
      for (const key of ["refused", "held"]) await north.send("POST", "/v1/payments", usd("shop", "ann", "60"), { key });
      const [refused, held] = await Promise.all(["refused", "held"].map((key) => north.receiver.expect("review.held", (it) => it.idempotency_key === key)));
      await north.call("PUT", `/v1/reviews/${refused.id}/decision`, { allow: false, note: "Not today" }, approver);
      const payout = await north.settle("/v1/payouts", { from: "shop", asset: "USD", needs_approval: true, rows: [{ to: PHONE, amount: "3" }] });
      await north.addCustomer("ann", { phone: "+254700000003" });
      const paths = ["customers/ann", "customers/bob", "customers/ann/history", "payments", `reviews/${refused.id}`, `reviews/${held.id}`, `payouts/${payout.id}/rows`];
      const shown = async () => JSON.stringify(await Promise.all(paths.map((path) => get(`/v1/${path}`))), (field, value) => (field === "as_of" ? undefined : value));
      const [before, { entries }] = [await shown(), await get("/v1/audit")];
      await east.gateways[0].kill();
      await restore();

      assert.equal(await shown(), before);
      assert.deepEqual([(await get("/v1/audit")).entries.slice(-entries.length), (await get("/v1/audit/check")).problems], [entries, []]);
      await eventually("it is allowed", () => north.call("PUT", `/v1/reviews/${held.id}/decision`, { allow: true }, approver));
      await north.settle(`/v1/payouts/${payout.id}/approve`, {}, approver);
      await eventually("both are paid unasked", async () => (await north.balances("ann")).USD === "65.00");
      assert.deepEqual(north.receiver.faults, []);
    });
  }

  test("an entry that a kill kept from the copy leaves no gap in the restored audit log (bug 1068)", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp();
    let forgetInFolder;
    await whileStopped(north, async () => (forgetInFolder = await imageOf(north.dir)));
    await north.ready();
    await whileStopped(north, forgetInFolder);
    const { entries } = await get("/v1/audit");
    await restore();
    assert.deepEqual([(await get("/v1/audit")).entries.slice(-entries.length), (await get("/v1/audit/check")).problems], [entries, []]);
  });

  test("an erasure takes no entries about others from a twin's copy, once they have new numbers (bug 1063)", async (t) => {
    const { north, erase, inFolder, inDatabase } = await open(t, sqliteFile, 2);
    const [putBack, [first, twin]] = [await north.database.dump(), north.gateways];
    await north.send("PUT", "/v1/reviews/none/decision", { allow: false, note: "Keep this" }, { gateway: 1 });
    await twin.kill();
    await whileStopped({ gateways: [first] }, putBack);
    await eventually("the log has gone on", () => north.addCustomer("ann"));
    twin.start();
    await north.ready();
    await eventually("the entry is back", async () => (await inDatabase()).includes("Keep this"));
    await erase("ann");
    await eventually("both have erased", async () => (await north.database.query("SELECT 1 FROM spares WHERE erasures = 1")).length === 2);
    assert.ok((await inFolder("twin/spare")).includes("Keep this"));
  });

  test("an erasure covers details that were put back from ledgers that the network gave up (bugs 1061 and 1070)", async (t) => {
    const { north, erase, inDatabase } = await open(t);
    await north.addCustomer("ann");
    for (const [to, firm] of [["ann", "north"], ["eve", "east"]]) await north.settle("/v1/remittances", usd("shop", to, "1", { firm }));
    await erase("ann");
    await north.database.execute("UPDATE personal_details SET ledger = 1000000; UPDATE erased_details SET ledger = 1000000");
    await erase("shop");
    assert.doesNotMatch(await inDatabase(), /Corner/);
  });

  test("a gateway is not ready while it cannot write its copy (bug 1066)", async (t) => {
    const { north } = await open(t);
    const obstacle = join(north.dir, "spare");
    await eventually("a file is in the folder's place", () => loseSpare(north).then(() => writeFile(obstacle, "")).then(() => true));
    assert.equal((await north.send("PUT", "/v1/customers/ann", {})).body.code, "try_later");
    assert.match((await north.send("GET", "/ready")).body.message, /spare copy/);
    await rm(obstacle);
    await north.ready();
    await north.addCustomer("ann");
  });

  test("names that are imported before the gateway has made its copy outlast a restore (bug 1065)", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp();
    await whileStopped(north, () => loseSpare(north).then(() => north.importCustomers(["ann,,Ann Lee"])));
    await restore();
    assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
  });

  for (const runs of [false, true]) {
    test(`so do those from a folder with no copy, while the gateway ${runs ? "runs" : "is stopped"}, and that folder keeps nothing`, async (t) => {
      const { north, backUp, get } = await open(t, startPostgres);
      const [restore, dir] = [await backUp(), `${north.dir}-admin`];
      await cp(north.dir, dir, { recursive: true, filter: (path) => !path.endsWith("/spare") });
      await writeFile(join(dir, "ann.csv"), "id,name\nann,Ann Lee\n");
      const importAnn = () => trellis("gateway", "import", join(dir, "gateway.toml"), join(dir, "ann.csv"));
      await (runs ? importAnn() : whileStopped(north, importAnn).then(() => north.ready()));
      await eventually("the gateway has adopted them", async () => (await north.database.query("SELECT 1 FROM unspared").catch(() => [])).length === 0);
      await restore();
      assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
      assert.equal((await get("/v1/audit")).entries.filter(({ action }) => action === "imported customers").length, 1);
      assert.ok(!(await readdir(dir)).includes("spare"));
    });
  }

  test("a webhook waits for the details that only a paused twin has (bug 1067)", async (t) => {
    const { north } = await open(t, startPair, 2);
    await north.addCustomer("ann", { phone: PHONE });
    const [failOver, { receiver }] = [await SETBACKS["a standby that lags"](north), north];
    receiver.answer = ({ type }) => (type === "payment.confirmed" ? 503 : 204);
    const { id } = await north.call("POST", "/v1/payments", usd("shop", PHONE, "1"), { gateway: 1, key: "late" });
    north.gateways[1].signal("SIGSTOP");
    await failOver();
    receiver.answer = () => 204;
    await north.deposit(north.customers.get("ann"), "7", "USD");
    await receiver.expect("deposit.received", ({ customer }) => customer === "ann");
    north.gateways[1].signal("SIGCONT");
    assert.equal((await receiver.expect("payment.confirmed", (it) => it.id === id)).to, PHONE);
  });

  test("a twin that comes back late puts back no erased number, though the other's copy is lost (bug 1062)", async (t) => {
    const { north, erase, inDatabase } = await open(t, sqliteFile, 2);
    await north.addCustomer("ann", { phone: PHONE });
    const [putBack, [first, twin], UNKNOWN] = [await north.database.dump(), north.gateways, "+254700000002"];
    for (const phone of [PHONE, UNKNOWN]) await north.send("PUT", `/v1/customers/${phone}/controls`, { blocked: true }, { gateway: 1 });
    await twin.kill();
    await erase("ann");
    await whileStopped({ gateways: [first] }, () => loseSpare(north).then(putBack));
    const count = async (table) => (await north.database.query(`SELECT 1 FROM ${table}`)).length;
    await eventually("the erasure is finished again", () => count("finished_erasures"));
    twin.start();
    await eventually("the twin's entries are back, and gone through", async () => (await inDatabase()).includes("blocked") && (await count("erasures")) === 0);
    const actions = JSON.stringify(await north.database.query("SELECT action FROM audit"));
    assert.deepEqual([...new Set(actions.match(/\+\d+/g))], [UNKNOWN]);
  });

  knownBug(1067, test)("a name that only a paused twin has is not called lost", async (t) => {
    const { north, get } = await open(t, startPair, 2);
    const failOver = await SETBACKS["a standby that lags"](north);
    await north.call("PUT", "/v1/customers/ann", { name: "Ann Lee" }, { gateway: 1 });
    north.gateways[1].signal("SIGSTOP");
    await failOver();
    assert.equal((await get("/v1/customers/ann")).details_lost, undefined);
  });

  knownBug(1120, test)("a name outlasts an image of the machine, which has the copy too", async (t) => {
    const { north, backUp, get } = await open(t);
    const restore = await backUp("an image of the machine");
    await north.addCustomer("ann", { name: "Ann Lee" });
    await restore();
    assert.equal((await get("/v1/customers/ann")).name, "Ann Lee");
  });

  test("a replay that was answered still comes after a restore, with the same words (bug 723)", async (t) => {
    const { north, east, backUp } = await open(t);
    const restore = await backUp();
    await north.send("POST", "/v1/payments", usd("shop", east.customers.get("eve"), "60"), { key: "held" });
    await north.receiver.expect("review.held", () => true);
    const [{ ledger }] = await north.database.query("SELECT MAX(ledger) AS ledger FROM posted_events");
    await eventually("the log says that all were taken", async () => (await recordsOf(north)).some((it) => it?.setting?.delivered?.before.ledger > ledger));
    north.receiver.answer = () => 503;
    const [{ count }, again] = [await north.call("POST", "/v1/webhooks/replay", { since_ms: 1 }), new Set()];
    await restore();
    north.receiver.answer = (event) => (again.add(JSON.stringify(event)), 204);
    await eventually("all have come again", () => again.size === count);
    assert.deepEqual([count > 1, north.receiver.faults], [true, []]);
  });

  test("a replay that was answered still comes after a rebuild (bug 1325)", async (t) => {
    const { north } = await open(t);
    await eventually("the log says that the deposit was taken", async () => {
      const [{ ledger }] = await north.database.query("SELECT MAX(ledger) AS ledger FROM posted_events");
      return (await recordsOf(north)).some((it) => it?.setting?.delivered?.before.ledger > ledger && it.setting.delivered.but.length === 0);
    });
    north.receiver.answer = () => 503;
    const [{ count }, again] = [await north.call("POST", "/v1/webhooks/replay", { since_ms: 1 }), new Set()];
    await whileStopped(north, () => trellis("gateway", "rebuild", north.config));
    north.receiver.answer = (event) => (again.add(event.type), 204);
    await eventually("it has come again", () => again.size);
    assert.deepEqual([count, ...again], [1, "deposit.received"]);
  });

  test("a rebuild of half a database takes the missing details from the copy (bug 1324)", async (t) => {
    const { north, get } = await open(t, startPostgres);
    await get("/v1/customers/shop/history");
    await whileStopped(north, () => run("psql", ["-Xqc", "TRUNCATE personal_details", north.database.location]).then(() => trellis("gateway", "rebuild", north.config)));
    assert.deepEqual([(await get("/v1/customers/shop")).name, (await get("/v1/audit/check")).problems], ["Corner", []]);
  });

  test("an erasure leaves the entries of a number's other holders, and takes its own (bug 1323)", async (t) => {
    const { north, erase, get } = await open(t);
    const remit = (purpose, more) => north.settle("/v1/remittances", usd(PHONE, "eve", "1", { firm: "east", details: { purpose }, ...more }));
    for (const [id, name] of [["amy", "Amy Ash"], ["ann", "Ann Lee"], ["bea", "Bea Brandt"]]) {
      await north.addCustomer(id, { name, phone: PHONE });
      assert.equal((await north.send("PUT", "/v1/customers/shop", { phone: PHONE })).body.code, "phone_taken");
      await remit(`for-${id}`);
      if (id !== "bea") await north.addCustomer(id, { phone: null });
    }
    await remit("for-late", { originator: person("Ann Lee") });
    await erase("ann");
    assert.deepEqual([...new Set(JSON.stringify(await get("/v1/audit")).match(/for-\w+/g))].sort(), ["for-amy", "for-bea"]);
  });

  test("an erasure finds a former number that was given before the audit log began (bug 1322)", async (t) => {
    const annex = await Site.open();
    t.after(() => annex.close());
    const firm = new Firm(annex, network, "north", sqliteFile(annex, "books"));
    await firm.setUp([]);
    await firm.addCustomer("ann", { phone: PHONE });
    await whileStopped(firm, () => appendFile(firm.config, "\n[compliance]\n"));
    await firm.settle("/v1/payments", usd(PHONE, "nobody", "1"));
    await firm.addCustomer("ann", { phone: "+254700000002" });
    await eventually("she is erased", () => firm.call("POST", "/v1/customers/ann/erasure", {}));
    assert.doesNotMatch(JSON.stringify(await firm.database.query("SELECT detail FROM audit UNION SELECT phone FROM personal_details")), /25470000000/);
  });

  test("a restore while an erasure goes through the copy leaves no number in the audit log (bug 1326)", async (t) => {
    const { north, backUp, erase, inDatabase } = await open(t);
    const restore = await backUp();
    await north.addCustomer("ann", { phone: PHONE });
    await north.settle("/v1/payments", usd(PHONE, "shop", "1"));
    const spare = join(north.dir, "spare", (await readdir(join(north.dir, "spare"))).find((name) => name.endsWith(".sqlite")));
    const inSpare = (sql) => run("sqlite3", ["-cmd", ".timeout 30000", spare, sql]);
    await inSpare("CREATE TRIGGER halt BEFORE UPDATE ON bodies WHEN OLD.text LIKE '%/v1/payments%' BEGIN SELECT RAISE(ABORT, 'halfway'); END");
    north.send("POST", "/v1/customers/ann/erasure", {}).catch(() => {});
    await eventually("the erasure has come to the payment", async () => (await readFile(north.gateways[0].log, "utf8")).includes("halfway"));
    await north.gateways[0].kill();
    await inSpare("DROP TRIGGER halt").then(restore);
    await erase("ann");
    assert.doesNotMatch(await inDatabase(), /254700000001/);
  });

  test("an erasure takes a name and a number out of misnamed fields (bug 1331)", async (t) => {
    const { north, erase, inDatabase } = await open(t);
    assert.equal((await north.send("PUT", "/v1/customers/shop", { full_name: "Secret", phone_number: PHONE })).status, 400);
    await erase("shop");
    assert.doesNotMatch(await inDatabase(), /Secret|254700000001/);
  });

  test("a payee's firm cannot name another beneficiary after the sender's restore (bug 419)", async (t) => {
    const { north, east, backUp, get } = await open(t);
    await east.addCustomer("nameless");
    const restore = await backUp();
    const { id } = await north.settle("/v1/remittances", usd("shop", "nameless", "1", { firm: "east" }));
    await east.database.execute(`UPDATE personal_details SET beneficiary = '${JSON.stringify(person("Someone Else"))}' WHERE customer = 'nameless'`);
    await restore();
    assert.equal(beneficiaryOf(await eventually("it has its details", () => get(`/v1/payments/${id}`).then((it) => it.ivms101 && it))), undefined);
  });

  // Ann has the number when the order is held, and it then goes to Bob. Cy keeps hers.
  const PLOTS = [
    [test, true, "back up, add ann, add others, hold, move, restore"],
    [test, false, "back up, add ann, add others, hold, move, restore"],
    [test, false, "add ann, back up, add others, restore, hold"],
    [test, false, "back up, add ann, add others, restore, hold"],
    [knownBug(309, test), false, "back up, add ann, add others, give bob another, restore, hold"],
  ];
  for (const [test, keepsSpare, plot] of PLOTS) {
    test(`a held remittance pays no new holder of its number${keepsSpare ? "" : ", even if the copy is lost"}: ${plot}, move`, async (t) => {
      const { north, east, backUp } = await open(t);
      north.options.keepsSpare = keepsSpare;
      const [KEPT, put] = ["+254700000009", (id, phone) => north.addCustomer(id, { phone, name: id })];
      const orders = [PHONE, KEPT].map((to) => ["/v1/remittances", usd("eve", to, "60", { firm: "north" }), { key: to }]);
      const steps = {
        "back up": async () => (steps.restore = await backUp()),
        "add ann": () => put("ann", PHONE),
        "add others": () => Promise.all([put("bob", null), put("cy", KEPT)]),
        "give bob another": () => put("bob", "+254700000008"),
        hold: () => Promise.all(orders.map((order) => east.send("POST", ...order))),
        move: () => put("ann", null).then(() => Promise.all([put("bob", PHONE), put("cy", KEPT)])),
      };
      for (const step of [...plot.split(", "), "move"]) await steps[step]();
      for (const { id } of (await east.call("GET", "/v1/reviews?state=held")).reviews) await east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay });
      const answers = await Promise.all(orders.map((order) => east.settle(...order)));
      assert.deepEqual(answers.map((it) => it.code ?? it.status), ["declined", "confirmed"]);
    });
  }

  knownBug(1303, test)("the same details, sent again to a copy and then to the original, decline no held remittance", async (t) => {
    const { north, east } = await open(t);
    const [copy, details] = [await cloneOf(north, "copy"), { name: "Ann Lee", phone: PHONE }];
    await north.addCustomer("ann", details);
    const order = ["/v1/remittances", usd("eve", PHONE, "60", { firm: "north" }), { key: "held" }];
    await eventually("it is held", async () => (await east.send("POST", ...order)).body.code === "held");
    copy.gateways[0].start();
    for (const firm of [copy, north]) {
      await eventually("it has noted the loss", async () => (await firm.database.query("SELECT 1 FROM lost_details")).length);
      await eventually("it has the details again", () => firm.addCustomer("ann", details));
    }
    const { id } = await east.receiver.expect("review.held", () => true);
    await eventually("it is allowed", () => east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay }));
    assert.equal((await east.settle(...order)).status, "confirmed");
  });

  for (const [kind, startDatabase] of Object.entries({ SQLite: sqliteFile, PostgreSQL: startPostgres })) {
    test(`on ${kind}, an erasure leaves no byte in any twin's copy, and a restore brings back all else`, async (t) => {
      const { north, backUp, get, erase, inFolder, inDatabase } = await open(t, startDatabase, 2);
      const restore = await backUp();
      await north.addCustomer("ann", { name: "Secret", phone: PHONE }, { USD: "100" });
      const orders = [["/v1/remittances", usd("ann", "shop", "1", { firm: "north" })], ["/v1/payments", usd("shop", PHONE, "1")], ["/v1/remittances", usd("ann", "eve", "60", { firm: "east", originator: person("Secret") })]];
      const send = () => Promise.all([0, 1].flatMap((gateway) => orders.map((order, place) => north.send("POST", ...order, { gateway, key: `${gateway}-${place}` }))));
      const traces = () => Promise.all(["spare", "twin/spare"].map(async (folder) => /Secret|254700000001/.test(await inFolder(folder))));
      await send();
      assert.deepEqual(await traces(), [true, true]);
      await erase("ann");
      assert.deepEqual(await traces(), [false, false]);
      await north.addCustomer("ann", { name: "Ann Again" });
      const { entries } = await get("/v1/customers/shop/history");
      await restore();
      await eventually("both twins have put all back", async () => JSON.stringify((await get("/v1/customers/shop/history")).entries) === JSON.stringify(entries));
      await eventually("the erasure is finished again", async () => (await north.database.query("SELECT 1 FROM finished_erasures")).length > 0);
      assert.deepEqual((await inDatabase()).match(/Secret|254700000001|Ann Again/g), ["Ann Again", "Ann Again"]);
    });

    test(`on ${kind}, a twin that missed an erasure and a restore puts back only what was not erased`, async (t) => {
      const { north, get, erase, inFolder, inDatabase } = await open(t, startDatabase, 2);
      const [putBack, [first, twin]] = [await north.database.dump(), north.gateways];
      for (const [id, name] of [["ann", "Secret"], ["bob", "Bob Brown"]]) await north.call("PUT", `/v1/customers/${id}`, { name }, { gateway: 1 });
      // Only the first knows whose number this is (bug 1062).
      await north.addCustomer("ann", { phone: PHONE });
      await north.call("PUT", `/v1/customers/${PHONE}/controls`, { blocked: true }, { gateway: 1 });
      await twin.kill();
      await erase("ann");
      await whileStopped({ gateways: [first] }, putBack);
      assert.equal((await get("/v1/customers/bob")).details_lost, true);
      twin.start();
      await eventually("the twin has erased", async () => !(await inFolder("twin/spare")).includes("Secret"));
      assert.deepEqual([(await get("/v1/customers/bob")).name, await north.database.query("SELECT 1 FROM lost_details")], ["Bob Brown", []]);
      assert.deepEqual((await inDatabase()).match(/Secret|254700000001|Bob Brown/g), ["Bob Brown", "Bob Brown"]);
    });
  }
});
