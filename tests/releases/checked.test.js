// The upgrade checks the old books before it does anything that cannot be undone.

import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm, http } from "../gateway/firms.js";
import { eventually, sqliteFile, trellis } from "../gateway/processes.js";
import { makeItTheirHome } from "./home.js";
import { editConfig, moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { openNetwork, openSite } from "./world.js";

let site, network, north, east, south, ticking;

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const pay = (firm, key, body) => firm.settle("/v1/payments", body, { key }).then(({ status, code }) => status ?? code);
const atNode = async (path) => (await http(network.nodes[0].api + path)).body;

before(async () => {
  site = await openSite("5c0b2fb9");
  const saved = await unpack("5c0b2fb9", site.folder);
  network = await openNetwork(site);
  ({ north, east, south } = await openSavedFirms(site, network, saved));
  await moveToAccounts(network);
  // Each attempt needs a new ledger, and an idle network closes one only every few seconds.
  ticking = setInterval(() => network.issue("alice", "1", "USD").catch(() => {}), 500);
});
after(() => (clearInterval(ticking), site?.close()));

test("a slip in `database` opens no empty account", async () => {
  const settings = await readFile(east.config, "utf8");
  await editConfig(east);
  await writeFile(east.config, (await readFile(east.config, "utf8")).replace("east.sqlite", "eats.sqlite"));
  const { stderr } = await trellis("gateway", east.config).catch((error) => error);
  await writeFile(east.config, settings);
  assert.match(stderr, /`database` has none of its books/);
});

test("a firm that has lost all its old books decides no old key again", async () => {
  const west = new Firm(site, network, "west", sqliteFile(site, "west"));
  await west.configure([]);
  await writeFile(join(west.dir, "last-ledger"), "7");
  await upgrade(west, "--without-books");
  await start(west);
  await west.addCustomer("ann", {}, { USD: "5" });
  const { key_prefix } = await west.call("GET", "/v1/status");
  assert.deepEqual([await pay(west, "old", usd("ann", "ann", "1")), await pay(west, `${key_prefix}new`, usd("ann", "ann", "1"))], ["stale_key", "confirmed"]);
});

test("books from an image of their machine are in doubt, and then decide no forgotten key again", async () => {
  await prepareUpgrade(south);
  const witness = await makeItTheirHome(south);
  await writeFile(`${witness}.decisions`, "1000000");
  await assert.rejects(upgrade(south), /has seen later books/);
  await rm(witness);
  await assert.rejects(upgrade(south), /nothing would show a restore from an image/);
  await upgrade(south, "--restored-books");
  await start(south);
  assert.equal(await pay(south, "forgotten", usd("desk", "desk", "1")), "stale_key");
});

test("a row that cannot be carried stops the upgrade while the old program still has its tables and its outputs", async () => {
  await prepareUpgrade(east);
  await east.database.execute("INSERT INTO seen_refunds VALUES ('no reference')");
  await assert.rejects(upgrade(east, "--newest-books"), /no reference/);
  const [{ name }] = await east.database.query("SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE '%seen_refunds'");
  await east.database.execute(`DELETE FROM ${name} WHERE reference = 'no reference'`);
  assert.deepEqual([name, (await east.account()).balances], ["seen_refunds", []]);
});

test("what an old gateway misread beside other firms' accounts is credited once, as the ledger has it", async () => {
  await upgrade(east, "--newest-books");
  await start(east);
  const [{ address }] = await north.database.query("SELECT address FROM customers WHERE id = 'gus'");
  assert.equal(await pay(east, "to-a-late-firm", usd("ann", address, "11")), "confirmed");
  const deposits = [await network.issue(address, "20", "USD"), await network.issue(address, "300", "USD")];
  const stranger = await network.issue("alice", "1", "USD");
  const { outputs } = await eventually("the node has them", () => atNode(`/v1/addresses/${address}/outputs`).then((page) => page.outputs.length === 3 && page));
  // It passed over the first, and gave the others wrong numbers, of which a stranger has spent the last.
  const entry = ({ ledger, id }, amount, kind) => `('gus', ${ledger}, 0, 0, ${amount}, '${kind}', '${new Date().toISOString().slice(0, 10)}', ${Date.now()}, '${id}', '')`;
  await north.database.execute(`
    INSERT INTO entries (customer, ledger, place, asset, amount, kind, day, close_time_ms, ledger_payment, reference)
      VALUES ${entry(deposits[0], 2000, "deposit")}, ${entry(deposits[1], 30000, "deposit")}, ${entry(stranger, -30000, "unknown_spend")};
    INSERT INTO outputs (number, customer, asset, amount, held_until_ms, seed) VALUES (${outputs[1].number + 1}, 'gus', 0, 2000, 0, 1);
    UPDATE progress SET ledger = ${stranger.ledger}, hash = NULL`);

  await prepareUpgrade(north);
  await upgrade(north, "--newest-books");
  await start(north);
  assert.deepEqual(await north.balances("gus"), { USD: "331.00" });
  const { review } = await north.receiver.expect("deposit.received", ({ amount }) => amount === "11.00");
  await north.receiver.expect("review.allowed", ({ id }) => id === review);
  const file = join(site.folder, "customers.csv");
  await writeFile(file, "id\ngus\n");
  await trellis("gateway", "import", north.config, file, "--sweep");
  const { entries } = await north.call("GET", "/v1/customers/gus/history");
  assert.deepEqual(entries.map(({ kind, amount }) => `${kind} ${amount}`).sort(), ["deposit 11.00", "deposit 20.00", "deposit 300.00"]);
  assert.equal((await north.reconcile()).exitCode, 0);
});
