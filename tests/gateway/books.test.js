// What the database refuses by itself, bulk deposits, and amounts at the ledger's limits, on both kinds of database.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Process, Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const COLUMNS = {
  SQLite: `SELECT m.name || '.' || c.name AS name FROM sqlite_schema AS m, pragma_table_info(m.name) AS c`,
  PostgreSQL: `SELECT table_name || '.' || column_name AS name FROM information_schema.columns WHERE table_schema = 'public'`,
};
const WRONG_BOOKS = [
  "UPDATE outputs SET amount = 0",
  "UPDATE outputs SET amount = -1",
  "UPDATE outputs SET amount = '18446744073709551616'",
  "UPDATE outputs SET customer = 'nobody'",
  "UPDATE outputs SET asset = 99",
  "UPDATE outputs SET held_by = 'no payment', held_until_ms = 9223372036854775807",
  "UPDATE outputs SET held_until_ms = 9223372036854775807",
  "UPDATE payments SET ledger = NULL",
  "UPDATE payments SET status = 'lost', ledger = NULL",
  "UPDATE entries SET amount = -1 WHERE kind = 'deposit'",
  "UPDATE entries SET amount = 0 WHERE kind = 'deposit'",
  "UPDATE entries SET amount = 0 WHERE kind = 'payment'",
  "UPDATE entries SET payment = NULL WHERE kind = 'payment'",
  "DELETE FROM payments",
  "DELETE FROM customers",
  "INSERT INTO outbox (id, signed, created_ms, expires_ms) VALUES ('no payment', '', 0, 0)",
  "INSERT INTO progress SELECT * FROM progress",
  "INSERT INTO rates VALUES (0, 0, 1, 0)",
];

let site, network;
const firms = {};

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  firms.SQLite = new Firm(site, network, "north", sqliteFile(site, "north"));
  firms.PostgreSQL = new Firm(site, network, "east", await startPostgres(site, "east-postgres"));
  await Promise.all(Object.values(firms).map((firm) => firm.setUp([])));
});
after(() => site?.close());

test("both databases have the same tables, views and columns", async () => {
  const columns = async (kind) => (await firms[kind].database.query(COLUMNS[kind])).map(({ name }) => name).sort();
  assert.deepEqual(await columns("SQLite"), await columns("PostgreSQL"));
});

for (const kind of Object.keys(COLUMNS)) {
  describe(`on ${kind}`, () => {
    test("the database refuses wrong books", async () => {
      const firm = firms[kind];
      await firm.addCustomer("ann", {}, { USD: "10" });
      await firm.addCustomer("bea");
      await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" });
      const strictly = kind === "SQLite" ? "PRAGMA foreign_keys = ON;" : "";
      for (const sql of WRONG_BOOKS) await assert.rejects(firm.database.execute(strictly + sql), ({ stderr }) => /constraint/.test(stderr), sql);
    });

    test("announcements that have lapsed are deleted, and no others", async () => {
      const firm = firms[kind];
      const payer = await firm.addCustomer("awaiting");
      const rows = Array.from({ length: 300 }, (_, place) => `('${place}', 'west', '${payer}', 'awaiting', 0, '1', ${place ? 1 : Date.now() + 86_400_000})`);
      await firm.database.execute(`INSERT INTO announcements (reference, firm, payer, customer, asset, amount, expires_ms) VALUES ${rows.join()}`);
      const left = () => firm.database.query("SELECT reference FROM announcements");
      await eventually("they are gone", async () => (await left()).length < 2);
      assert.deepEqual(await left(), [{ reference: "0" }]);
    });

    test("bulk deposits that wait are each credited once, while payments go on and the gateway is killed", async () => {
      const [firm, count] = [firms[kind], 100];
      const [gateway] = firm.gateways;
      const owner = bech32m.decodeToBytes(await firm.addCustomer("eve")).bytes;
      await firm.addCustomer("fay", {}, { USD: "1" });
      const payer = new DirectPayer(network.nodes[0].api, network.hash, randomBytes(32).toString("hex"));
      await network.issue(payer.address, String(2.5 * count), "USD");
      const funds = await eventually("it is indexed", async () => (await http(`${payer.node}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
      const coins = await payer.share(funds.number, Array(count).fill(payer.owner), 250n);
      // So that the next gateway meets them all at once.
      await gateway.kill();
      await Promise.all(coins.map((coin) => payer.pay(coin, Array(250).fill([owner, 1]))));
      gateway.start();
      await eventually("some wait", async () => (await firm.call("GET", "/v1/status")).pending_deposits > 0);
      await gateway.kill();
      gateway.start();
      assert.equal((await firm.settle("/v1/payments", { from: "fay", to: "eve", amount: "1", asset: "USD" })).status, "confirmed");
      await eventually("all are credited", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
      assert.deepEqual(await firm.balances("eve"), { USD: "251.00" });
      const credits = (kind) => [...firm.receiver.events.values()].filter(({ type, data }) => type === `${kind}.received` && data.customer === "eve");
      await eventually("each is reported", () => credits("deposit").length === count && credits("transfer").length === 1);
      assert.equal((await firm.reconcile()).exitCode, 0);
      // Her outputs are too many to be added up while other orders wait.
      const refusal = async (amount) => (await firm.settle("/v1/payments", { from: "eve", to: "fay", amount, asset: "USD" })).code;
      assert.deepEqual([await refusal("251"), await refusal("251.01")], ["too_fragmented", "insufficient_funds"]);
    });

    test("an asset with 18 decimals is exact up to the largest supply, and so are totals beyond it", async () => {
      await clearOfMidnight();
      const [firm, asset, all] = [firms[kind], kind.toUpperCase(), "18.446744073709551615"];
      const [cal] = [await firm.addCustomer("cal"), await firm.addCustomer("dee")];
      await network.addAsset(asset, 18);
      await network.issueAdded(cal, all, asset);
      await firm.receiver.expect("deposit.received", ({ amount }) => amount === all);
      await firm.settle("/v1/payments", { from: "cal", to: "dee", amount: all, asset });
      await firm.settle("/v1/payments", { from: "dee", to: "cal", amount: "0.000000000000000001", asset });
      assert.deepEqual(await firm.balances("dee"), { [asset]: "18.446744073709551614" });
      const { exitCode, assets } = await firm.reconcile();
      const { credits, closing } = assets.find((line) => line.asset === asset);
      assert.deepEqual([exitCode, credits, closing], [0, "36.893488147419103231", all]);
    });
  });
}

test("a gateway that starts while another process has locked its file waits for it", async () => {
  const [firm, [gateway]] = [firms.SQLite, firms.SQLite.gateways];
  await gateway.kill();
  const holder = new Process(site, "holder", "sqlite3", ["-cmd", "BEGIN IMMEDIATE", "-cmd", ".shell echo held", firm.database.location]);
  holder.start();
  await eventually("it is held", () => readFileSync(holder.log, "utf8").includes("held"));
  const before = readFileSync(gateway.log).length;
  gateway.start();
  await eventually("it has met the lock", () => readFileSync(gateway.log).includes("database is locked", before));
  await holder.kill();
  await eventually("it is ready", () => firm.call("GET", "/ready"), 30_000);
});

test("bulk deposits that wait move with the books, and two gateways credit each of them once", async () => {
  const [firm, count] = [new Firm(site, network, "south", sqliteFile(site, "south"), { gateways: 2 }), 40];
  const target = await startPostgres(site, "south-postgres");
  await firm.setUp([]);
  const owner = bech32m.decodeToBytes(await firm.addCustomer("eve")).bytes;
  const payer = new DirectPayer(network.nodes[0].api, network.hash, randomBytes(32).toString("hex"));
  await network.issue(payer.address, String(2.5 * count), "USD");
  const funds = await eventually("it is indexed", async () => (await http(`${payer.node}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
  const coins = await payer.share(funds.number, Array(count).fill(payer.owner), 250n);
  const killAll = () => Promise.all(firm.gateways.map((gateway) => gateway.kill()));
  await killAll();
  // The file can credit none that it has set aside, so they are sure to be waiting at the move.
  await firm.database.execute("CREATE TRIGGER stuck BEFORE DELETE ON deferred BEGIN SELECT RAISE(ABORT, 'stuck'); END");
  await Promise.all(coins.map((coin) => payer.pay(coin, Array(250).fill([owner, 1]))));
  firm.gateways[0].start();
  await eventually("some wait", async () => (await firm.call("GET", "/v1/status", undefined, { gateway: 0 })).pending_deposits > 0);
  await killAll();

  await trellis("gateway", "move", firm.config, target.location);
  for (const gateway of firm.gateways) {
    writeFileSync(gateway.config, readFileSync(gateway.config, "utf8").replace(/^database = .*/m, `database = "${target.location}"`));
    gateway.start();
  }
  await firm.ready();
  const credits = () => [...firm.receiver.events.values()].filter(({ type }) => type === "deposit.received");
  await eventually("each is reported", () => credits().length === count);
  assert.deepEqual([await firm.balances("eve"), firm.receiver.faults], [{ USD: "100.00" }, []]);
  assert.equal((await firm.reconcile()).exitCode, 0);
});
