// What a supervisor can learn of a firm's books with its view key, and with neither its database nor its seed.

import assert from "node:assert/strict";
import { readFile, readdir, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, run, sqliteFile, startNetwork, trellis } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

let site, network, north, east, file, node, sent;

const records = async (...options) => (await trellis("gateway", "records", ...options)).split("\n").filter(Boolean).map((line) => JSON.parse(line));
const audit = async (key) => JSON.parse(await trellis("audit", node, "--view-key", key, "--json")).books;
const failsWith = (command, message) => assert.rejects(command, ({ stderr }) => message.test(stderr));

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  [node, file] = [network.nodes[0].api, join(site.folder, "north.view.json")];
  [north, east] = ["north", "east"].map((name) => new Firm(site, network, name, sqliteFile(site, name), { nodes: [node] }));
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann Ames", phone: "+12025550101" }, { USD: "100" }), north.addCustomer("bea"), east.addCustomer("eve")]);
  await north.settle("/v1/payments", { from: "+12025550101", to: "bea", amount: "1", asset: "USD" }, { key: "within" });
  await north.settle("/v1/payments", { from: "bea", to: "ann", amount: "5", asset: "USD" }, { key: "too-much" });
  sent = await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "eve", amount: "20", asset: "USD" }, { key: "abroad" });
  await trellis("gateway", "view-key", north.config, "--out", file);
});
after(() => site?.close());

test("the log has each decision and each transfer's result, and no personal detail", async () => {
  const lines = await records(north.config, "--until", String(sent.ledger));
  const keys = lines.flatMap(({ record }) => (record?.deal?.order ?? record?.shortfall)?.key.text ?? []);
  assert.deepEqual(keys, ["within", "too-much", "abroad"]);
  assert.deepEqual(lines.filter(({ outcome }) => outcome).map(({ ledger, transfer, outcome }) => [ledger, transfer, outcome]), [[sent.ledger, sent.ledger_payment, "settled"]]);
  assert.doesNotMatch(JSON.stringify(lines), /Ames|2025550101/);
  assert.deepEqual(await records("--view-key", file, "--node", node, "--until", String(sent.ledger)), lines);
  assert.deepEqual(await records(north.config, "--after", String(sent.ledger - 1), "--until", String(sent.ledger)), lines.filter(({ ledger }) => ledger === sent.ledger));
  await failsWith(records(north.config, "--until", "99999999"), /newest ledger/);
});

/** Moves money from Ann to Bea in the database, with entries to fit. */
async function forge({ database }, units) {
  for (const [customer, change] of [["ann", -units], ["bea", units]]) {
    // A balance's body begins with its customer's id, its asset and the length of its amount, whose lowest byte follows.
    const [{ body }] = await database.query(`SELECT body FROM posted_balances WHERE customer = '${customer}'`);
    const [bytes, at] = [Buffer.from(body, "base64"), 4 + customer.length + 3];
    bytes[at] += change;
    await database.execute(`
      UPDATE posted_balances SET amount = amount + (${change}), body = '${bytes.toString("base64")}' WHERE customer = '${customer}';
      UPDATE posted_entries SET amount = amount + (${change}) WHERE customer = '${customer}' AND kind IN ('payment', 'transfer_received')`);
  }
}

test("reconciliation finds money that was moved between two customers, with entries to fit (bug 1149)", async () => {
  await forge(north, 1);
  const { exitCode } = await north.reconcile().finally(() => forge(north, -1));
  assert.deepEqual([exitCode, (await north.reconcile()).exitCode], [1, 0]);
});

test("so it does if the checksum is deleted on the books' first day, and the spare copy too", async () => {
  await forge(north, 1).then(() => north.database.execute("DELETE FROM balance_checksum"));
  assert.equal((await north.reconcile()).exitCode, 1);
  await whileStopped(north, () => loseSpare(north)).then(() => north.ready());
  assert.equal((await north.reconcile()).exitCode, 1, "a new checksum has made the forgery pass");
});

test("neither a later payment nor deleting the checksum hides that, and a rebuild mends it", async () => {
  const firm = new Firm(site, network, "south", sqliteFile(site, "south"), { nodes: [node], recordsVersion: 1 });
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "100" }), firm.addCustomer("bea")]);
  const pay = () => firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" });
  const dropChecksum = () => firm.database.execute("DELETE FROM balance_checksum");
  async function alarmsAfter(work, then) {
    await whileStopped(firm, work).then(() => firm.ready()).then(then);
    return (await firm.reconcile()).alarms.length;
  }
  await pay().then(() => firm.reconcile());
  assert.equal(await alarmsAfter(dropChecksum), 0, "books of an older release get a checksum");
  assert.equal(await alarmsAfter(() => forge(firm, 1), pay), 1);
  const spare = (await readdir(join(firm.dir, "spare"))).find((name) => name.endsWith(".sqlite"));
  const letDaysPass = () => run("sqlite3", [join(firm.dir, "spare", spare), "UPDATE notes SET time_ms = 0"]);
  assert.equal(await alarmsAfter(() => letDaysPass().then(dropChecksum)), 1);
  assert.equal(await alarmsAfter(() => trellis("gateway", "rebuild", firm.config)), 0);
});

test("an audit gives every balance and its backing, whatever the database says", async () => {
  await north.database.execute("UPDATE posted_entries SET amount = '7' WHERE customer = 'bea'");
  const { balances, owed, in_account, unswept, alarms } = await audit(file);
  assert.deepEqual([balances, owed, in_account, unswept, alarms], [{ ann: { USD: "79.00" }, bea: { USD: "1.00" } }, { USD: "80.00" }, { USD: "80.00" }, {}, []]);
  assert.match(await trellis("audit", node, "--view-key", file), /2 with money are owed 80.00 USD\n.*\nsound\n$/);
});

test("the file is its owner's alone, is never overwritten, and counts for one network", async () => {
  assert.equal((await stat(file)).mode & 0o777, 0o600);
  await failsWith(trellis("gateway", "view-key", north.config, "--out", north.config), /exists/);
  const [view, other] = [JSON.parse(await readFile(file, "utf8")), join(site.folder, "other.view.json")];
  assert.deepEqual([Object.keys(view), view.view_keys.map(Object.keys)], [["network", "account", "view_keys"], [["signer", "secret_2"]]]);
  await writeFile(other, JSON.stringify({ ...view, network: "00".repeat(32) }));
  await failsWith(audit(other), /another network/);
  await failsWith(records("--view-key", other, "--node", node), /another network/);
  await failsWith(audit(north.config), /is not a view key/);
});

test("a view key reads nothing after a change of seed, and says so", async () => {
  await north.changeSeed();
  await north.settle("/v1/payments", { from: "ann", to: "bea", amount: "9", asset: "USD" });
  await failsWith(audit(file), /ask the firm for a new one/);
  await trellis("gateway", "view-key", north.config, "--out", `${file}.1`);
  assert.deepEqual((await audit(`${file}.1`)).balances, { ann: { USD: "70.00" }, bea: { USD: "10.00" } });
});
