// A firm's whole life on the network: it joins under a sponsor, its customers get receipts, and it is wound up.

import assert from "node:assert/strict";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

let site, network, shop, west, north;

const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });
const failsWith = (command, message) => assert.rejects(command, ({ stderr }) => (assert.match(stderr, message), true));

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { safety_margin: 0, liveness_margin: 0 } });
  const open = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  [shop, west, north] = [open("shop.west", { compliance: "# Blocks alone." }), open("west"), open("north")];
  await Promise.all([shop.setUp([west, north]), west.setUp([shop]), north.setUp([shop, north])]);
  await Promise.all([shop.addCustomer("ann", {}, { USD: "100", KES: "7" }), shop.addCustomer("bea"), shop.addCustomer("cal"), west.addCustomer("wes"), north.addCustomer("ned")]);
});
after(() => site?.close());

test("a firm with no validator has an account of its own, and deals with members and with its sponsor", async () => {
  for (const [firm, order] of [[shop, usd("ann", "ned", "20", { firm: "north" })], [shop, usd("ann", "wes", "10", { firm: "west" })], [north, usd("ned", "cal", "5", { firm: "shop.west" })]]) {
    assert.equal((await firm.settle("/v1/remittances", order)).status, "confirmed");
  }
  assert.equal((await west.receiver.expect("remittance.received", () => true)).firm, "shop.west");
  await eventually("cal is credited", async () => (await shop.balances("cal")).USD === "5.00");
  assert.deepEqual([await north.balances("ned"), await west.balances("wes"), (await shop.reconcile()).exitCode], [{ USD: "15.00" }, { USD: "10.00" }, 0]);
});

test("only its sponsor can vouch for it", async () => {
  const forged = new Firm(site, network, "shop.west", sqliteFile(site, "forged"), { folder: "forged", certifiedBy: "east" });
  await forged.setUp([north]);
  const { body } = await forged.send("GET", "/v1/firms/north/payees/ned");
  assert.equal(body.code, "partner_unavailable");
  assert.match(body.message, /not signed by the admin key/);
  await failsWith(trellis("gateway", "init", join(site.folder, "bad"), "--network", network.hash, "--firm", "a.b.west", "--node", network.nodes[0].api), /NAME\.SPONSOR/);
});

test("a receipt proves one payment to someone who has only the genesis, also after a change of seed", async () => {
  const file = join(site.folder, "receipt.json");
  const verify = async (receipt) => {
    await writeFile(file, JSON.stringify(receipt));
    return JSON.parse(await trellis("wallet", "--json", "verify", file, "--genesis", join(network.dir, "genesis.json"), "--firm", "north").catch(({ stdout }) => stdout));
  };
  const receiptOf = ({ id }) => north.call("GET", `/v1/payments/${id}/receipt`);
  await north.addCustomer("nia");
  const orders = ["1", "2", "3"].map((amount) => usd("ned", "nia", amount, { reference: `invoice ${amount}` }));
  const [, within] = await Promise.all(orders.map((order) => north.settle("/v1/payments", order)));
  const abroad = await north.settle("/v1/remittances", usd("nia", "bea", "4", { firm: "shop.west" }));
  await north.changeSeed();

  const receipt = await receiptOf(within);
  const { valid, within_firm: { account, from, to, money, reference } } = await verify(receipt);
  assert.deepEqual([valid, account, from, to, money.amount, reference], [true, (await north.account()).address, "ned", "nia", "2.00", "invoice 2"]);
  const bytes = receipt.record.bytes.replace(Buffer.from("invoice 2").toString("hex"), Buffer.from("invoice 9").toString("hex"));
  assert.equal((await verify({ ...receipt, record: { ...receipt.record, bytes } })).valid, false);
  const { id, moves } = await verify(await receiptOf(abroad));
  assert.deepEqual([id, moves.map((move) => [move.from, move.money.amount])], [abroad.ledger_payment, [[account, "4.00"]]]);
  assert.equal((await north.send("GET", "/v1/payments/pay_00/receipt")).body.code, "not_found");
});

test("the payee's receipt for a remittance within the firm names its amount", async () => {
  const paid = await north.settle("/v1/remittances", usd("ned", "nia", "1.23", { firm: "north" }));
  assert.equal(paid.status, "confirmed", paid.message);
  const { cursor } = (await north.call("GET", "/v1/customers/nia/history")).entries.find(({ amount }) => amount === "1.23");
  const file = join(site.folder, "payees-receipt.json");
  await writeFile(file, JSON.stringify(await north.call("GET", `/office/customers/nia/entries/${cursor}/receipt.json`)));
  assert.match(await trellis("wallet", "verify", file, "--genesis", join(network.dir, "genesis.json"), "--firm", "north"), /1.23 USD to "nia"/);
});

test("with the seed alone, the customers of a firm whose sponsor was expelled are paid out, once", async () => {
  await eventually("bea is credited", async () => (await shop.balances("bea")).USD === "4.00");
  assert.equal((await shop.settle("/v1/holds", { from: "ann", to: "bea", amount: "1", asset: "USD" })).status, "open");
  await shop.call("PUT", "/v1/customers/cal/controls", { blocked: true });
  await shop.gateways[0].kill();
  await network.amend("--expel", "west");

  const [dir, list] = [join(site.folder, "estate"), join(site.folder, "claims.csv")];
  const config = join(dir, "gateway.toml");
  await trellis("gateway", "init", dir, "--network", network.hash, "--firm", "shop.west", "--node", network.nodes[0].api);
  await copyFile(join(shop.dir, "seed.key"), join(dir, "seed.key"));
  await writeFile(config, `${(await readFile(config, "utf8")).replace("revision = 0", "revision = 1000")}\n[compliance]\n`);
  await trellis("gateway", "token", config, "liquidator", "pay");
  const windUp = async (...rows) => {
    await writeFile(list, ["id,address", ...rows].join("\n"));
    return trellis("gateway", "wind-up", config, list, "--token", "liquidator");
  };
  const [ann, bea] = await Promise.all(["ann", "bea"].map((id) => north.addCustomer(id)));
  await failsWith(windUp(`ann,${ann}`, `nobody,${bea}`), /nothing was paid.*line 3: there is no customer nobody/);
  await failsWith(windUp(`ann,${ann}`, `bea,${bea.slice(0, -1)}`), /nothing was paid.*line 3/);
  await failsWith(windUp(`ann,${ann}`, `ann,${bea}`), /line 3: ann is on line 2 too/);
  await failsWith(windUp(`ann,${shop.customers.get("bea")}`), /this firm's own/);

  const outcomes = async () => {
    const { stdout, stderr, code } = await windUp(`ann,${ann}`, `bea,${bea}`, `cal,${bea}`).catch((error) => error);
    assert.deepEqual([code, stderr], [1, "Customers are still owed 5.00 USD.\n"]);
    return stdout.trim().split("\n").slice(1).map((line) => line.split(",").slice(0, 4).join(" "));
  };
  assert.deepEqual(await outcomes(), ["ann 7.00 KES confirmed", "ann 70.00 USD confirmed", "bea 4.00 USD confirmed", "cal 5.00 USD blocked"]);
  assert.deepEqual(await outcomes(), ["cal 5.00 USD blocked"]);
  assert.deepEqual([await north.balances("ann"), await north.balances("bea")], [{ KES: "7.00", USD: "70.00" }, { USD: "4.00" }]);
});

test("a firm whose sponsor was expelled gives receipts for payments from before and after", async () => {
  // The liquidator's file has revoked its tokens.
  await writeFile(shop.config, (await readFile(shop.config, "utf8")).replace(/revision = \d+/, "revision = 2000"));
  shop.gateways[0].start();
  const { entries } = await eventually("it answers", () => shop.call("GET", "/v1/customers/ann/history"));
  for (const kind of ["remittance_sent", "payment"]) {
    const { payment } = entries.find((entry) => entry.kind === kind);
    const file = join(site.folder, "late-receipt.json");
    await writeFile(file, JSON.stringify(await eventually("there is a receipt", () => shop.call("GET", `/v1/payments/${payment}/receipt`))));
    await trellis("wallet", "verify", file, "--genesis", join(network.dir, "genesis.json"), "--firm", "north");
  }
});

test("a credit that waited for a screening service which is gone waits for a person, and its customer is paid the rest", async () => {
  const firm = new Firm(site, network, "east", sqliteFile(site, "screened"), { screens: true });
  await firm.setUp([]);
  const address = await firm.addCustomer("ann", {}, { USD: "100" });
  await firm.receiver.expect("review.allowed", () => true);
  await firm.gateways[0].kill();
  await firm.deposit(address, "1", "USD");
  await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(/^screening_url.*/m, ""));
  const list = join(firm.dir, "claims.csv");
  await writeFile(list, `id,address\nann,${north.customers.get("ned")}`);
  const { stdout } = await trellis("gateway", "wind-up", firm.config, list, "--token", "all").catch((error) => error);
  assert.match(stdout, /ann,100.00,USD,confirmed.*\nann,1.00,USD,held/);
  assert.equal((await firm.database.query("SELECT id FROM posted_reviews WHERE state = 'held'")).length, 1);
});
