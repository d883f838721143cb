// A gateway whose books lag gives no final answer by them.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { outcome, relayTo } from "./partner_firms.js";
import { untilItIs } from "./payouts.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

let site, network, link, firm, east, south;
const pay = (asset) => firm.settle("/v1/payments", { from: "ann", to: "bob", amount: "1", asset });

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  link = await relayTo(site, network.nodes[0].api);
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [link.url], remittances: 'desk_customer = "desk"' });
  east = new Firm(site, network, "east", sqliteFile(site, "east"));
  south = new Firm(site, network, "south", sqliteFile(site, "south"), { ...firm.options, recordsVersion: 1 });
  await Promise.all([firm.setUp([east]), south.setUp([east]), east.setUp([firm, south])]);
  await Promise.all([firm.addCustomer("ann", {}, { KES: "10" }), firm.addCustomer("bob")]);
  assert.equal(outcome(await pay("KES")), "confirmed");
});
after(() => site?.close());

/** Resolves once the ledger has accepted another append, to the `reply` that is still to come. */
async function untilAppended(send) {
  const appends = async () => (await firm.account()).basis.count;
  const [before, reply] = [await appends(), send()];
  await eventually("the gateway has acted on it", async () => (await appends()) > before);
  return { reply };
}

/** Ann's payment is sent once `happen` is confirmed. The gateway hears of that only after an append of its own has been accepted. */
async function payJustAfter(happen, asset) {
  const release = link.hold();
  await happen(firm.customers.get("ann"));
  const { reply } = await untilAppended(() => pay(asset)).finally(release);
  return outcome(await reply);
}

test("a payment that is sent after a confirmed freeze is refused, and one after a confirmed thaw is made", async () => {
  assert.equal(await payJustAfter((ann) => network.wallet("freeze", "mint", ann, "KES"), "KES"), "frozen");
  assert.equal(await payJustAfter((ann) => network.wallet("thaw", "mint", ann, "KES"), "KES"), "confirmed");
});

test("a payment that is sent after a confirmed deposit can spend it", async () => {
  assert.equal(await payJustAfter((ann) => firm.deposit(ann, "1", "USD"), "USD"), "confirmed");
});

test("the reply to a threshold has a payment that was posted while it was being set", async () => {
  await firm.addCustomer("cy", {}, { USD: "10" });
  const paying = (amount) => firm.settle("/v1/payments", { from: "cy", to: "bob", amount, asset: "USD" });
  await paying("1");
  const release = link.hold();
  const { reply: payment } = await untilAppended(() => paying("8"));
  const { reply: threshold } = await untilAppended(() => firm.call("PUT", "/v1/treasury/thresholds/cy/USD", { below: "5" })).finally(release);
  assert.equal(outcome(await payment), "confirmed");
  if (!(await threshold).low) await firm.receiver.expect("balance.low", ({ customer }) => customer === "cy");
});

test("a hold and the payment of a request keep their answers when the payer's number goes to the payee", async () => {
  const phone = "+15550001";
  await firm.addCustomer("dee", { phone }, { USD: "10" });
  const { qr } = await firm.settle("/v1/payment-requests", { to: "bob", amount: "1", asset: "USD" });
  const sendBoth = async () => [
    outcome(await firm.settle("/v1/holds", { from: phone, to: "bob", amount: "1", asset: "USD" }, { key: "hold" })),
    outcome(await firm.settle("/v1/payment-requests/pay", { from: phone, qr, amount: "1", asset: "USD" }, { key: "request" })),
  ];
  assert.deepEqual(await sendBoth(), ["open", "confirmed"]);
  await firm.addCustomer("dee", { phone: null });
  await firm.addCustomer("bob", { phone });
  assert.deepEqual(await sendBoth(), ["open", "confirmed"]);
});

test("a small payout is placed without waiting for a ledger, and still pays the holder that a number has just got", async (t) => {
  const phone = "+15550002";
  await Promise.all([firm.addCustomer("acme", {}, { USD: "10" }), firm.addCustomer("old", { phone }), firm.addCustomer("new")]);
  const copy = await cloneOf(firm, "copy", [network.nodes[0].api]);
  t.after(() => copy.gateways[0].kill());
  copy.gateways[0].start();
  await copy.ready();
  const release = link.hold();
  t.after(release);
  await copy.addCustomer("old", { phone: null });
  await copy.addCustomer("new", { phone });
  // Otherwise the number would be in doubt, since no ledger has the new holder's details.
  const [details] = await copy.database.query(`SELECT * FROM personal_details WHERE customer = 'new' AND phone = '${phone}'`);
  await copy.gateways[0].kill();
  const values = Object.values(details).map((it) => (it === null ? "NULL" : `'${it}'`));
  await firm.database.execute(`INSERT INTO personal_details (${Object.keys(details)}) VALUES (${values})`);
  const ordered = firm.settle("/v1/payouts", { from: "acme", asset: "USD", rows: [{ to: phone, amount: "1" }] });
  const tiedToOld = `SELECT 1 FROM personal_details WHERE customer = 'acme' AND details LIKE '%"to":"old"%'`;
  await eventually("its rows are kept", async () => (await firm.database.query(tiedToOld)).length > 0).finally(release);
  await untilItIs(firm, await ordered, "completed");
  assert.deepEqual([(await firm.balances("old")).USD, (await firm.balances("new")).USD], [undefined, "1.00"]);
});

/** Opens a desk, and returns the function that sends one remittance through it while its firm hears of no ledger. */
async function laggingDesk(at) {
  await Promise.all([at.addCustomer("desk", {}, { KES: "100" }), at.addCustomer("bob"), east.addCustomer("eve", { name: "Eve" }, { USD: "10" })]);
  await at.call("PUT", "/v1/rates/USD/KES", { rate: "2" });
  const remittance = { from: "eve", firm: at.name, desk: at.name, to: "bob", amount: "1", asset: "USD", payee_asset: "KES" };
  assert.equal(outcome(await east.settle("/v1/remittances", remittance)), "confirmed");
  return async (key, meanwhile) => {
    const release = link.hold();
    await meanwhile?.();
    const { body } = await east.send("POST", "/v1/remittances", remittance, { key }).finally(release);
    const { ledger } = await east.call("GET", "/v1/status");
    await eventually("the desk has caught up", async () => (await at.call("GET", "/v1/status")).ledger >= ledger);
    return outcome(body);
  };
}

test("without guards, a desk that lags by more than an offer lasts gives a freezable asset at a later offer", async () => {
  const sendWhileDeaf = await laggingDesk(south);
  assert.notEqual(await sendWhileDeaf("late"), "confirmed");
  await eventually("it is paid", async () => (await sendWhileDeaf("late")) === "confirmed");
});

test("under a guard it gives that asset at once, but not after a freeze that it has yet to hear of", async () => {
  const sendWhileDeaf = await laggingDesk(firm);
  assert.equal(await sendWhileDeaf("guarded"), "confirmed");
  assert.notEqual(await sendWhileDeaf("frozen", () => network.wallet("freeze", "mint", firm.customers.get("desk"), "KES")), "confirmed");
});
