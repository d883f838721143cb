// North keeps its customers in a core of its own. Its accounts share the pool's money and nothing else, and each of their orders ends.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { appendFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { listenApart } from "./listener.js";
import { outcome, person } from "./partner_firms.js";
import { rowsOf, sendCsv, steer, untilItIs } from "./payouts.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

const LONG = { timeout: 600_000 };
const inMs = (ms) => Date.now() + ms;
/** An order of an account's. */
const of = (account, to, amount, more) => ({ from: "pool", from_account: account, to, amount, asset: "USD", deadline_ms: inMs(300_000), ...more });
const abroad = (account, to, amount, more) => of(account, to, amount, { firm: "east", ...more });
const sender = (name) => ({ naturalPerson: { ...person(name).naturalPerson, customerIdentification: "7" } });
const originatorOf = ({ ivms101 }) => ivms101.originator.originatorPerson[0];

/** It has every account whose id is asked for, and one by its number. */
function answerOf({ payee }) {
  return ["+12025550177", "gone"].includes(payee) ? { account: "gone", name: "Gail Gone" } : { account: payee, name: `Holder of ${payee}` };
}

export function testAccounts(startDatabase) {
  let site, network, north, east;

  before(async () => {
    await clearOfMidnight(600_000);
    site = await Site.open();
    network = await startNetwork(site);
    const compliance = `customer_daily_limits = { USD = "100" }\napproval_above = { USD = "90" }`;
    north = new Firm(site, network, "north", await startDatabase(site), { screens: true, compliance, keepsSpare: true });
    east = new Firm(site, network, "east", sqliteFile(site, "east"));
    const port = site.ports(1);
    await listenApart(site, port, ({ body }) => ({ status: 200, body: JSON.stringify({ answers: JSON.parse(body).data.map(answerOf) }) }));
    await north.configure([east, north]);
    await appendFile(north.config, `\n[core]\nurl = "http://127.0.0.1:${port}"\nsecret = "${north.receiver.secret}"\npool = "pool"\n`);
    north.gateways[0].start();
    await Promise.all([north.ready(), east.setUp([north])]);
    await Promise.all([
      north.addCustomer("pool", { name: "North Pool", phone: "+12025550100" }, { USD: "5000" }),
      north.addCustomer("bob"),
      east.addCustomer("eve", { name: "Eve East" }, { USD: "50" }),
      east.addCustomer("fay", { name: "Fay East" }),
    ]);
    // From here on, whatever the screening service is asked about is refused.
    await eventually("the pool's money is screened", async () => (await north.call("GET", "/v1/customers/pool/balances")).balances[0].under_review === "0.00");
    north.receiver.screen = () => ({ verdict: "refuse" });
  });
  after(() => site?.close());

  const pay = (order, options) => north.settle("/v1/payments", order, options);
  const remit = (order, options) => north.settle("/v1/remittances", order, options);
  const history = async (query = "limit=1000") => (await north.call("GET", `/v1/customers/pool/history?${query}`)).entries;
  const amountsOf = async (account) => (await history()).filter((it) => it.account === account).map((it) => it.amount).toReversed();

  test("a payment between two accounts has an entry and a webhook for each, and so has its refund", async () => {
    const before = await north.balances("pool");
    const paid = await pay(of("a1", "pool", "7", { to_account: "a2" }));
    assert.deepEqual([paid.status, paid.from, paid.account, paid.to, paid.to_account], ["confirmed", "pool", "a1", "pool", "a2"]);
    assert.equal((await north.receiver.expect("payment.confirmed", ({ id }) => id === paid.id)).account, "a1");
    const credit = await north.receiver.expect("transfer.received", ({ payment }) => payment === paid.id);
    assert.deepEqual([credit.customer, credit.account, credit.review], ["pool", "a2", null]);
    const path = `/v1/incoming/${paid.id}/refund`;
    assert.match((await north.settle(path, { amount: "2" })).message, /needs deadline_ms/);
    const back = await north.settle(path, { amount: "2", deadline_ms: inMs(300_000) });
    assert.deepEqual([back.status, back.account, back.to_account], ["confirmed", "a2", "a1"]);
    assert.deepEqual([await amountsOf("a1"), await amountsOf("a2"), await north.balances("pool")], [["-7.00", "2.00"], ["7.00", "-2.00"], before]);
  });

  test("each account has a pseudonym of its own, a partner hears nothing of the pool, and a refund finds its account", async () => {
    const send = (account) => remit(abroad(account, "eve", "3", { originator: sender(`Sender ${account}`) }));
    const sent = [await send("b1"), await send("b1"), await send("b2"), await remit(abroad("b3", "eve", "3"))];
    assert.deepEqual(sent.map(outcome), Array(4).fill("confirmed"));
    const [first, again, other] = sent.slice(0, 3).map((it) => originatorOf(it).accountNumber[0]);
    assert.deepEqual([again === first, other === first], [true, false]);
    const { entries } = await east.call("GET", "/v1/customers/eve/history");
    assert.doesNotMatch(JSON.stringify(entries), /North Pool|12025550100|"b3"|pool/);
    const received = await east.receiver.expect("remittance.received", (it) => it.ledger_payment === sent[2].ledger_payment);
    assert.equal(outcome(await east.settle(`/v1/remittances/${received.reference}/refund`, {})), "confirmed");
    const refund = await north.receiver.expect("refund.received", ({ refund_of }) => refund_of === sent[2].id);
    assert.deepEqual([refund.account, refund.review, await amountsOf("b2")], ["b2", null, ["-3.00", "3.00"]]);
  });

  test("an account returns what it was sent, under the name that its core gives", async () => {
    assert.equal(outcome(await east.settle("/v1/remittances", { from: "eve", firm: "north", to: "c1", amount: "4", asset: "USD" })), "confirmed");
    const { reference } = await north.receiver.expect("remittance.received", ({ account }) => account === "c1");
    const back = await north.settle(`/v1/remittances/${reference}/refund`, { deadline_ms: inMs(300_000), originator: sender("Cy Core") });
    assert.deepEqual([back.status, back.account, await amountsOf("c1")], ["confirmed", "c1", ["4.00", "-4.00"]]);
    assert.match(JSON.stringify(await east.receiver.expect("refund.received", (it) => it.ledger_payment === back.ledger_payment)), /Cy Core/);
  });

  test("a malformed request about an account is refused, and leaves its key unused", async () => {
    const wallet = east.customers.get("fay");
    const bad = [
      ["/v1/payments", of("d1", "bob", "1", { deadline_ms: undefined }), /needs deadline_ms/],
      ["/v1/remittances", abroad("d1", "eve", "1", { deadline_ms: undefined }), /needs deadline_ms/],
      ["/v1/payments", of(undefined, "bob", "1"), /only an account's order/],
      ...[-1, 1.5, "soon"].map((deadline_ms) => ["/v1/payments", of("d1", "bob", "1", { deadline_ms }), /deadline_ms|u64/]),
      ...["", "+12025550123", "a/b", "a\u001fb", "x".repeat(65)].map((id) => ["/v1/payments", of(id, "bob", "1"), /no account's id/]),
      ["/v1/payments", of("d1", "pool", "1", { to_account: "a b" }), /no account's id/],
      ["/v1/payments", of("d1", "pool", "1", { from: "bob" }), /`pool` has accounts/],
      ["/v1/remittances", abroad("d1", "eve", "1", { from: "bob" }), /`pool` has accounts/],
      ["/v1/payments", of("d1", "bob", "1", { to_account: "d2" }), /`pool` has accounts/],
      ["/v1/payments", of("d1", wallet, "1", { to_account: "d2" }), /must be the pool/],
      ["/v1/payments", of(undefined, "bob", "1", { from: "pool/d1", deadline_ms: undefined }), /no customer's id/],
      ["/v1/holds", of("d1", "bob", "1"), /unknown field/],
      ["/v1/payment-requests", { to: "bob", to_account: "d1", amount: "1", asset: "USD" }, /`pool` has accounts/],
      ["/v1/payouts", { from: "bob", from_account: "d1", asset: "USD", rows: [{ to: "pool", amount: "1" }] }, /`pool` has accounts/],
      ["/v1/payouts", { from: "pool", from_account: "d 1", asset: "USD", rows: [{ to: "bob", amount: "1" }] }, /no account's id/],
      ["/v1/accounts/a%2Fb/erasure", {}, /no account's id/],
      ["/v1/accounts/d1/erasure", { only: "name" }, /unknown field/],
    ];
    for (const [path, body, why] of bad) {
      const { code, unpaid, message } = await north.settle(path, body, { key: "unused" });
      assert.deepEqual([code, unpaid], ["bad_request", false], JSON.stringify(body));
      assert.match(message, why);
    }
    for (const query of ["from_account=d1", "from=bob&from_account=d1", "from=pool&from_account=%2B1"]) {
      assert.equal((await north.send("GET", `/v1/firms/east/payees/eve?${query}`)).body.code, "bad_request");
    }
    assert.equal(outcome(await pay(of("d1", wallet, "1"), { key: "unused" })), "confirmed");
  });

  test("a firm without a core has no accounts", async () => {
    const order = of("d1", "fay", "1", { from: "eve" });
    assert.match((await east.settle("/v1/payments", order)).message, /`pool` has accounts/);
    assert.match((await east.settle("/v1/accounts/d1/erasure", {})).message, /no \[core\]/);
  });

  test("one account's daily limit and wrong numbers cost no other anything", LONG, async () => {
    const spend = async (account, amount) => outcome(await pay(of(account, "pool", amount, { to_account: "shop" })));
    assert.deepEqual([await spend("e1", "60"), await spend("e1", "41"), await spend("e2", "90")], ["confirmed", "over_limit", "confirmed"]);
    const { refusals } = await north.call("GET", "/v1/refusals?customer=pool&code=over_limit");
    assert.deepEqual(refusals.map(({ account }) => account), ["e1"]);

    let misses = 0;
    const miss = async () => (await north.send("GET", `/v1/firms/east/payees/${randomUUID()}?from=pool&from_account=nosy`)).body.code;
    await Promise.all(Array.from({ length: 16 }, async () => {
      for (let code; code !== "too_many_look_ups"; misses += code === "unknown_payee") code = await miss();
    }));
    // The allowance has grown by a fifth of the remittances that were paid.
    assert.ok(misses >= 500 && misses < 505, `${misses}`);
    await east.addCustomer("new", { name: "New Payee" });
    const refused = await north.send("POST", "/v1/remittances", abroad("nosy", "new", "1"), { key: "nosy" });
    assert.deepEqual([refused.body.code, outcome(await remit(abroad("honest", "new", "1")))], ["too_many_look_ups", "confirmed"]);
  });

  test("an account's payout is paid from the pool, and is not retried", async () => {
    const { body: payout } = await sendCsv(north, "from=pool&from_account=f1&asset=USD", "to,amount,firm\nbob,1,\neve,2,east\nnobody,3,east\n");
    const { account, paid_amount } = await untilItIs(north, payout, "completed");
    assert.deepEqual([account, paid_amount, (await rowsOf(north, payout)).map((it) => it.status)], ["f1", "3.00", ["paid", "paid", "failed"]]);
    assert.deepEqual((await amountsOf("f1")).sort(), ["-1.00", "-2.00"]);
    assert.match((await steer(north, payout, "retry")).message, /cannot be retried/);
  });

  test("an account's payment request is paid from either firm, and an account pays another firm's", async () => {
    const ask = (firm, to, to_account) => firm.settle("/v1/payment-requests", { to, to_account, amount: "2", asset: "USD" });
    const [first, second, theirs] = [await ask(north, "pool", "g1"), await ask(north, "pool", "g1"), await ask(east, "fay")];
    assert.deepEqual([first.to, first.account], ["pool", "g1"]);
    const byAccount = ({ qr }) => north.settle("/v1/payment-requests/pay", { ...of("g2", undefined, "2"), qr });
    const paid = [await east.settle("/v1/payment-requests/pay", { from: "eve", qr: first.qr, amount: "2", asset: "USD" }), await byAccount(second), await byAccount(theirs)];
    assert.deepEqual(paid.map(outcome), Array(3).fill("confirmed"));
    assert.deepEqual([await amountsOf("g1"), await amountsOf("g2")], [["2.00", "2.00"], ["-2.00", "-2.00"]]);
  });

  test("an order that waits for an approval ends at its deadline, and no later approval pays it", async () => {
    const order = of("h1", "bob", "95", { deadline_ms: inMs(15_000) });
    const [heard, key] = [new Set(), "held"];
    const { code, unpaid } = await pay(order, { key, heard: (it) => heard.add(it.code) });
    assert.deepEqual([heard.has("held"), code, unpaid], [true, "too_late", true]);
    const { id } = await north.receiver.expect("review.held", (it) => it.idempotency_key === key);
    await north.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: north.tokensWithout.pay });
    assert.deepEqual([outcome(await pay(order, { key })), await amountsOf("h1")], ["too_late", []]);
  });

  test("an order for a silent partner ends at its deadline, and a delayed copy pays nothing, even after a restore", LONG, async () => {
    const [restore, before, key] = [await SETBACKS["a backup"](north), await east.balances("fay"), "silent"];
    await east.gateways[0].kill();
    const order = abroad("i1", "fay", "5", { deadline_ms: inMs(8_000) });
    const ended = await remit(order, { key, heard: (it) => assert.ok(it.retry || Date.now() >= order.deadline_ms) });
    assert.ok(ended.status === "expired" || (ended.code === "too_late" && ended.unpaid), JSON.stringify(ended));
    const late = await remit(order, { key: "never sent in time" });
    assert.deepEqual([late.code, late.unpaid, late.retry], ["too_late", true, false]);
    east.gateways[0].start();
    await restore();
    await Promise.all([north.ready(), east.ready()]);
    assert.equal(outcome(await remit(order, { key })), outcome(ended));
    assert.equal(outcome(await remit({ ...order, deadline_ms: inMs(300_000) }, { key })), "key_reused");
    assert.deepEqual([await east.balances("fay"), await amountsOf("i1")], [before, []]);
  });

  test("while the network stalls, no clock ends an order, and afterward none is paid", LONG, async () => {
    const stopped = network.nodes.filter(({ firm }) => ["south", "west"].includes(firm));
    await Promise.all(stopped.map((node) => node.signal("SIGSTOP")));
    // A ledger that was all but closed has closed by then.
    await sleep(2_000);
    const deadline_ms = inMs(2_000);
    const orders = { "/v1/payments": of("j1", "bob", "5", { deadline_ms }), "/v1/remittances": abroad("j1", "fay", "5", { deadline_ms }) };
    const sendAll = () => Promise.all(Object.entries(orders).map(([path, order]) => north.send("POST", path, order, { key: `stalled ${path}` })));
    try {
      const during = [await sendAll(), await sleep(deadline_ms + 1_000 - Date.now()).then(sendAll)];
      assert.deepEqual(during.flat().map(({ body }) => [body.retry, body.unpaid]), Array(4).fill([true, false]));
    } finally {
      await Promise.all(stopped.map((node) => node.signal("SIGCONT")));
    }
    const ended = await Promise.all(Object.entries(orders).map(([path, order]) => north.settle(path, order, { key: `stalled ${path}` })));
    // A ledger that the stall held up has an earlier time, but none of these orders.
    for (const it of ended) assert.match(outcome(it), /^(expired|too_late)$/);
    assert.deepEqual(await amountsOf("j1"), []);
  });

  test("an erasure takes one account's details, also after a restore, and leaves the pool's and the other accounts'", LONG, async () => {
    const tablesWith = async (pattern) => {
      const tables = ["audit", "erased_details", "inquiries", "personal_details"];
      const rows = await Promise.all(tables.map((name) => north.database.query(`SELECT * FROM ${name}`)));
      return tables.filter((_, place) => pattern.test(JSON.stringify(rows[place])));
    };
    const [GONE, STAYS] = [/Gail Gone|12025550177|her rent/, /Stan Stays/];
    const orders = [
      abroad("gone", "eve", "1", { originator: sender("Gail Gone"), details: { purpose: "her rent" } }),
      abroad("stays", "eve", "1", { originator: sender("Stan Stays") }),
      of("gone", "kim", "1", { firm: "north", originator: sender("Gail Gone") }),
      of("lee", "+12025550177", "1", { firm: "north", beneficiary: person("Gail Gone") }),
      of("lee", "gone", "1", { firm: "north", beneficiary: person("Gail Gone") }),
    ];
    const sent = await Promise.all(orders.map((order, place) => remit(order, { key: `erased ${place}` })));
    sent.push(await east.settle("/v1/remittances", { from: "eve", firm: "north", to: "+12025550177", amount: "1", asset: "USD" }));
    const { reference } = await north.receiver.expect("remittance.received", ({ account, firm }) => account === "gone" && firm === "east");
    sent.push(await north.settle(`/v1/remittances/${reference}/refund`, { deadline_ms: inMs(300_000), originator: sender("Gail Gone") }));
    assert.deepEqual(sent.map(outcome), Array(7).fill("confirmed"));
    const order = (from_account) => north.settle("/v1/payouts", { from: "pool", from_account, asset: "USD", needs_approval: true, rows: [{ to: "bob", amount: "1" }] });
    const payouts = [await order("gone"), await order("stays")];
    const restore = await SETBACKS["a backup"](north);
    assert.deepEqual(await tablesWith(GONE), ["audit", "inquiries", "personal_details"]);

    assert.deepEqual(await north.settle("/v1/accounts/gone/erasure", {}), { account: "gone" });
    const check = async () => {
      assert.deepEqual([await tablesWith(GONE), await tablesWith(STAYS)], [[], ["audit", "personal_details"]]);
      assert.equal((await north.call("GET", "/v1/customers/pool")).name, "North Pool");
      assert.match(JSON.stringify((await history()).find(({ account }) => account === "kim").ivms101), /Holder of kim/);
    };
    await check();
    assert.deepEqual(await Promise.all(payouts.map(async ({ id }) => (await north.call("GET", `/v1/payouts/${id}`)).status)), ["cancelled", "awaiting_approval"]);
    assert.equal(outcome(await remit(orders[0], { key: "erased 0" })), "confirmed");
    await check();
    await restore();
    await north.ready();
    await eventually("the restored books have erased it again", () => check().then(() => true));
    assert.deepEqual([(await amountsOf("gone")).length, (await north.call("GET", "/v1/audit/check")).problems], [6, []]);
  });

  test("the books reconcile, and every webhook was the same each time", async () => {
    const { differences, exitCode } = await north.reconcile();
    assert.deepEqual([differences, exitCode, north.receiver.faults], [[], 0, []]);
  });
}
