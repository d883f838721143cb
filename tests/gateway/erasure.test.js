// An erased customer's details are in no row and no reply, also after a restore.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { sendCsv } from "./payouts.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { whileStopped } from "./setbacks.js";

const ANN = /Ann Ames|Ann Abbot|12025550101|12025550102|her rent|Annika/;
const TABLES = {
  sqlite: "SELECT name FROM sqlite_schema WHERE type = 'table'",
  postgres: "SELECT tablename AS name FROM pg_tables WHERE schemaname = 'public'",
};
const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });

for (const kind of Object.keys(TABLES)) {
  describe(`an erasure on ${kind}`, () => {
    let site, north, east, restore;
    const tablesWith = async (pattern) => {
      const found = [];
      for (const { name } of await north.database.query(TABLES[kind])) {
        if (pattern.test(JSON.stringify(await north.database.query(`SELECT * FROM ${name}`)))) found.push(name);
      }
      return found.sort();
    };

    before(async () => {
      site = await Site.open();
      const network = await startNetwork(site);
      const database = kind === "sqlite" ? sqliteFile(site, "north") : await startPostgres(site, "north-postgres");
      north = new Firm(site, network, "north", database, { compliance: "# The audit log alone." });
      east = new Firm(site, network, "east", sqliteFile(site, "east"));
      await Promise.all([north.setUp([east, north]), east.setUp([north])]);
      await north.importCustomers(["ann,+12025550101,Ann Ames", "bea,+12025550109,Bea Best"]);
      await Promise.all([north.addCustomer("bea", {}, { USD: "50" }), east.addCustomer("eve", {}, { USD: "50" })]);
      await north.settle("/v1/payments", usd("bea", "+12025550101", "9"));
      await north.call("PUT", "/v1/customers/ann", { phone: "+12025550102", name: "Ann Abbot" });
      // More entries than an erasure reads at once.
      await Promise.all(Array.from({ length: 20 }, async () => {
        for (let count = 0; count < 55; count++) await north.send("POST", "/v1/payments", {});
      }));
      await north.send("POST", "/v1/payments", usd("bea", "+12025550101", "nonsense"), { key: "late" });
      await north.call("PUT", "/v1/customers/%2B12025550102/controls", { blocked: false });
      await sendCsv(north, "from=%2B12025550102&asset=USD", "to,amount\n");
      const headers = { authorization: `Bearer ${north.token}`, "content-type": "application/x-www-form-urlencoded" };
      await http(`${north.gateways[0].url}/office/holds/none/void`, { method: "POST", headers, body: "search=from%3D%252B12025550102" });
      const sent = await north.settle("/v1/remittances", usd("+12025550102", "eve", "2", { firm: "east", originator: { naturalPerson: { name: { nameIdentifier: [{ primaryIdentifier: "Annika", naturalPersonNameIdentifierType: "LEGL" }] }, customerIdentification: "7" } }, details: { purpose: "her rent" } }), { key: "rent" });
      assert.equal(sent.status, "confirmed");
      await east.settle("/v1/remittances", usd("eve", "+12025550102", "1", { firm: "north" }));
      await north.receiver.expect("remittance.received", () => true);
      restore = await north.database.dump();
    });
    after(() => site?.close());

    test("leaves the customer's money, keys and history, and other customers' details", async () => {
      assert.deepEqual(await tablesWith(ANN), ["audit", "inquiries", "personal_details"]);
      const { name, phone } = await north.call("POST", "/v1/customers/ann/erasure", {});
      assert.deepEqual([name ?? null, phone ?? null, await tablesWith(ANN)], [null, null, []]);
      const history = await north.call("GET", "/v1/customers/ann/history");
      assert.doesNotMatch(JSON.stringify([history, await north.call("GET", "/v1/payments")]), ANN);
      assert.deepEqual([history.entries.length, await north.balances("ann"), await tablesWith(/Bea Best/)], [3, { USD: "8.00" }, ["audit", "personal_details"]]);
      assert.equal((await north.settle("/v1/payments", usd("ann", "bea", "1"), { key: "rent" })).code, "key_reused");
      assert.deepEqual((await north.call("GET", "/v1/audit/check")).problems, []);
    });

    test("takes the customer out of both sides of a remittance within the firm", async () => {
      await Promise.all([north.addCustomer("cy", { name: "Cy Cole", phone: "+12025550133" }), north.addCustomer("di", { name: "Di Dunn" })]);
      for (const [from, to] of [["bea", "cy"], ["cy", "bea"], ["bea", "di"]]) {
        assert.equal((await north.settle("/v1/remittances", usd(from, to, "1", { firm: "north" }))).status, "confirmed");
      }
      await north.call("POST", "/v1/customers/cy/erasure", {});
      assert.deepEqual(await tablesWith(/Cy Cole|12025550133/), []);
      assert.match(JSON.stringify(await north.call("GET", "/v1/payments?customer=bea")), /Di Dunn/);
    });

    test("finds a phone number however it was typed, and what staff searched for is never logged", async () => {
      await north.addCustomer("flo", { name: "Flo Fox", phone: "+12025550177" });
      const headers = { authorization: `Bearer ${north.token}`, "content-type": "application/x-www-form-urlencoded" };
      const post = (path, fields) => http(`${north.gateways[0].url}/office/${path}`, { method: "POST", headers, body: String(new URLSearchParams(fields)) });
      for (const typed of ["+1 202 555 0177", "1 (202) 555-0177", "+1\u00a0202\u00a0555\u20110177"]) {
        await post("holds/none/void", { search: new URLSearchParams({ from: typed, reference: "Flo Fox" }) });
        await post("reviews/none", { allow: "true", note: `rang ${typed} twice` });
        await north.send("POST", "/v1/payments", usd("bea", typed, "1"), { key: "typed" });
      }
      const logged = async (pattern) => (await north.database.query("SELECT detail FROM audit")).filter(({ detail }) => pattern.test(detail.replace(/[0-9a-f]{32,}/g, "")));
      assert.notDeepEqual(await logged(/0177/), []);
      await north.call("POST", "/v1/customers/flo/erasure", {});
      assert.deepEqual(await logged(/0177|Fox/), []);
      assert.deepEqual((await north.call("GET", "/v1/audit/check")).problems, []);
    });

    test("takes a number out of any path, and gives the erased customer no other's entries (bugs 802 and 804)", async () => {
      const phone = "+12025550166";
      for (const [id, details] of [["hal", { phone }], ["hal", { phone: null }], ["ida", { phone }]]) await north.addCustomer(id, details);
      await north.call("PUT", `/v1/customers/${phone}/controls`, { blocked: true });
      await north.send("PUT", `/v1/treasury/thresholds/${phone}/USD`, {});
      await north.call("POST", "/v1/customers/hal/erasure", {});
      assert.doesNotMatch(JSON.stringify(await north.database.query("SELECT DISTINCT action FROM audit")), /hal.controls|12025550166/);
      const [{ detail }] = await north.database.query("SELECT detail FROM audit WHERE action = 'named a customer by number' ORDER BY sequence DESC");
      assert.equal(JSON.parse(detail).customer, "ida");
    });

    test("is not repeated by a rebuild over what came later", async () => {
      await north.addCustomer("gus", { name: "Gus Gone" });
      await north.call("POST", "/v1/customers/gus/erasure", {});
      await north.addCustomer("gus", { name: "Gus Back", phone: "+12025550188" });
      await east.call("GET", "/v1/firms/north/payees/%2B12025550188");
      await whileStopped(north, () => trellis("gateway", "rebuild", north.config));
      await north.ready();
      await eventually("no erasure is under way", async () => (await north.database.query("SELECT 1 FROM erasures")).length === 0);
      assert.deepEqual([await tablesWith(/Gus Gone/), await tablesWith(/12025550188/)], [[], ["audit", "inquiries", "personal_details"]]);
    });

    test("is no cover for another change to the audit log", async () => {
      const [{ sequence }] = await north.database.query("SELECT sequence FROM audit WHERE action = 'POST /v1/remittances' ORDER BY sequence");
      await north.database.execute(`UPDATE audit SET detail = replace(detail, 'east', 'west') WHERE sequence = ${sequence}`);
      assert.deepEqual((await north.call("GET", "/v1/audit/check")).problems, [`Entry ${sequence} has been altered.`]);
    });

    test("is made again in a restored backup, and does not vouch for an entry that was forged there", async () => {
      await whileStopped(north, async () => {
        await restore();
        await north.database.execute("UPDATE audit SET detail = replace(detail, 'east', 'west') WHERE action = 'POST /v1/remittances'");
        assert.match(await north.database.execute("SELECT * FROM personal_details"), ANN);
      });
      await north.ready();
      await eventually("the details are gone again", async () => (await tablesWith(ANN)).length === 0);
      assert.equal((await north.call("GET", "/v1/audit/check")).problems.filter((it) => /altered/.test(it)).length, 1);
    });
  });
}
