// The SQL views, reconciliation, bulk deposits, and amounts at the ledger's limits, on both kinds of database.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http2";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Process, Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const COLUMNS = {
  SQLite: `SELECT m.name || '.' || c.name AS name FROM sqlite_schema AS m, pragma_table_info(m.name) AS c`,
  // SQLite has those four in files of their own.
  PostgreSQL: `SELECT table_name || '.' || column_name AS name FROM information_schema.columns WHERE table_schema = 'public' AND table_name NOT IN ('appends_in_flight', 'last_turn', 'promise', 'owed_blocks')`,
};
/** A change to the database, the one that undoes it, and the differences that reconciliation must then report. */
const WRONG_BOOKS = [
  [(amount) => `UPDATE posted_entries SET amount = '${amount}' WHERE customer = 'bea'`, [101, 100], ["closing balance", "balance by entries of bea"]],
  [(customer) => `UPDATE posted_entries SET customer = '${customer}' WHERE kind = 'transfer_received'`, ["ann", "bea"], ["balance by entries of ann", "balance by entries of bea"]],
  [(amount) => `UPDATE posted_balances SET amount = '${amount}' WHERE customer = 'bea'`, [99, 100], ["balances now", "balance in the view of bea"]],
  [(change) => `UPDATE posted_balances SET amount = amount + (${change}) * CASE customer WHEN 'ann' THEN 1 WHEN 'bea' THEN -1 ELSE 0 END`, [1, -1], ["balance in the view of ann", "balance in the view of bea"]],
  [(customer) => `UPDATE posted_balances SET customer = '${customer}' WHERE id LIKE 'bea %'`, ["nobody", "bea"], ["balance in the view of bea"]],
  [(asset) => `UPDATE posted_entries SET asset = ${asset} WHERE customer = 'bea'`, [1, 0], ["closing balance", "closing balance", "balance by entries of bea", "balance by entries of bea"]],
  [(amount) => `UPDATE posted_entries SET amount = '${amount}' WHERE kind = 'deposit'`, [-1, 1000], ["closing balance", "balance by entries of ann"]],
  [(change) => `UPDATE posted_days SET closing = closing + ${change}`, [1, -1], ["closing balance"]],
];

let site, network;
const firms = {};

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  firms.SQLite = new Firm(site, network, "north", sqliteFile(site, "north"));
  firms.PostgreSQL = new Firm(site, network, "east", await startPostgres(site, "east-postgres"));
  await Promise.all(Object.values(firms).map((firm) => firm.setUp(Object.values(firms))));
});
after(() => site?.close());

test("both databases have the same tables, views and columns", async () => {
  // Each has its own way to notice a restore, and `move` copies none of that.
  const isShared = (name) => !/^(admission|untallied)\./.test(name);
  const columns = async (kind) => (await firms[kind].database.query(COLUMNS[kind])).map(({ name }) => name).filter(isShared).sort();
  assert.deepEqual(await columns("SQLite"), await columns("PostgreSQL"));
});

for (const kind of Object.keys(COLUMNS)) {
  describe(`on ${kind}`, () => {
    test("reconciliation finds each wrong row", async () => {
      await clearOfMidnight();
      const firm = firms[kind];
      await firm.addCustomer("ann", {}, { USD: "10" });
      await firm.addCustomer("bea", { phone: "+12025550102" });
      await firm.settle("/v1/payments", { from: "ann", to: "+12025550102", amount: "1", asset: "USD", reference: "rent" });
      const found = async () => {
        const { exitCode, differences } = await firm.reconcile();
        return [exitCode, differences.map(({ what, customer }) => (customer ? `${what} of ${customer}` : what))];
      };
      for (const [sql, [wrong, right], expected] of WRONG_BOOKS) {
        await firm.database.execute(sql(wrong));
        assert.deepEqual(await found(), [1, expected], sql(wrong));
        await firm.database.execute(sql(right));
      }
      assert.deepEqual(await found(), [0, []]);
    });

    test("the views say what the API says", async () => {
      const [firm, partner] = [firms[kind], Object.values(firms).find((it) => it !== firms[kind])];
      await partner.addCustomer("abroad", { phone: "+254700000001" });
      await firm.settle("/v1/remittances", { from: "ann", firm: partner.name, to: "+254700000001", amount: "2.50", asset: "USD" });
      const cents = (amount) => Math.round(amount * 100);
      const pick = (row, names) => Object.fromEntries(names.split(", ").map((name) => [name, row[name]]));
      const same = "close_time_ms, ledger, customer, kind, asset, firm, counterparty, payment, ledger_payment, reference";
      const { entries } = await firm.call("GET", "/v1/customers/ann/history");
      const day = new Date(entries[0].close_time_ms).toISOString().slice(0, 10);
      assert.deepEqual(entries.slice(0, 2).map(({ counterparty }) => counterparty), ["+254700000001", "+12025550102"]);
      const totals = (await firm.call("GET", `/v1/days/${day}/reconciliation`)).assets.find(({ asset }) => asset === "USD");
      const [position] = (await firm.call("GET", `/v1/days/${day}/positions`)).positions;
      assert.equal(position.sent, "2.50");
      for (const [view, expected] of [
        ["history WHERE customer = 'ann' ORDER BY ledger DESC", entries.map((it) => ({ ...pick(it, same), day, place: Number(it.cursor.split("-")[1]), amount: cents(it.amount) }))],
        ["balances WHERE customer = 'ann'", [{ customer: "ann", asset: "USD", amount: 650, held: 0 }]],
        ["addresses WHERE id = 'ann'", [{ id: "ann", address: firm.customers.get("ann"), seed: 0 }]],
        ["daily_totals", [{ day, asset: "USD", entries: totals.entries, credits: cents(totals.credits), debits: cents(totals.debits) }]],
        ["ledger_totals", [{ day, asset: "USD", net: cents(totals.closing), closing: cents(totals.closing) }]],
        ["net_positions", [{ day, ...pick(position, "firm, asset, entries"), received: cents(position.received), sent: 250, net: cents(position.net) }]],
      ]) {
        assert.deepEqual(await firm.database.query(`SELECT * FROM ${view}`), expected, view);
      }
    });

    test("bulk deposits are each credited once, while payments go on and the gateway is killed", async () => {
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
      await eventually("some are entered", async () => (await firm.database.query("SELECT 1 FROM history WHERE customer = 'eve'")).length);
      await gateway.kill();
      gateway.start();
      assert.equal((await firm.settle("/v1/payments", { from: "fay", to: "eve", amount: "1", asset: "USD" })).status, "confirmed");
      assert.deepEqual(await firm.balances("eve"), { USD: "251.00" });
      const credits = (kind) => [...firm.receiver.events.values()].filter(({ type, data }) => type === `${kind}.received` && data.customer === "eve");
      await eventually("each is reported", () => credits("deposit").length === count && credits("transfer").length === 1);
      assert.equal((await firm.reconcile()).exitCode, 0);
      const answer = (amount) => firm.settle("/v1/payments", { from: "eve", to: "fay", amount, asset: "USD" });
      assert.deepEqual([(await answer("251.01")).code, (await answer("251")).status], ["insufficient_funds", "confirmed"]);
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

test("reconciliation allows for the ledgers that stopped books have missed, and for money that is nobody's", async () => {
  const [firm, [gateway]] = [firms.SQLite, firms.SQLite.gateways];
  const [{ address }] = (await http(`${network.nodes[0].api}/v1/accounts?sponsor=north`)).body.accounts;
  await gateway.kill();
  await firm.deposit(address, "3", "USD");
  await firm.deposit(firm.customers.get("ann"), "4", "USD");
  assert.deepEqual((await firm.reconcile()).differences, []);
  gateway.start();
  assert.equal((await firm.receiver.expect("suspense.changed", () => true)).amount, "3.00");
  await firm.ready();
  assert.deepEqual([await firm.balances("_suspense"), (await firm.reconcile()).exitCode], [{ USD: "3.00" }, 0]);
});

test("reconciliation reports a node that has other balances, and takes no word from one that lacks the books' ledger", async () => {
  const [firm, port, config] = [firms.SQLite, site.ports(1), `${firms.SQLite.config}.other`];
  const balances = [{ asset: 0, amount: "1", outputs: 1, frozen: false }];
  const alter = (body) => (body.account ? { ...body, account: { ...body.account, balances } } : { ...body, balances });
  let isBehind = false;
  const server = createServer(async (request, reply) => {
    const { url, headers } = request;
    if (isBehind && headers["trellis-min-ledger"]) return reply.writeHead(503).end(JSON.stringify({ code: "try_later", retry: true, message: "it is behind" }));
    if (url === "/v1/holders") return reply.end(JSON.stringify({ as_of: Number(headers["trellis-min-ledger"]), holders: (await json(request)).addresses }));
    const found = await fetch(network.nodes[0].api + url);
    const body = url.match(/\/accounts\/|\/balances/) && found.ok ? JSON.stringify(alter(await found.json())) : Buffer.from(await found.arrayBuffer());
    reply.writeHead(found.status, { "content-type": found.headers.get("content-type") }).end(body);
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => void server.close());
  writeFileSync(config, readFileSync(firm.config, "utf8").replace(/^nodes = .*/m, `nodes = ["http://127.0.0.1:${port}"]`));
  const reconcile = () => trellis("gateway", "reconcile", config).then(assert.fail, ({ stdout, stderr }) => stdout + stderr);

  assert.match(await reconcile(), /all customers, the account: .* 0.01 on the ledger[^]*ann, unswept deposits: 0.00 .* 0.01 on the ledger/);
  isBehind = true;
  assert.match(await reconcile(), /no node gave a balance/);
});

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

test("webhooks that wait move with the books, and two gateways report each deposit once", async () => {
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
  firm.receiver.answer = () => 500;
  await Promise.all(coins.map((coin) => payer.pay(coin, Array(250).fill([owner, 1]))));
  firm.gateways[0].start();
  await eventually("some wait", async () => (await firm.call("GET", "/v1/status", undefined, { gateway: 0 })).pending_webhooks > 0);
  await killAll();
  firm.receiver.answer = () => 204;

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
