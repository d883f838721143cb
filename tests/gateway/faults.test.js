// A small campaign of random kills, lies, holds, refunds, freezes and changes of seed, and proof that its check can fail.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { runCampaign, setUp } from "./campaign.js";
import { SALE_DOCTORS } from "./campaign_merchants.js";
import { check, summarize } from "./check.js";
import { gatherEvidence, readBooks } from "./evidence.js";
import { Site } from "./processes.js";

const SIZES = { remittances: 1_200, perSecond: 40, customers: 100, seed: 1, sqlite: true, holds: true, freezes: true };

let site, world, record, evidence;

before(async () => {
  site = await Site.open();
  world = await setUp(site, SIZES);
  record = await runCampaign(world, SIZES);
  evidence = await gatherEvidence(world, record);
});
after(() => site?.close());

const rulesBroken = (evidence) => new Set(check(evidence).map((line) => line.split(":")[0]));

test("under random kills and lies each remittance is paid once or not at all, each webhook arrives, and the books match", (t) => {
  t.diagnostic(JSON.stringify(summarize(record)));
  assert.equal(Object.keys(record.faults).length, 5, "each kind of fault happened");
  assert.equal(Object.keys(record.lies).length, 9, "each kind of lie was told");
  assert.ok(Object.values(summarize(record).holds).every((count) => count > 0), "each kind of hold and refund happened");
  assert.ok(record.tries.some(({ isFrozen }) => isFrozen) && Object.values(evidence.firms).every(({ account }) => account.serial === 1), "freezes and changes of seed happened");
  assert.deepEqual(check(evidence).slice(0, 20), []);
});

test("the check fails on a doctored record", () => {
  const confirmed = ({ remittances }) => remittances.find(({ request, heard }) => request.asset === "USD" && heard.at(-1).status === "confirmed");
  const paymentOf = (copy) => copy.ledger.find(({ id }) => id === confirmed(copy).heard.at(-1).ledger_payment);
  const holdOf = ({ remittances }, direction, allow) => remittances.find(({ holds, heard }) => holds?.[direction]?.allow === allow && heard.at(-1).status === "confirmed");
  const refunded = ({ remittances }) => remittances.find(({ refunds }) => refunds?.some(({ status }) => status === "confirmed"));
  const refundOf = (copy) => copy.ledger.find(({ id }) => refunded(copy).refunds.some(({ ledger_payment }) => ledger_payment === id));
  const drop = (items, test) => items.splice(items.findIndex(test), 1);
  const doctors = {
    ...SALE_DOCTORS,
    "paid more than once": (copy) => copy.ledger.push({ ...paymentOf(copy), id: "another" }),
    "confirmed but not paid": (copy) => copy.ledger.splice(copy.ledger.indexOf(paymentOf(copy)), 1),
    "paid but not confirmed": (copy) => confirmed(copy).heard.forEach((body) => (body.status = "expired")),
    "paid but never asked for": (copy) => copy.remittances.splice(copy.remittances.indexOf(confirmed(copy)), 1),
    "final answers differ": (copy) => confirmed(copy).heard.push({ code: "insufficient_funds", retry: false }),
    "decided twice": (copy) => confirmed(copy).heard.push({ status: "pending", ledger_payment: "another" }),
    "moved other amounts than agreed": (copy) => (paymentOf(copy).effect += ",thief USD 1"),
    robbed: (copy) => copy.ledger.push({ ...paymentOf(copy), id: copy.liar.thefts[0].id }),
    "the account differs": (copy) => (copy.firms.north.account.balances[0].amount += "0"),
    "history differs": (copy) => drop(copy.payments, ({ heard }) => heard.at(-1).status === "confirmed"),
    overdrawn: (copy) => (copy.firms.north.books.balances[0].amount = -1),
    "details on the ledger": (copy) => copy.leaks.push(1),
    "webhook missing, wrong or under two ids": (copy) => drop(copy.firms.north.events, ({ type }) => type === "remittance.received"),
    "refused as frozen wrongly, or not refused": (copy) => (copy.tries.find(({ isFrozen }) => isFrozen).answer = { status: "expired" }),
    "not swept": (copy) => copy.unspent.push({ owner: copy.firms.north.customers.get("c1"), asset: 0, amount: "0" }),
    "paid while held": (copy) => (holdOf(copy, "out", true).holds.out.after = Infinity),
    "refused wrongly, or not refused": (copy) => (copy.payments.find(({ mustFail }) => mustFail).heard = [{ status: "expired" }]),
    "refunded more than once": (copy) => refunded(copy).refunds.forEach((answer) => (answer.status = "confirmed")),
    "refunded another amount": (copy) => (refundOf(copy).effect += "0"),
    "refund not linked at both firms": (copy) => (copy.firms.north.events.find(({ type }) => type === "refund.received").data.refund_of = null),
    "left open": (copy) => copy.firms.north.open.push("a payout"),
    "never refused": (copy) => Object.assign(copy.remittances.find(({ mustFail }) => mustFail === "unknown_payee"), { heard: [{ status: "expired" }], inCalm: "expired" }),
    "payout paid while stopped": (copy) => copy.payouts[0].later.rows.paid++,
    "payout approved wrongly": (copy) => (copy.payouts[2].end.approved_by = "all"),
    "payout miscounted": (copy) => copy.payouts[0].rows.pop(),
    "false credit": (copy) => (copy.firms.north.events.find(({ type }) => type === "deposit.received").data.amount = "0.01"),
    "false webhook": (copy) => (copy.firms.east.events.find(({ type }) => type === "payment.confirmed").type = "payment.expired"),
  };
  for (const [rule, doctor] of Object.entries(doctors)) {
    const copy = structuredClone(evidence);
    doctor(copy);
    assert.ok(rulesBroken(copy).has(rule), rule);
  }
});

for (const name of ["north", "east"]) {
  test(`the check and the gateway's own reconciliation fail on ${name}'s doctored books`, async () => {
    const firm = world.firms.find((firm) => firm.name === name);
    const change = (table, which) => (customer, units) => `UPDATE ${table} SET amount = amount + (${units}) WHERE customer = '${customer}' AND asset = 0 ${which};`;
    const [balance, entry] = [change("posted_balances", ""), change("posted_entries", "AND kind = 'transfer_received' AND counterparty = 'treasury'")];
    // Each is done with a sign, and undone with the other. The last keeps all totals, and the two tables, in agreement.
    const doctors = [
      [["balance differs"], "c1", (sign) => balance("c1", sign)],
      [["history differs"], "c1", (sign) => entry("c1", sign)],
      [["balance differs", "history differs"], "c1", (sign) => [balance, entry].map((row) => row("c1", sign) + row("c2", -sign)).join("")],
    ];
    for (const [rules, named, doctor] of doctors) {
      await firm.database.execute(doctor(1));
      const books = await readBooks(firm);
      await firm.database.execute(doctor(-1));
      const doctored = { ...evidence, firms: { ...evidence.firms, [name]: { ...evidence.firms[name], books } } };
      assert.deepEqual(rulesBroken(doctored), new Set([...rules, "reconciliation fails"]));
      assert.equal(books.reconciliation.exitCode, 1);
      assert.ok(books.reconciliation.differences.some(({ customer }) => customer === named), JSON.stringify(books.reconciliation.differences));
    }
    assert.equal((await firm.reconcile()).exitCode, 0);
  });
}
