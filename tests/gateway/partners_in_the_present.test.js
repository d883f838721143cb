// What a firm tells a partner, and what its desk trades at, is true at that moment, however late its gateway hears of ledgers.
// North sends. South is the desk and has the payees, and north reaches it at a copy of its gateway that has a database of its own.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { outcome, relayTo, stallScreening } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

// Needs a calm disk: a price changes while a trade waits, and its offer lasts 10 s.

let site, north, east, south, northsNode, copysNode;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  [northsNode, copysNode] = await Promise.all([0, 1].map(() => relayTo(site, network.nodes[0].api)));
  const firm = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  north = firm("north", { remittances: 'default_desk = "south"', nodes: [northsNode.url] });
  south = firm("south", { remittances: 'default_desk = "south"\ndesk_customer = "desk"', screens: true, compliance: 'approval_above = { USD = "2000" }' });
  east = firm("east");
  south.receiver.mayDiffer = () => true;
  await south.setUp([north, south]);
  await Promise.all([south.addCustomer("desk", {}, { KES: "100000" }), south.addCustomer("ann", {}, { USD: "10000" }), south.addCustomer("bea")]);
  const copy = await cloneOf(south, "copy", [copysNode.url]);
  copy.gateways[0].start();
  await Promise.all([copy.ready(), north.setUp([copy, east]), east.setUp([north])]);
  await north.addCustomer("ann", {}, { USD: "10000" });
});
after(() => site?.close());

const remit = (from, more) => from.settle("/v1/remittances", { from: "ann", firm: "south", to: "bea", amount: "1", asset: "USD", ...more });
const exchange = (from, more) => remit(from, { payee_asset: "KES", ...more });
const setRate = (rate) => south.call("PUT", "/v1/rates/USD/KES", { rate });
/** A gateway that answers without its ledgers has a second to do so. One that waits for them is right however long this takes. */
const thenRelease = (release, ...answers) => Promise.all(answers.map((it) => Promise.race([it, sleep(1_000).then(release).then(() => it)]))).finally(release);

test("a copy that lags declines no remittance to a payee who can be paid", async () => {
  await south.addCustomer("cleared");
  await south.call("PUT", "/v1/customers/cleared/controls", { blocked: true });
  assert.equal(outcome(await remit(north, { to: "cleared" })), "declined");
  const release = copysNode.hold();
  await Promise.all([south.addCustomer("new"), south.call("PUT", "/v1/customers/cleared/controls", { blocked: false })]);
  const answers = await thenRelease(release, remit(north, { to: "new" }), remit(north, { to: "cleared" }));
  assert.deepEqual(answers.map(outcome), ["confirmed", "confirmed"]);
});

test("a sender that lags declines no refund of a remittance that it has not seen paid yet", async () => {
  await east.addCustomer("bea");
  const [release, sending] = [northsNode.hold(), remit(north, { firm: "east" })];
  const { reference } = await east.receiver.expect("remittance.received", () => true);
  const refunding = east.settle(`/v1/remittances/${reference}/refund`, {});
  assert.deepEqual((await thenRelease(release, sending, refunding)).map(outcome), ["confirmed", "confirmed"]);
});

test("a copy that lags neither quotes nor trades at a price whose change has been answered", async () => {
  await setRate("200");
  assert.equal((await exchange(north)).received_amount, "200.00");
  const release = copysNode.hold();
  await setRate("100");
  const answers = await thenRelease(release, exchange(north), north.settle("/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "south" }));
  assert.deepEqual(answers.map((it) => it.received_amount), ["100.00", "100.00"]);
});

test("a trade with no quote gets the new price if that changes while it is screened", async () => {
  for (const sender of [north, south]) {
    await setRate("100");
    await eventually("north knows the price", async () => (await north.call("GET", "/v1/desks")).desks[0].rates[0].rate === "100");
    const [stalled, sending] = [stallScreening(south, "payment.proposed", "desk"), exchange(sender)];
    const allow = await stalled;
    await setRate("50");
    allow();
    assert.equal((await sending).received_amount, "50.00");
  }
});

test("a desk's bounds hold for what it takes and for its own firm's customers, and are not blamed on the payer", async () => {
  await setRate("100");
  const [most, more] = [await exchange(south, { amount: "900" }), await exchange(south, { amount: "1100" })];
  await setRate("1");
  const large = await exchange(north, { amount: "2001" });
  await south.call("PUT", "/v1/customers/desk/controls", { blocked: true });
  assert.deepEqual([most, more, large, await exchange(south)].map(outcome), Array(4).fill("no_quote"));
});
