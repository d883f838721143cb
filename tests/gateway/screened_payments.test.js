// What a payment's verdict, receipt and reply may hold, and when the reply comes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { outcome, stallScreening } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const TO_BOB = { from: "ann", to: "bob", amount: "1", asset: "USD" };
let site, network, firm;
const send = async (key) => (await firm.send("POST", "/v1/payments", TO_BOB, { key })).body;

async function firmWithAnnAndBob(name, options) {
  const made = new Firm(site, network, name, sqliteFile(site, name), options);
  await made.setUp([]);
  await Promise.all([made.addCustomer("ann", {}, { USD: "500" }), made.addCustomer("bob")]);
  assert.equal(outcome(await made.settle("/v1/payments", TO_BOB)), "confirmed");
  return made;
}

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  firm = await firmWithAnnAndBob("north", { screens: true });
});
after(() => site?.close());

test("the receipt of a payment within the firm holds nothing of a payment to a wallet that was sent with it", async () => {
  const [east, [{ address }]] = [await firmWithAnnAndBob("east"), await network.wallet("list")];
  const kinds = [TO_BOB, { ...TO_BOB, to: address, reference: "clinic bill" }];
  const answers = [];
  async function rush(client) {
    for (let turn = 0; turn < 8; turn++) {
      const orders = [...kinds, ...kinds].map((payment, place) => ({ key: `${client}-${turn}-${place}`, payment }));
      answers.push(...(await east.call("POST", "/v1/orders?wait_ms=60000", { orders })).answers);
    }
  }
  await Promise.all([..."abcdefgh"].map(rush));
  for (const { payment } of answers.filter((_, place) => place % 2 === 0)) {
    const receipt = await eventually("it has a receipt", () => east.call("GET", `/v1/payments/${payment.id}/receipt`));
    assert.doesNotMatch(atob(receipt.payment), /clinic bill/, "it shows the other's reference");
  }
});

// Each reply waits 10 s for a ledger. The first request's wait must count from when it came, and not from its verdict.
test("in a stall, a payment that was slow to screen is answered before one that came later, and is made afterwards", async () => {
  await Promise.all(network.nodes.map((node) => node.signal("SIGSTOP")));
  const asked = stallScreening(firm, "payment.proposed");
  const slow = send("slow").then((reply) => ["slow", reply.code]);
  const [allow] = await Promise.all([asked, sleep(5_000)]);
  const later = firm.send("PUT", "/v1/customers/cy", {}).then(({ body }) => ["later", body.code]);
  await sleep(1_000).then(allow);
  const first = await Promise.race([slow, later]);
  await Promise.all([later, ...network.nodes.map((node) => node.signal("SIGCONT"))]);
  assert.deepEqual(first, ["slow", "try_later"]);
  await firm.receiver.expect("payment.confirmed", ({ idempotency_key }) => idempotency_key === "slow");
});

test("a reply of the screening service that is not of the documented form allows nothing", async () => {
  for (const reply of [{ verdict: { allow: null } }, ["allow", null]]) {
    firm.receiver.screen = () => reply;
    assert.equal(outcome(await send(JSON.stringify(reply))), "held");
  }
});

knownBug(704, test)("in a stall, a payment is answered after 10 s, even if screening takes all of those", async () => {
  await Promise.all(network.nodes.map((node) => node.signal("SIGSTOP")));
  firm.receiver.screen = () => new Promise(() => {});
  const began = performance.now();
  await send("unscreened");
  assert.ok(performance.now() - began < 12_000);
});
