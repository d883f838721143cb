// The upgrade checks the old books before it does anything that cannot be undone.

import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firm, http } from "../gateway/firms.js";
import { eventually, run, sqliteFile, trellis } from "../gateway/processes.js";
import { makeItTheirHome } from "./home.js";
import { editConfig, moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { POSTGRES_DUMP, openNetwork, openSite } from "./world.js";

let site, saved, network, north, east, south, west, eraser, ticking;

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const pay = (firm, key, body) => firm.settle("/v1/payments", body, { key }).then(({ status, code }) => status ?? code);
const atNode = async (path) => (await http(network.nodes[0].api + path)).body;

before(async () => {
  site = await openSite("5c0b2fb9");
  saved = await unpack("5c0b2fb9", site.folder);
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
  west = new Firm(site, network, "west", sqliteFile(site, "west"), { compliance: "# It has no limits." });
  await west.configure([]);
  await writeFile(join(west.dir, "last-ledger"), "7");
  await upgrade(west, "--without-books");
  await start(west);
  await west.addCustomer("ann", {}, { USD: "5" });
  const { key_prefix } = await west.call("GET", "/v1/status");
  assert.deepEqual([await pay(west, "old", usd("ann", "ann", "1")), await pay(west, `${key_prefix}new`, usd("ann", "ann", "1"))], ["stale_key", "confirmed"]);
});

test("a firm with a key prefix is wound up, and a hold is voided only for a customer who is then paid", async () => {
  await west.addCustomer("cal", {}, { USD: "5" });
  const { key_prefix } = await west.call("GET", "/v1/status");
  const hold = (from, to) => west.settle("/v1/holds", usd(from, to, "1"), { key: key_prefix + from });
  const [anns, cals] = [await hold("ann", "cal"), await hold("cal", "ann")];
  await west.call("PUT", "/v1/customers/cal/controls", { blocked: true });
  const [[{ address }], file] = [await network.wallet("list"), join(west.dir, "claims.csv")];
  await writeFile(file, `id,address\nann,${address}\ncal,${address}\n`);
  const { stdout } = await trellis("gateway", "wind-up", west.config, file, "--token", "all").catch((error) => error);
  const rows = stdout.trim().split("\n").slice(1).map((line) => line.split(","));
  assert.deepEqual(rows.map((cells) => [cells[3], cells[5]]), [["confirmed", anns.id], ["blocked", ""]]);
  assert.equal((await west.call("GET", `/v1/holds/${cals.id}`)).status, "open");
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
  eraser = (await trellis("gateway", "token", east.config, "eraser", "erase")).trim();
  await east.database.execute("INSERT INTO seen_refunds VALUES ('no reference')");
  await assert.rejects(upgrade(east, "--newest-books"), /no reference/);
  const [{ name }] = await east.database.query("SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE '%seen_refunds'");
  await east.database.execute(`DELETE FROM ${name} WHERE reference = 'no reference'`);
  assert.deepEqual([name, (await east.account()).balances], ["seen_refunds", []]);
});

test("a spare gateway that starts first after the upgrade brings back no token", async () => {
  const spare = join(east.dir, "spare.toml");
  await writeFile(spare, await readFile(east.config));
  await trellis("gateway", "token", spare, "former-clerk", "pay");
  await upgrade(east, "--newest-books");
  const { stderr } = await run(TRELLIS, ["gateway", spare], { timeout: 120_000 }).catch((error) => error);
  assert.match(stderr, /may be an older file/);
  await start(east);
});

test("what an old gateway misread beside other firms' accounts is credited once, as the ledger has it", async () => {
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

test("a payment to a phone number from before the upgrade is refunded, and listed as refunded", async () => {
  const { id } = saved.answers.find(({ question }) => question.firm === "north" && question.key === "inside").answer;
  assert.equal((await north.settle(`/v1/incoming/${id}/refund`, { amount: "2" })).status, "confirmed");
  const { payments } = await north.call("GET", "/v1/incoming?customer=bob");
  assert.deepEqual(payments.filter((it) => it.id === id).map(({ refunded }) => refunded), ["2.00"]);
});

test("a backup after which the old gateway went on gets the true history", async () => {
  const history = async (id) => (await north.call("GET", `/v1/customers/${id}/history`)).entries.map(({ kind, amount, payment, firm }) => [kind, amount, payment, firm]);
  const before = [await history("ann"), await history("eve")];
  await north.gateways[0].kill();
  await north.database.empty();
  await run("psql", [north.database.location, "-Xq", "-f", join(site.folder, POSTGRES_DUMP)]);
  // It is from before the first ledger, when ann was the only customer.
  await north.database.execute(`
    TRUNCATE entries, outputs, payments, announcements, reviews, events, taken_events, inquiries, controls, former_addresses, frozen CASCADE;
    DELETE FROM customers WHERE id <> 'ann';
    UPDATE progress SET ledger = 1, hash = NULL`);
  north.receiver.mayDiffer = (first, again) => first.type === again.type;
  await start(north);
  assert.deepEqual([await history("ann"), await history("eve")], before);
  assert.equal((await north.reconcile()).exitCode, 0);
  await eventually("its webhooks are delivered", async () => (await north.call("GET", "/v1/status")).pending_webhooks === 0);
  assert.deepEqual(north.receiver.faults, []);
});

test("an erasure reaches the webhooks from before the upgrade", async () => {
  const { name, phone } = await east.call("GET", "/v1/customers/bob");
  // The payee of that remittance is his namesake at north.
  const mentions = async () => (await east.database.query("SELECT body FROM webhooks WHERE body NOT LIKE '%abroad%'")).filter(({ body }) => body.includes(name) || body.includes(phone));
  assert.ok((await mentions()).length > 1);
  await east.settle("/v1/customers/bob/erasure", {}, { token: eraser });
  assert.deepEqual(await mentions(), []);
});
