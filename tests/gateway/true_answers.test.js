// What a back end is told of a review, an issuer and an incoming payment is true.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

let site, north, east;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { screens: true, remittances: 'treasury_customers = ["ann"]' });
  east = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { remittances: 'reserve_customer = "reserve"' });
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  for (const firm of [north, east]) await Promise.all([firm.addCustomer("ann", { name: "Ann" }, { USD: "1000" }), firm.addCustomer("shop", { name: "Shop" })]);
  await east.addCustomer("reserve", { name: "East" }, { KES: "500" });
  await north.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === "ann");
});
after(() => site?.close());

const usd = (amount, more) => ({ from: "ann", to: "shop", amount, asset: "USD", ...more });
const place = (kind, amount, asset) => north.settle("/v1/treasury/orders", { kind, issuer: "east", customer: "ann", amount, asset, bank_reference: `${kind} ${amount} ${asset}` });
const once = ({ id }, status) => north.receiver.expect(`treasury_order.${status}`, (it) => it.id === id);

for (const [verdict, state] of [["allow", "allowed"], ["refuse", "refused"]]) {
  test(`a review that screening has ${state} does not say that screening has not answered`, async (t) => {
    t.mock.method(north.receiver, "screen", ({ type }) => ({ verdict: type === "credit.proposed" ? verdict : "allow" }));
    const { ledger_payment } = await east.settle("/v1/remittances", usd("3", { firm: "north" }));
    const told = await north.receiver.expect(`review.${state}`, ({ proposal }) => proposal.subject.ledger_payment === ledger_payment);
    const shown = await north.call("GET", `/v1/reviews/${told.id}`);
    assert.deepEqual([told.reason, shown.reason], Array(2).fill("It had to be screened."));
  });
}

test("an issuer of another asset rejects a funding, and its staff never see that", async () => {
  const { issuer_note } = await once(await place("funding", "100", "USD"), "rejected");
  assert.match(issuer_note, /does not issue USD/);
  assert.deepEqual((await east.call("GET", "/v1/treasury/orders?bank_reference=funding+100+USD")).orders, []);
});

test("an issuer of another asset is paid no redemption", async () => {
  assert.equal((await once(await place("redemption", "100", "USD"), "failed")).problem, "declined");
  assert.equal((await east.balances("reserve")).USD, undefined);
});

test("an issuer whose reserve has run dry still takes a funding", async () => {
  await east.settle("/v1/payments", { from: "reserve", to: "shop", amount: "500", asset: "KES" });
  const { bank_reference } = await place("funding", "100", "KES");
  await east.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === bank_reference);
});

for (const [kind, both] of [["SQLite", () => [north, east]], ["PostgreSQL", () => [east, north]]]) {
  test(`an incoming payment is found by its id, on ${kind}`, async () => {
    const [firm, other] = both();
    await Promise.all([firm.settle("/v1/payments", usd("11", { reference: "bill" })), firm.settle("/v1/payments", usd("12")), other.settle("/v1/remittances", usd("13", { firm: firm.name }))]);
    const payments = await eventually("all can be spent", async () => {
      const found = (await firm.call("GET", "/v1/incoming?customer=shop")).payments.filter(({ entry }) => /^1[123]\.00$/.test(entry.amount));
      return found.length === 3 && found.every((it) => it.review_state !== "screening") && found;
    });
    for (const payment of payments) {
      assert.deepEqual(await firm.call("GET", `/v1/incoming/${payment.id}`), payment);
      assert.deepEqual((await firm.call("GET", `/v1/incoming?reference=${payment.id}`)).payments, [payment]);
      assert.deepEqual((await firm.call("GET", `/v1/incoming?reference=${payment.id}&customer=ann`)).payments, []);
      assert.equal((await other.send("GET", `/v1/incoming/${payment.id}`)).body.code, "not_found");
    }
  });
}

test("a statement keeps a payment's id out of the text with which importers label its line", async () => {
  const { id } = await east.settle("/v1/payments", usd("25", { reference: "INV/2027/0017" }));
  const statement = await east.call("GET", "/v1/customers/shop/statement.xml?asset=USD&first_day=2020-01-01&last_day=2999-01-01");
  assert.match(statement, new RegExp(`<TxId>${id.slice("pay_".length)}</TxId>.*<Ustrd>INV/2027/0017<`));
  assert.doesNotMatch(statement, /AddtlTxInf/);
});
