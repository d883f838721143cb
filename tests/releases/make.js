// Runs a small network and three gateways with a released program, and saves all that they stored and answered:
//
//   TRELLIS_BIN=FOLDER_OF_THAT_PROGRAM node releases/make.js RELEASE
//
// Give a new release its ports in world.js first. A saved release is never made again, since it stands for what users have.

import assert from "node:assert/strict";
import { mkdir, readFile, readdir, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { clearOfMidnight, eventually, trellis } from "../gateway/processes.js";
import { CHECKPOINT, ask, nodeFolder, openFirms, openNetwork, openSite, pack } from "./world.js";

const CUSTOMERS = ["ann", "bob", "cal", "dee", "eve", "fay", "gus"];
const REVIEWS = ["held", "allowed", "refused"].map((state) => `/v1/reviews?state=${state}`);
const VIEWS = { balances: "1, 2", history: "ledger, place, customer, asset", daily_totals: "1, 2", net_positions: "1, 2, 3", disclosures: "1, 2, 3" };
const PERSON = {
  naturalPerson: {
    name: { nameIdentifier: [{ primaryIdentifier: "López", naturalPersonNameIdentifierType: "LEGL" }] },
    dateAndPlaceOfBirth: { dateOfBirth: "1985-03-14", placeOfBirth: "Puebla" },
  },
};

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const outcome = (body) => body.status ?? body.code;
const phoneOf = (firm, id) => `+1555${firm.name.length}00${CUSTOMERS.indexOf(id)}`;

const release = process.argv[2];
await clearOfMidnight(600_000);
const site = await openSite(release);
const network = await openNetwork(site);
const firms = await openFirms(site, network);
const { north, east, south } = firms;
/** What to ask again, of the old program before it stops and of every later one. */
const questions = [];
/** By firm, the webhooks that its back end has not taken. */
const undelivered = {};

async function keepSnapshotsAndAnArchive() {
  const archive = join(site.folder, "archive");
  await mkdir(archive);
  for (const node of network.nodes) {
    const file = join(nodeFolder(network, node.name), "node.toml");
    let config = (await readFile(file, "utf8")).replace(/every_ledgers = \d+/, "every_ledgers = 64").replace(/every_s = \d+/, "every_s = 5");
    if (node.name === "east-1") config = config.replace("[archive]", `[archive]\nlocation = "${archive}"`);
    await node.kill();
    await writeFile(file, config);
    await node.start();
  }
}

async function useWallets() {
  const { wallet, dir } = network;
  for (const name of ["saver", "shop"]) await wallet("new", name);
  await wallet("joint", "both", "2 of (saver, shop)");
  for (const asset of ["USD", "KES"]) await network.issue("saver", "100", asset);
  await wallet("pay", "saver", "both", "5", "USD");
  const order = ["pay", "saver", "shop", "12.50", "USD", "--reference", "invoice 7", "--idempotency-key", "order-7"];
  const { id, ledger } = await wallet(...order);
  await eventually("there is a receipt", () => wallet("receipt", id, "--out", join(dir, "receipt.json")));
  await network.addAsset("EUR", 2);
  await wallet("pay", "saver", "shop", "1", "KES");
  await wallet("freeze", "mint", "shop", "KES");
  const reads = ["saver", "shop", "both"].flatMap((name) => [["balance", name], ["history", name]]);
  for (const words of [order, ["list"], ["verify", "receipt.json"], ["frozen", "KES"], ...reads]) questions.push({ wallet: words });
  const routes = ["/v1/genesis", `/v1/payments/${id}/details`, ...["", "/payments", "/totals"].map((part) => `/v1/ledgers/${ledger}${part}`)];
  for (const { name } of network.nodes) for (const path of routes) questions.push({ node: name, path });
  return { id, ledger };
}

/** Sends an order, checks its outcome, and notes it as a question. */
async function order(firm, key, path, body, expected) {
  const answer = expected === "held" ? (await firm.send("POST", path, body, { key })).body : await firm.settle(path, body, { key });
  assert.equal(outcome(answer), expected, `${firm.name}'s ${key}: ${JSON.stringify(answer)}`);
  questions.push({ firm: firm.name, method: "POST", path, body, key });
  return answer;
}

async function openCustomers(firm) {
  for (const id of CUSTOMERS) await firm.addCustomer(id, { name: `${id} <O'Neil> Müller`, phone: phoneOf(firm, id) });
  await firm.call("PUT", "/v1/customers/gus", { accepts_remittances: false, name: "Gus", phone: phoneOf(firm, "gus") });
  for (const [id, amount, asset] of [["ann", "400", "USD"], ["bob", "50", "USD"], ["cal", "50", "USD"], ["fay", "70", "KES"]]) {
    await firm.deposit(firm.customers.get(id), amount, asset);
    await firm.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === id);
  }
}

async function payAndBeRefused(firm, partner) {
  const pay = (key, body, expected) => order(firm, key, "/v1/payments", body, expected);
  const remit = (key, body, expected) => order(firm, key, "/v1/remittances", { firm: partner.name, ...body }, expected);
  const { address: wallet } = (await network.wallet("list")).find(({ name }) => name === "desk");
  await pay("inside", { ...usd("ann", phoneOf(firm, "bob"), "12.50"), reference: "rent" }, "confirmed");
  await pay("to-a-wallet", usd("ann", wallet, "3"), "confirmed");
  await pay("too-much", usd("bob", "ann", "99"), "insufficient_funds");
  await pay("to-nobody", usd("bob", "nobody", "1"), "unknown_customer");
  await remit("abroad", { ...usd("ann", phoneOf(partner, "bob"), "20"), details: { purpose: "school fees" }, originator: PERSON }, "confirmed");
  const { quote } = await firm.call("POST", "/v1/quotes", { amount: "10", asset: "USD", payee_asset: "KES" });
  await remit("quoted", { ...usd("ann", "dee", "10"), quote }, "confirmed");
  await remit("exchanged", { ...usd("ann", "dee", "4"), payee_asset: "KES" }, "confirmed");
  await remit("unwelcome", usd("ann", "gus", "1"), "declined");
  const sent = await remit("to-return", usd("ann", "eve", "6"), "confirmed");
  const { reference, review } = await partner.receiver.expect("remittance.received", (entry) => entry.ledger_payment === sent.ledger_payment);
  await partner.receiver.expect("review.allowed", ({ id }) => id === review);
  await order(partner, "refund", `/v1/remittances/${reference}/refund`, { reason: "wrong person" }, "confirmed");
  await order(partner, "refund-again", `/v1/remittances/${reference}/refund`, {}, "already_refunded");
}

async function sellPayOutAndOrderFunds(firm) {
  const sale = await firm.settle("/v1/payment-requests", { to: "eve", amount: "2", asset: "USD", reference: "sale" });
  await order(firm, "purchase", "/v1/payment-requests/pay", { from: "ann", qr: sale.qr, amount: "2", asset: "USD" }, "confirmed");
  const hold = await firm.settle("/v1/holds", usd("ann", "eve", "3"));
  await order(firm, "capture", `/v1/holds/${hold.id}/capture`, { amount: "1" }, "confirmed");
  const payout = await firm.settle("/v1/payouts", { from: "ann", asset: "USD", rows: [{ to: "eve", amount: "1" }, { to: "dee", amount: "2" }] });
  await firm.receiver.expect("payout.completed", ({ id }) => id === payout.id);
  const redemption = await firm.settle("/v1/treasury/orders", { kind: "redemption", issuer: "south", customer: "ann", amount: "5", asset: "USD", bank_reference: "R1" });
  await south.receiver.expect("treasury_order.awaiting_issuer", (it) => it.firm === firm.name);
  await firm.call("PUT", "/v1/treasury/thresholds/ann/USD", { below: "10" });
  const paths = [`payment-requests/${sale.id}`, `holds/${hold.id}`, `payouts/${payout.id}`, `treasury/orders/${redemption.id}`, "treasury/thresholds", "incoming", "refusals"];
  for (const path of paths) questions.push({ firm: firm.name, path: `/v1/${path}` });
}

async function reviewBlockAndFreeze(firm) {
  const pay = (key, body, expected) => order(firm, key, "/v1/payments", body, expected);
  const held = (direction, amount) => firm.receiver.expect("review.held", ({ proposal }) => proposal.direction === direction && proposal.amount === amount);
  const decide = ({ id }, allow) => firm.call("PUT", `/v1/reviews/${id}/decision`, { allow, note: "checked" }, { token: firm.tokensWithout.pay });
  for (const [key, amount, allow] of [["approved", "101.00", true], ["turned-down", "102.00", false], ["waiting", "103.00"]]) {
    await pay(key, usd("ann", "bob", amount), "held");
    if (allow === undefined) continue;
    await decide(await held("out", amount), allow);
    await firm.settle("/v1/payments", usd("ann", "bob", amount), { key });
  }
  await firm.call("PUT", "/v1/customers/bob/controls", { blocked: false, daily_limits: { USD: "5" } });
  await pay("over-the-limit", usd("bob", "ann", "6"), "over_limit");
  await firm.call("PUT", "/v1/customers/cal/controls", { blocked: true });
  await pay("while-blocked", usd("cal", "ann", "1"), "blocked");
  for (const amount of ["7", "8"]) await firm.deposit(firm.customers.get("cal"), amount, "USD");
  await decide(await held("in", "7.00"), false);
  await held("in", "8.00");
  await network.wallet("freeze", "mint", firm.customers.get("fay"), "KES");
  await firm.receiver.expect("address.frozen", ({ customer }) => customer === "fay");
  await pay("while-frozen", { from: "fay", to: "ann", amount: "1", asset: "KES" }, "frozen");
}

/** Both cases end, since an open one would expire. */
async function recallTwice(firm, partner) {
  const sent = await order(firm, "to-recall", "/v1/remittances", { ...usd("ann", "dee", "3"), firm: partner.name }, "confirmed");
  await partner.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === "dee" && proposal.amount === "3.00");
  for (const [action, body, event] of [["refuse", { code: "NOAS" }, "recall.refused"], ["return", { amount: "2" }, "recall.returned"]]) {
    const { id } = await firm.settle(`/v1/payments/${sent.id}/recalls`, { reason: "FRAD", note: "Report 4471" });
    await partner.receiver.expect("recall.opened", (it) => it.id === id);
    for (const step of ["lock", "extend"]) await partner.settle(`/v1/recalls/${id}/${step}`, {});
    await partner.settle(`/v1/recalls/${id}/${action}`, body);
    for (const { name, receiver } of [firm, partner]) {
      await receiver.expect(event, (it) => it.id === id);
      questions.push({ firm: name, path: `/v1/recalls/${id}` });
    }
  }
}

/** The account's core is never asked, since it only pays. */
async function payFromAnAccount(firm, partner) {
  await firm.addCustomer("pool", {}, { USD: "20" });
  const body = { ...usd("pool", "dee", "1.50"), from_account: "a1", firm: partner.name, originator: PERSON };
  await order(firm, "from-an-account", "/v1/remittances", { ...body, deadline_ms: Date.now() + 60_000 }, "confirmed");
  await order(firm, "too-late", "/v1/remittances", { ...body, deadline_ms: Date.now() - 60_000 }, "too_late");
  questions.push({ firm: firm.name, path: "/v1/customers/pool/history" });
}

async function writeCheckpoint(firm) {
  const file = await trellis("gateway", "checkpoint", firm.config, firm.dir);
  await rename(file.trim(), join(firm.dir, CHECKPOINT));
}

async function payAndErase(firm) {
  await firm.addCustomer("hal", { name: "Hal Erased", phone: "+15559990000" });
  await order(firm, "to-the-erased", "/v1/payments", usd("ann", "+15559990000", "1"), "confirmed");
  await firm.call("POST", "/v1/customers/hal/erasure", {});
  for (const part of ["", "/history"]) questions.push({ firm: firm.name, path: `/v1/customers/hal${part}` });
}

async function changeSeedAndLeaveWebhooks(firm) {
  const oldAddress = firm.customers.get("ann");
  await firm.changeSeed();
  await order(firm, "after-the-change", "/v1/payments", usd("ann", "eve", "2"), "confirmed");
  const refused = new Map();
  firm.receiver.answer = (event) => (refused.set(JSON.stringify(event), event), 503);
  await firm.deposit(oldAddress, "9", "USD");
  await eventually("the deposit is allowed", () => [...refused.values()].some(({ type, data }) => type === "review.allowed" && data.proposal.amount === "9.00"));
  await eventually("all is swept", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
  undelivered[firm.name] = refused;
}

function noteReads(firm, day) {
  const ids = firm === south ? ["desk"] : CUSTOMERS;
  const paths = ids.flatMap((id) => ["", "/balances", "/history", ...(firm === south ? [] : ["/controls"])].map((part) => `/v1/customers/${id}${part}`));
  paths.push("/v1/rates", `/v1/days/${day}/positions`, ...ids.map((id) => `/v1/payments?customer=${id}`), ...(firm === south ? [] : REVIEWS));
  for (const path of paths) questions.push({ firm: firm.name, path });
  for (const [view, order] of Object.entries(VIEWS)) questions.push({ firm: firm.name, sql: `SELECT * FROM ${view} ORDER BY ${order}` });
}

async function openGateways() {
  for (const firm of Object.values(firms)) {
    firm.options = { ...firm.options };
    if (firm !== south) firm.options.remittances += `
urls = ["${firm.gateways[0].partnerUrl}"]
allow_private_urls = true
terms = { USD = { per_day = "10000" }, KES = {} }

[core]
url = "${firm.gateways[0].url}/no-core"
secret = "${firm.receiver.secret}"
pool = "pool"`;
    await firm.configure(Object.values(firms));
    const [certificate, admin] = [join(firm.dir, "certificate.json"), join(network.dir, `admin/${firm.name}.key`)];
    await rm(certificate);
    await trellis("gateway", "certify", "--network", network.hash, "--firm", firm.name, "--gateway-key", firm.gatewayKey, "--key", admin, "--days", 36_500, "--out", certificate);
    firm.gateways[0].start();
    await firm.ready();
  }
  await south.addCustomer("desk", {}, { USD: "1000", KES: "1000000" });
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "129.25", fee: "0.50" });
  await south.addCustomer("reserve", { name: "South" }, { USD: "1000" });
}

await keepSnapshotsAndAnArchive();
const payment = await useWallets();
await openGateways();
for (const step of [openCustomers, payAndBeRefused, sellPayOutAndOrderFunds, reviewBlockAndFreeze, payAndErase, recallTwice, payFromAnAccount, writeCheckpoint, changeSeedAndLeaveWebhooks]) {
  for (const [firm, partner] of [[north, east], [east, north]]) await step(firm, partner);
}
const day = new Date().toISOString().slice(0, 10);
for (const firm of Object.values(firms)) {
  await eventually(`${firm.name} is at rest`, async () => (await firm.call("GET", "/v1/status")).pending_payments === 0);
  assert.equal((await firm.reconcile()).exitCode, 0);
  noteReads(firm, day);
}
await eventually("the archive has a snapshot", async () => (await readdir(join(site.folder, "archive"), { recursive: true })).some((name) => name.includes("snapshot")));

const answers = [];
for (const question of questions) answers.push({ question, answer: await ask({ network, firms }, question) });
const secrets = ({ name, token, tokensWithout, receiver }) => [name, { token, tokensWithout, secret: receiver.secret, undelivered: [...(undelivered[name]?.values() ?? [])] }];
const saved = { folder: site.folder, day, payment, firms: Object.fromEntries(Object.values(firms).map(secrets)), answers };
await writeFile(join(site.folder, "saved.json"), JSON.stringify(saved, null, 1));
for (const firm of Object.values(firms)) await firm.gateways[0].kill();
await pack(site, north, release);
process.exit();
