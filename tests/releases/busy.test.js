// Gateways that were killed under load lose nothing in their upgrade. make_busy.js saved them.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { eventually } from "../gateway/processes.js";
import { moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { openNetwork, openSite } from "./world.js";

let site, saved, firms;
const cents = (amount = "0") => Math.round(amount * 100);
const paid = () => saved.orders.filter(({ final }) => final.status === "confirmed");

before(async () => {
  site = await openSite("5c0b2fb9-busy");
  saved = await unpack("5c0b2fb9-busy", site.folder);
  const network = await openNetwork(site, saved.charter);
  firms = await openSavedFirms(site, network, saved);
  await moveToAccounts(network);
  for (const firm of Object.values(firms)) {
    firm.receiver.events = new Map(saved.firms[firm.name].taken);
    await prepareUpgrade(firm);
  }
});
after(() => site?.close());

test("books that lack a payment which the ledger has are refused, and sweep nothing", async () => {
  const { north } = firms;
  await north.database.execute("CREATE TABLE kept AS SELECT * FROM outbox; DELETE FROM outbox");
  await assert.rejects(upgrade(north), /which a customer's key signed and these books did not make/);
  assert.deepEqual((await north.account()).balances, []);
  await north.database.execute("INSERT INTO outbox SELECT * FROM kept");
});

test("every key gets a final answer, which is the one that it had, or is for the payment that was pending", async (t) => {
  await Promise.all(Object.values(firms).map((firm) => upgrade(firm, "--newest-books").then(() => start(firm))));
  await Promise.all(saved.orders.map(async (order) => (order.final = await firms[order.firm].settle(order.path, order.body, { key: order.key }))));
  const wasPending = saved.orders.filter(({ answer }) => answer?.status === "pending");
  t.diagnostic(`of ${wasPending.length} that were pending, ${wasPending.filter(({ final }) => final.ledger).length} have paid`);
  assert.ok(wasPending.length > 0);
  for (const { answer, final } of wasPending) assert.deepEqual({ ...final, status: "pending", ledger: null }, { ...answer, ledger: null });
  for (const { answer, final } of saved.orders.filter(({ answer }) => answer?.unpaid || answer?.ledger)) assert.deepEqual(final, answer);
});

test("each balance is what those answers say", async () => {
  const expected = { "south desk KES": 100_000_000 };
  const add = (name, amount) => (expected[name] = (expected[name] ?? 0) + amount);
  for (const firm of ["north", "east"]) for (const id of saved.customers) add(`${firm} ${id} USD`, 10_000);
  for (const { firm, body, final } of paid()) {
    add(`${firm} ${body.from} USD`, -cents(final.amount));
    add(`${body.firm ?? firm} ${body.to} ${final.received_asset}`, cents(final.received_amount));
    if (!body.payee_asset) continue;
    add("south desk USD", cents(final.amount));
    add("south desk KES", -cents(final.received_amount));
  }
  const last = Math.max(...paid().map(({ final }) => final.ledger));
  for (const firm of Object.values(firms)) await eventually("it has the last ledger", async () => (await firm.call("GET", "/v1/status")).ledger >= last);
  for (const [name, amount] of Object.entries(expected)) {
    const [firm, id, asset] = name.split(" ");
    assert.equal(cents((await firms[firm].balances(id))[asset]), amount, name);
  }
  for (const firm of Object.values(firms)) assert.equal((await firm.reconcile()).exitCode, 0);
});

test("both back ends hear of each payment under one id, and a remittance has its details and is screened", async () => {
  for (const { firm, body, final } of paid()) {
    const payee = firms[body.firm ?? firm].receiver;
    const isOfIt = ({ ledger_payment, customer, id }) => ledger_payment === final.ledger_payment && (customer === body.to || id === final.id);
    await firms[firm].receiver.expect("payment.confirmed", isOfIt);
    const entry = await payee.expect(body.firm ? "remittance.received" : "transfer.received", isOfIt);
    assert.equal(entry.details.purpose, body.details?.purpose);
    await payee.expect("review.allowed", ({ id }) => id === entry.review);
  }
  const events = () => [firms.north, firms.east].flatMap(({ receiver }) => [...receiver.events.values()]);
  const count = (pattern) => events().filter(({ type }) => pattern.test(type)).length;
  await eventually("every credit is told", () => count(/(remittance|transfer).received/) >= paid().length);
  assert.deepEqual([count(/payment.confirmed/), count(/(remittance|transfer).received/)], [paid().length, paid().length]);
  assert.deepEqual(Object.values(firms).flatMap(({ receiver }) => receiver.faults), []);
});
