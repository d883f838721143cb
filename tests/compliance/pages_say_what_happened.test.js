// A page, a search or a report says what happened: held is not paid, and "nothing matches" is true.

import assert from "node:assert/strict";
import { connect } from "node:net";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { Firm, http } from "../gateway/firms.js";
import { steer, until, untilItIs } from "../gateway/payouts.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";

let site, network, north, east, count = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 240_000 } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { screens: true });
  east = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { screens: true });
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  // The screening service holds whatever has the amount 80.
  for (const firm of [north, east]) firm.receiver.screen = ({ data }) => ({ verdict: data.amount === "80.00" && data.customer !== "rich" ? "hold" : "allow" });
  await Promise.all([north, east].map((firm) => firm.addCustomer("rich", { name: "Rich" }, { USD: "10000" })));
});
after(() => site?.close());

const words = (html) => html.replace(/<\/?(a|b|bdi|strong)\b[^>]*>/g, "").replace(/<[^>]*>/g, " ").replace(/\s+/g, " ");
const source = (firm, path, query = {}) => firm.call("GET", `/office/${path}?${new URLSearchParams(query)}`);
const page = async (...what) => words(await source(...what));
const rows = async (...what) => (await source(...what)).split("<tr>").slice(2).map((row) => words(row.split("</tr>")[0]));
const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });
const lastEntry = async (firm, id) => `customers/${id}/entries/${(await firm.call("GET", `/v1/customers/${id}/history`)).entries[0].cursor}`;
const statement = (firm, id) => firm.call("GET", `/v1/customers/${id}/statement.xml?asset=USD&first_day=2020-01-01&last_day=2999-01-01`);
const heldFor = (firm, id) => eventually("it is held", async () => (await firm.call("GET", "/v1/reviews")).reviews.find(({ proposal }) => proposal.customer === id));

function submit(firm, path, fields) {
  const headers = { authorization: `Bearer ${firm.tokensWithout.pay}`, "content-type": "application/x-www-form-urlencoded" };
  return http(`${firm.gateways[0].url}/office/${path}`, { method: "POST", headers, body: String(new URLSearchParams(fields)) });
}

async function customer(firm, funds) {
  const [id, phone] = [`person-${String.fromCharCode(97 + count)}`, `+120255501${10 + count++}`];
  await firm.addCustomer(id, { phone });
  if (funds) await firm.settle("/v1/payments", usd("rich", id, funds));
  return { id, phone };
}

for (const [kind, both] of [["SQLite", () => [north, east]], ["PostgreSQL", () => [east, north]]]) {
  test(`the audit log finds a customer's verdicts and blocks by the words that people use, on ${kind}`, async () => {
    const [firm] = both();
    const { id, phone } = await customer(firm, "100");
    await firm.send("POST", "/v1/payments", usd(id, "rich", "80"), { key: id });
    await submit(firm, `reviews/${(await heldFor(firm, id)).id}`, { allow: false, note: "Fraud" });
    for (const blocked of [true, false]) await firm.call("PUT", `/v1/customers/${id}/controls`, { blocked });
    const found = async (search) => (await rows(firm, "audit", { search, only: "decisions" })).map((row) => row.match(/Asked to (\w+)/)[1]).join();
    const spaced = phone.replace(/(..)(...)(...)/, "$1 $2 $3 ");
    const searches = [id, phone.slice(1), `refuse ${id}`, `block ${spaced}`, `unblock ${id}`, `allowed review ${id}`];
    assert.deepEqual(await Promise.all(searches.map(found)), ["allow,block,refuse", "allow,block,refuse", "refuse", "allow,block", "allow", ""]);
  });

  test(`what came from another firm is found by its reference, and has that in a statement, on ${kind}`, async () => {
    const [firm, other] = both();
    const { id } = await customer(firm);
    const { qr } = await firm.settle("/v1/payment-requests", { to: id, amount: "5", asset: "USD", reference: "bill 7" });
    await other.settle("/v1/payment-requests/pay", { from: "rich", qr, amount: "5", asset: "USD" });
    await other.settle("/v1/remittances", usd("rich", id, "20", { firm: firm.name, details: { reference: "invoice 2052", purpose: "school fees" } }));
    await eventually("both have come", async () => (await firm.balances(id)).USD === "25.00");
    for (const reference of ["bill 7 ", "invoice 2052", " school fees"]) assert.equal((await rows(firm, "merchants", { reference, firm: `${other.name} ` })).length, 1, reference);
    assert.equal((await rows(firm, "merchants/requests", { reference: "bill 7 " })).length, 1);
    assert.deepEqual([...(await statement(firm, id)).matchAll(/<Ustrd>(.*?)</g)].map(([, it]) => it), ["bill 7", "invoice 2052", "school fees"]);
  });
}

test("a review says that the payment which it allowed was not made", async () => {
  const { id } = await customer(north, "100");
  const order = () => north.send("POST", "/v1/payments", usd(id, "rich", "80"), { key: id });
  await order();
  await north.settle("/v1/payments", usd(id, "rich", "50"));
  await submit(north, `reviews/${(await heldFor(north, id)).id}`, { allow: true, note: "Spoke to her" });
  await eventually("it is refused", async () => (await order()).body.unpaid);
  assert.match(await page(north, "reviews", { state: "allowed" }), /Spoke to her Nothing was paid: the payer has less/);
});

test("a credit that is held, and then refused, is marked wherever it is shown", async () => {
  const { id } = await customer(north);
  await east.settle("/v1/remittances", usd("rich", id, "80", { firm: "north" }));
  const review = await heldFor(north, id);
  const isMarked = async (mark) => {
    for (const place of [["customers", { customer: id }], ["merchants", { customer: id }], [await lastEntry(north, id)]]) assert.match(await page(north, ...place), mark);
  };
  await isMarked(/Held for review/);
  await submit(north, `reviews/${review.id}`, { allow: false, note: "Fraud" });
  await isMarked(/Refused in review/);
});

test("a payment is found by its payee's phone number, and its payer's pages have its reference and its refund", async () => {
  const [payer, payee] = [await customer(north, "100"), await customer(north)];
  const { id } = await north.settle("/v1/payments", usd(payer.id, payee.id, "100", { reference: "invoice 1041" }));
  const entry = await lastEntry(north, payer.id);
  await north.settle(`/v1/incoming/${id}/refund`, { amount: "37" });
  const found = await rows(north, "payments", { search: payee.phone });
  const shown = [/Refunded 37.00 USD Reference invoice 1041/.test(await page(north, `payments/${id}`)), /refunded 37.00 USD/.test(await page(north, entry))];
  assert.deepEqual([found.length, ...shown], [1, true, true]);
});

test("the list of webhooks shows what a capture has moved", async () => {
  const hold = await north.settle("/v1/holds", usd("rich", (await customer(north)).id, "200"));
  await north.settle(`/v1/holds/${hold.id}/capture`, { amount: "164.50" });
  assert.match(await eventually("it is listed", async () => (await rows(north, "webhooks")).find((it) => it.includes("hold.captured"))), /164.50 USD/);
});

test("the directory says that a blocked customer takes no remittances", async () => {
  const { id } = await customer(north);
  await north.call("PUT", `/v1/customers/${id}/controls`, { blocked: true });
  assert.match((await rows(north, "directory/customers")).find((it) => it.includes(id)), /No, blocked/);
});

test("money that no record explains has its pages and its statement", async () => {
  await north.deposit((await north.account()).address, "77", "USD");
  await eventually("it is in suspense", async () => (await north.balances("_suspense")).USD);
  for (const shown of [await page(north, "customers", { customer: "_suspense" }), await page(north, await lastEntry(north, "_suspense")), await statement(north, "_suspense")]) assert.match(shown, /77.00/);
});

test("a payout that has completed stays so after a pause or a cancellation, and can be retried", async () => {
  const payout = await north.settle("/v1/payouts", { from: "rich", asset: "USD", rows: ["rich", "late"].map((to) => ({ firm: "east", to, amount: "1" })) });
  const completed = await untilItIs(north, payout, "completed");
  for (const action of ["pause", "cancel"]) assert.deepEqual(await steer(north, payout, action), completed);
  await east.addCustomer("late");
  await steer(north, payout, "retry");
  await until(north, payout, ({ rows }) => rows.paid === 2);
});

test("over HTTP/1.0, where a stream that fails looks whole, a report states its length", async () => {
  const { id } = await north.settle("/v1/payouts", { from: "rich", asset: "USD", needs_approval: true, rows: Array(2_500).fill({ firm: "east", to: "rich", amount: "1" }) });
  const socket = connect(north.gateways[0].port, "127.0.0.1");
  socket.write(`GET /v1/payouts/${id}/report.csv HTTP/1.0\r\nAuthorization: Bearer ${north.token}\r\n\r\n`);
  const [head, body] = (await text(socket)).split("\r\n\r\n");
  assert.deepEqual([Number(head.match(/content-length: (\d+)/)?.[1]), body.split("\r\n").length], [Buffer.byteLength(body), 2_502]);
});

test("a page from before a credit was refused does not allow it, and its request is shown as locked", async () => {
  const { id } = await customer(north);
  const { qr } = await north.settle("/v1/payment-requests", { to: id, amount: "80", asset: "USD", reference: id });
  await north.settle("/v1/payment-requests/pay", { from: "rich", qr, amount: "80", asset: "USD" });
  const review = await heldFor(north, id);
  const decide = async (allow, more) => (await submit(north, `reviews/${review.id}`, { allow, note: "Seen", ...more }), (await north.call("GET", `/v1/reviews/${review.id}`)).state);
  const isLocked = async () => (await rows(north, "merchants/requests", { reference: id }))[0].includes("locked by a review");
  assert.deepEqual([await decide(false), await decide(true), await isLocked()], ["refused", "refused", true]);
  const [, onItsCard] = (await source(north, "reviews", { state: "refused" })).match(/<article.*?type="hidden" name="(.*?)"/s);
  assert.deepEqual([await decide(true, { [onItsCard]: true }), await isLocked()], ["allowed", false]);
  assert.match((await rows(north, "audit", { search: id, only: "decisions" }))[0], /Asked to allow/);
});

test("the payer's statement has the reference of another firm's request", async () => {
  const [payee, payer] = [await customer(east), await customer(north, "5")];
  const { qr } = await east.settle("/v1/payment-requests", { to: payee.id, amount: "5", asset: "USD", reference: "invoice 1041" });
  await north.settle("/v1/payment-requests/pay", { from: payer.id, qr, amount: "5", asset: "USD" });
  assert.match(await statement(north, payer.id), /<Ustrd>invoice 1041</);
});

test("a refund that was allowed while its payee's firm is down shows on its payment's page", async (t) => {
  const { id } = await customer(north);
  await east.settle("/v1/remittances", usd("rich", id, "100", { firm: "north" }));
  const { reference, review: credit } = await north.receiver.expect("remittance.received", ({ customer }) => customer === id);
  await north.receiver.expect("review.allowed", (it) => it.id === credit);
  const { body } = await north.send("POST", `/v1/remittances/${reference}/refund`, { amount: "80" }, { key: id });
  assert.equal(body.code, "held", body.message);
  const review = await heldFor(north, id);
  await east.gateways[0].kill();
  t.after(() => (east.gateways[0].start(), east.ready()));
  await north.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: true }, { token: north.tokensWithout.pay });
  const path = await lastEntry(north, id);
  await eventually("the page says so", async () => (await page(north, path)).includes("A refund of 80.00 USD has been allowed"));
});

test("a form whose block holds does not say that it failed, though a colleague's limits came first", async () => {
  const { id } = await customer(north);
  const shown = (await source(north, "customers", { customer: id })).match(/name="shown" value="(.*?)"/)[1].replaceAll("&quot;", '"');
  // As when the block of an earlier copy of the form has waited behind those limits.
  await north.call("PUT", `/v1/customers/${id}/controls`, { blocked: true, daily_limits: { USD: "50" } });
  const { body } = await submit(north, `customers/${id}/controls`, { blocked: true, daily_limits: "", shown });
  assert.match(words(body), /The block holds.*your limits were not saved/);
});

test("a block that waits for a ledger is shown", async (t) => {
  const { id } = await customer(north);
  const signal = (name) => Promise.all(network.nodes.map((node) => node.signal(name)));
  t.after(() => signal("SIGCONT"));
  await signal("SIGSTOP");
  assert.equal((await north.send("PUT", `/v1/customers/${id}/controls`, { blocked: true })).body.code, "try_later");
  assert.match(await source(north, "customers", { customer: id }), /is being blocked.*<option value="true" selected>/);
});
