// An erasure reaches a gateway's spare copy too, so that no restore brings back what it erased.

import assert from "node:assert/strict";
import { appendFile, readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { describe, test } from "node:test";

import { Firm } from "./firms.js";
import { person } from "./partner_firms.js";
import { Site, eventually, run, sqliteFile, startPostgres } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";
import { PHONE, network, open, usd } from "./spare_copy.js";

describe("with a spare copy", { concurrency: 3 }, () => {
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
