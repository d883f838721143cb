// Rows that cannot be paid hold up no others, and a payout that cannot go on says so.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { read, rowsOf, steer, until, untilItIs } from "./payouts.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

let sites = [], network, firms = 0;

before(async () => {
  // One has too few ports for all the firms.
  sites = [await Site.open(), await Site.open()];
  network = await startNetwork(sites[0], { charter: { ledger_ms: 0 } });
});
after(() => Promise.all(sites.map((site) => site.close())));

function firmOf(name, folder, options) {
  const site = sites[firms++ % sites.length];
  return new Firm(site, network, name, sqliteFile(site, folder), { folder, ...options });
}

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

  test("pauses, too, if it is the desk that turns its rows away (bug 612)", async () => {
    const east = firmOf("east", "unwilling-desk");
    const [firm] = await Promise.all([payer("struck-by-desk", {}, [east]), east.setUp([])]);
    const { delays } = await untilItIs(firm, await order(firm, [{ ...PLAIN, payee_asset: "KES" }], { desk: "east" }), "paused");
    assert.deepEqual(delays, [{ firm: "north", code: "unauthorized", exchange: true }]);
  });

  test("that needs no desk is paid before other payouts' rows give up on a desk that hangs (bug 1047)", async (t) => {
    const east = firmOf("east", "hung-desk");
    const firm = await payer("beside-hung-desk", {}, [east]);
    await east.setUp([firm]);
    east.gateways[0].signal("SIGSTOP");
    t.after(() => firm.gateways[0].kill());
    await Promise.all(Array.from({ length: 30 }, () => order(firm, Array(200).fill({ ...PLAIN, payee_asset: "KES" }), { desk: "east" })));
    await untilItIs(firm, await order(firm, Array(500).fill(PLAIN)), "completed");
  });

  test("that is cancelled leaves no review open, though its gateway dies before it has ended them (bug 1002)", async () => {
    const firm = await payer("interrupted", { screens: true });
    firm.receiver.screen = ({ type }) => ({ verdict: type === "payment.proposed" ? "hold" : "allow" });
    const payout = await order(firm, [PLAIN, PLAIN]);
    await until(firm, payout, ({ rows }) => rows.held === 2);
    await firm.database.execute("CREATE TRIGGER no_notes BEFORE INSERT ON personal_details BEGIN SELECT RAISE(ABORT, 'no note for a verdict'); END");
    assert.equal((await firm.send("POST", `/v1/payouts/${payout.id}/cancel`, {})).body.code, "try_later");
    await untilItIs(firm, payout, "cancelled");
    await whileStopped(firm, () => firm.database.execute("DROP TRIGGER no_notes"));
    await read(firm, "/v1/reviews", ({ reviews }) => reviews.length === 0);
  });

  test("is not cancelled by an erasure whose token could not cancel it", async () => {
    const firm = await payer("spared");
    const token = (await trellis("gateway", "token", firm.config, "privacy", "erase")).trim();
    await whileStopped(firm, () => {});
    const [payout, erase] = [await order(firm, [PLAIN], { needs_approval: true }), () => firm.send("POST", "/v1/customers/acme/erasure", {}, { token })];
    const { body } = await eventually("the token is in force", () => erase().then((it) => ![401, 503].includes(it.status) && it));
    assert.deepEqual([body.code, (await until(firm, payout)).status], ["forbidden", "awaiting_approval"]);
    await steer(firm, payout, "cancel");
    await eventually("it is erased", async () => (await erase()).status === 200);
  });

  test("has its rows screened unasked, if a restore has lost only their reviews' requests (bug 1001)", async () => {
    const firm = await payer("half-lost", { screens: true });
    firm.receiver.screen = ({ type }) => (type === "payment.proposed" ? 500 : { verdict: "allow" });
    const [payout, restore] = [await order(firm, [PLAIN, PLAIN], { needs_approval: true }), await firm.database.dump()];
    await steer(firm, payout, "approve", { token: firm.tokensWithout.pay });
    await until(firm, payout, ({ rows }) => rows.held === 2);
    await whileStopped(firm, () => Promise.all([restore(), loseSpare(firm)]));
    firm.receiver.screen = () => ({ verdict: "allow" });
    assert.equal((await untilItIs(firm, payout, "completed")).rows.paid, 2);
  });

  test("pays a known payee behind rows that have used up its look-ups (bug 1053)", async () => {
    await clearOfMidnight();
    const east = firmOf("east", "rationing", { remittances: "limits = { unpaid_payout_payees_per_day = 10 }" });
    const firm = await payer("rationed", {}, [east]);
    await east.setUp([firm]);
    await east.addCustomer("eve");
    const row = (to) => ({ to, firm: "east", amount: "1" });
    await untilItIs(firm, await order(firm, [row("eve")]), "completed");
    const payout = await order(firm, [...Array.from({ length: 400 }, (_, number) => row(`stale-${number}`)), row("eve")]);
    const { rows } = await until(firm, payout, ({ rows }) => rows.paid === 1);
    assert.ok(rows.waiting > 0);
  });

  test("takes its rows back though the books have lost only a part of them", async () => {
    const firm = await payer("partly-lost");
    const send = () => order(firm, [{ ...PLAIN, reference: "wages" }], { needs_approval: true }, { key: "payroll" });
    await send();
    await firm.database.execute("DELETE FROM personal_details WHERE details LIKE '%wages%'");
    const payout = await steer(firm, await send(), "approve", { token: firm.tokensWithout.pay });
    assert.equal((await untilItIs(firm, payout, "completed")).rows.paid, 1);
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

  /** Orders a payout to Ben's number, and sends it again with `to` once that number and the rows are gone. */
  async function putBackWith(name, to) {
    const firm = await payer(name);
    const renumber = (phone) => firm.call("PUT", "/v1/customers/ben", { phone });
    await renumber("+254700000001");
    const restore = await firm.database.dump();
    const send = (to = "+254700000001") => order(firm, [{ ...PLAIN, to }], { needs_approval: true }, { key: "payroll", token: firm.tokensWithout.review });
    const payout = await send();
    await renumber("+254700000002");
    await whileStopped(firm, () => Promise.all([restore(), loseSpare(firm)]));
    await firm.ready();
    await renumber("+254700000002");
    assert.deepEqual(await send(to), payout);
    assert.equal((await send("someone-else")).code, "key_reused");
    assert.equal((await rowsOf(firm, payout))[0].item.to, "ben");
  }

  knownBug(623, test)("takes its rows back after a restore, though a payee has another number by then", () => putBackWith("renumbered"));
  test("takes them back then if that payee is named by its id", () => putBackWith("by-id", "ben"));
});

test("more payouts than a gateway runs at once, all waiting for a firm that is down, hold up no later one", async () => {
  const firm = await payer("many");
  for (let batch = 0; batch < 16; batch++) await Promise.all(Array.from({ length: 64 }, () => order(firm, [{ ...PLAIN, firm: "south" }])));
  await untilItIs(firm, await order(firm, [PLAIN]), "completed");
});
