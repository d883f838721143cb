// An older release saves the books without their checksum. That is no forgery, whoever saves them next (bug 1376).

import assert from "node:assert/strict";
import { cp, readdir } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, trellis } from "./processes.js";

const [DAY_MS, LIMIT] = [86_400_000, { timeout: 600_000 }];

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

async function open(t, name) {
  const firm = new Firm(site, network, name, sqliteFile(site, name), { recordsVersion: 1 });
  t.after(() => firm.gateways[0].kill());
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "100" }), firm.addCustomer("bea")]);
  const savedLedger = async () => (await firm.database.query("SELECT ledger FROM posted_head"))[0].ledger;
  async function pay() {
    const { ledger } = await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" });
    await eventually("the payment is saved", async () => (await savedLedger()) >= ledger);
  }
  /** Dates the upgrade so that the ledger which was saved last is the last of its first day. */
  async function endFirstDay() {
    const url = `${network.nodes[0].api}/v1/ledgers/${await savedLedger()}`;
    const closedMs = await eventually("the node has that ledger", async () => (await http(url)).body.header.close_time_ms);
    const spare = (await readdir(join(firm.dir, "spare"))).find((file) => file.endsWith(".sqlite"));
    await run("sqlite3", ["-cmd", ".timeout 30000", join(firm.dir, "spare", spare), `UPDATE notes SET time_ms = ${closedMs + 1 - DAY_MS} WHERE kind = 'first checksum'`]);
  }
  return { firm, pay, endFirstDay, dropChecksum: () => firm.database.execute("DELETE FROM balance_checksum") };
}

for (const [name, folder] of [["north", "the gateway's folder"], ["east", "a folder with no spare copy"]]) {
  test(`a backup from before the upgrade is sound, though a command in ${folder} is the first to catch up`, LIMIT, async (t) => {
    const { firm, pay, endFirstDay, dropChecksum } = await open(t, name);
    await pay();
    await firm.gateways[0].kill();
    await dropChecksum().then(endFirstDay);
    await firm.deposit(firm.customers.get("bea"), "1", "USD");
    const dir = name === "north" ? firm.dir : `${firm.dir}-admin`;
    if (dir !== firm.dir) await cp(firm.dir, dir, { recursive: true, filter: (path) => !path.endsWith("/spare") });
    await trellis("gateway", "reconcile", join(dir, "gateway.toml"));
    firm.gateways[0].start();
    await firm.ready().then(pay);
    assert.deepEqual((await firm.reconcile()).alarms, []);
  });
}

test("books stay sound after a twin of the older release has saved them beside a running gateway", LIMIT, async (t) => {
  const { firm, pay, endFirstDay, dropChecksum } = await open(t, "south");
  for (const step of [dropChecksum, pay, endFirstDay, pay]) await step();
  assert.deepEqual((await firm.reconcile()).alarms, []);
});

test("a checksum that is deleted beside a running gateway after its first day still raises the alarm", LIMIT, async (t) => {
  const { firm, pay, endFirstDay, dropChecksum } = await open(t, "west");
  for (const step of [endFirstDay, pay, dropChecksum, pay]) await step();
  assert.equal((await firm.reconcile()).alarms.length, 1);
  await firm.gateways[0].kill();
  await firm.database.execute("UPDATE balance_checksum SET masked = substr(masked, 1, instr(masked, ' ')) || '0'");
  assert.equal((await firm.reconcile()).alarms.length, 1, "its beginning cannot be dated back");
});
