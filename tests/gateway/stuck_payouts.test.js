// Rows that cannot be paid hold up no others, and a payout that cannot go on says so.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { steer, until, untilItIs } from "./payouts.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
});
after(() => site?.close());

const firmOf = (name, folder, options) => new Firm(site, network, name, sqliteFile(site, folder), { folder, ...options });

/** Its partner south is its desk, and is never started. */
async function payer(folder, options, partners = []) {
  const firm = firmOf("north", folder, { remittances: 'default_desk = "south"', ...options });
  await firm.setUp([firmOf("south", `${folder}-south`), ...partners]);
  await Promise.all([firm.addCustomer("acme", {}, { USD: "10000" }), firm.addCustomer("ben")]);
  return firm;
}

const order = (firm, rows, more, options) => firm.settle("/v1/payouts", { from: "acme", asset: "USD", rows, ...more }, options);
const PLAIN = { to: "ben", amount: "1" };

describe("a payout", { concurrency: true }, () => {
  test("pays its plain rows while those before them wait for a desk", async () => {
    const firm = await payer("desk");
    const payout = await order(firm, [...Array(3_000).fill({ ...PLAIN, payee_asset: "KES" }), PLAIN]);
    const { rows, delays } = await until(firm, payout, ({ rows, delays }) => rows.paid === 1 && delays);
    assert.deepEqual([rows.waiting, delays.map(({ exchange }) => exchange)], [3_000, [true]]);
  });

  test("pauses, and says why, once only rows are left that their firm turns away", async () => {
    const east = firmOf("east", "unwilling");
    const [firm] = await Promise.all([payer("struck", {}, [east]), east.setUp([])]);
    const payout = await order(firm, [{ ...PLAIN, firm: "east" }, PLAIN]);
    const { rows, delays } = await untilItIs(firm, payout, "paused");
    assert.deepEqual([rows.paid, rows.waiting, delays], [1, 1, [{ firm: "east", code: "unauthorized" }]]);
  });

  test("that is cancelled leaves no review open", async () => {
    const firm = await payer("cancelled", { screens: true });
    firm.receiver.screen = ({ type }) => ({ verdict: type === "payment.proposed" ? "hold" : "allow" });
    const payout = await order(firm, [PLAIN, PLAIN]);
    await until(firm, payout, ({ rows }) => rows.held === 2);
    assert.equal((await steer(firm, payout, "cancel", { token: firm.tokensWithout.review })).rows.cancelled, 2);
    assert.deepEqual((await firm.call("GET", "/v1/reviews")).reviews, []);
  });

  test("ends if it is retried after its payer was erased", async () => {
    const firm = await payer("erased", { compliance: "# no rules" });
    await firm.call("PUT", "/v1/customers/ben/controls", { blocked: true });
    const payout = await untilItIs(firm, await order(firm, [PLAIN]), "completed");
    await firm.settle("/v1/customers/acme/erasure", {});
    await steer(firm, payout, "retry");
    await untilItIs(firm, payout, "cancelled");
  });

  test("has its rows screened once they are put back after a restore", async () => {
    const firm = await payer("restored", { screens: true });
    firm.receiver.screen = ({ type }) => (type === "payment.proposed" ? 500 : { verdict: "allow" });
    const send = () => order(firm, [PLAIN, PLAIN], {}, { key: "payroll" });
    await until(firm, await send(), ({ rows }) => rows.held === 2);
    await whileStopped(firm, async () => {
      await Promise.all([firm.database.empty(), loseSpare(firm)]);
      firm.receiver.screen = () => ({ verdict: "allow" });
    });
    await firm.ready();
    assert.equal((await untilItIs(firm, await send(), "completed")).rows.paid, 2);
  });

  knownBug(623, test)("takes its rows back after a restore, though a payee has another number by then", async () => {
    const firm = await payer("renumbered");
    const renumber = (phone) => firm.call("PUT", "/v1/customers/ben", { phone });
    await renumber("+254700000001");
    const restore = await firm.database.dump();
    const send = () => order(firm, [{ ...PLAIN, to: "+254700000001" }], { needs_approval: true }, { key: "payroll", token: firm.tokensWithout.review });
    const payout = await send();
    await renumber("+254700000002");
    await whileStopped(firm, () => Promise.all([restore(), loseSpare(firm)]));
    await firm.ready();
    await renumber("+254700000002");
    assert.deepEqual(await send(), payout);
  });
});

test("more payouts than a gateway runs at once, all waiting for a firm that is down, hold up no later one", async () => {
  const firm = await payer("many");
  for (let batch = 0; batch < 16; batch++) await Promise.all(Array.from({ length: 64 }, () => order(firm, [{ ...PLAIN, firm: "south" }])));
  await untilItIs(firm, await order(firm, [PLAIN]), "completed");
});
