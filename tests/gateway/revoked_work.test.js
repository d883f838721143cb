// What a token has ordered ends with it: when it is deleted, loses the scope `pay`, or gets a new secret under its name.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { outcome } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

const NAMES = ["deleted", "narrowed", "replaced"];
const paymentTo = (to) => ({ from: "ann", to, amount: "1", asset: "USD" });
const payouts = {};
let site, firm;

async function reload(gateway) {
  await gateway.signal("SIGHUP");
  await eventually("it has reloaded", async () => (await readFile(gateway.log, "utf8")).includes("reloaded gateway.toml"));
}

before(async () => {
  site = await Site.open();
  firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"), { screens: true });
  await firm.configure([]);
  const newToken = async (name) => (await trellis("gateway", "token", firm.config, name, "pay")).trim();
  const [[gateway], tokens] = [firm.gateways, {}];
  for (const name of NAMES) tokens[name] = await newToken(name);
  gateway.start();
  await firm.ready();
  await Promise.all([firm.addCustomer("ann", {}, { USD: "100" }), ...["bob", ...NAMES].map((name) => firm.addCustomer(name))]);
  assert.equal(outcome(await firm.settle("/v1/payments", paymentTo("bob"))), "confirmed");

  firm.receiver.screen = () => 503;
  for (const [name, token] of Object.entries(tokens)) {
    const isHeld = async () => (await firm.send("POST", "/v1/payments", paymentTo(name), { key: name, token })).body.code === "held";
    await eventually("its payment waits for screening", isHeld);
    const payout = { from: "ann", asset: "USD", needs_approval: true, rows: [{ to: name, amount: "2" }] };
    payouts[name] = `/v1/payouts/${(await firm.settle("/v1/payouts", payout, { token })).id}`;
  }
  const settings = await readFile(firm.config, "utf8");
  await writeFile(firm.config, settings.replace(/\[\[token]]\nname = "(deleted|replaced)"\n.*\n.*\n/g, "").replace(/(name = "narrowed"\n.*\n).*/, '$1scopes = ["read"]'));
  await newToken("replaced");
  await reload(gateway);
  firm.receiver.screen = () => ({ verdict: "allow" });
});
after(() => site?.close());

for (const name of ["deleted", "narrowed"]) {
  test(`the waiting payment of a token that was ${name} is declined when screening allows it`, async () => {
    const isAnswered = async () => {
      const [{ refusals }, balances] = [await firm.call("GET", "/v1/refusals"), await firm.balances(name)];
      return balances.USD || refusals.some(({ idempotency_key }) => idempotency_key === name);
    };
    await eventually("the gateway has sent it again", isAnswered);
    const { code, unpaid } = await firm.settle("/v1/payments", paymentTo(name), { key: name });
    assert.deepEqual([code, unpaid, await firm.balances(name)], ["declined", true, {}]);
  });
}

test("the waiting payment of a token that was replaced is held for a person", async () => {
  const { reviews } = await firm.call("GET", "/v1/reviews?state=held");
  assert.deepEqual([reviews.map(({ idempotency_key }) => idempotency_key), await firm.balances("replaced")], [["replaced"], {}]);
});

for (const name of NAMES) {
  test(`the payout of a token that was ${name} pauses`, async () => {
    await firm.call("POST", `${payouts[name]}/approve`, {});
    const hasStopped = async () => ((it) => ["paused", "completed"].includes(it.status) && it)(await firm.call("GET", payouts[name]));
    const { status, rows } = await eventually("it has stopped", hasStopped);
    assert.deepEqual([status, rows.paid], ["paused", 0]);
  });
}

test("the payout of a token that was replaced can be resumed", async () => {
  await firm.call("POST", `${payouts.replaced}/resume`, {});
  await eventually("it is paid", async () => (await firm.balances("replaced")).USD === "2.00");
});

test("a funding that a replaced token has completed is not paid when its firm comes back", async () => {
  const create = (name, remittances) => new Firm(site, firm.network, name, sqliteFile(site, name), { remittances });
  const [south, issuer] = [create("south", 'treasury_customers = ["float"]'), create("east", 'reserve_customer = "reserve"')];
  await Promise.all([south.setUp([issuer]), issuer.setUp([south])]);
  await Promise.all([south.addCustomer("float", { name: "Float" }), issuer.addCustomer("reserve", { name: "Reserve" }, { USD: "100" })]);
  await south.settle("/v1/treasury/orders", { kind: "funding", issuer: "east", customer: "float", amount: "70", asset: "USD", bank_reference: "SOUTH-1" });
  const path = `/v1/treasury/orders/${(await issuer.receiver.expect("treasury_order.awaiting_issuer", () => true)).id}`;
  await south.gateways[0].kill();
  await issuer.send("POST", `${path}/complete`, { note: "By a thief" }, { token: issuer.tokensWithout.pay });
  assert.equal((await issuer.call("GET", path)).status, "paying");

  await writeFile(issuer.config, (await readFile(issuer.config, "utf8")).replace(/\[\[token]]\nname = "no-pay"\n.*\n.*\n/, ""));
  await trellis("gateway", "token", issuer.config, "no-pay", "treasury");
  await reload(issuer.gateways[0]);
  south.gateways[0].start();
  const { status } = await eventually("it has stopped paying", async () => ((it) => it.status !== "paying" && it)(await issuer.call("GET", path)));
  assert.deepEqual([status, await issuer.balances("reserve")], ["awaiting_issuer", { USD: "100.00" }]);
});
