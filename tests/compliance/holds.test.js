// Screening, blocks, limits, approvals, refunds and the audit log, as docs/compliance.md describes them, on both kinds of database.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "../gateway/firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "../gateway/processes.js";
import { loseSpare } from "../gateway/setbacks.js";

const RULES = `
approval_above = { USD = "100" }
customer_daily_limits = { USD = "500" }
token_daily_limits = { no-desk = { USD = "30" } }`;

let site, network, plain, desk;
const firms = {};

/** North and east have all the rules, the desk's firm only screens, and west has no [compliance] section. */
before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 12_000 } });
  const options = { gateways: 2, screens: true, compliance: RULES, remittances: 'default_desk = "south"' };
  firms.PostgreSQL = new Firm(site, network, "north", await startPostgres(site, "north-postgres"), options);
  firms.SQLite = new Firm(site, network, "east", sqliteFile(site, "east"), options);
  desk = new Firm(site, network, "south", sqliteFile(site, "south"), { screens: true, remittances: 'desk_customer = "desk"' });
  plain = new Firm(site, network, "west", sqliteFile(site, "west"), { gateways: 2, remittances: 'default_desk = "south"' });
  const all = [...Object.values(firms), desk, plain];
  await Promise.all(all.map((firm) => firm.setUp(all)));
  await plain.gateways[1].kill();
  await Promise.all([plain.addCustomer("bank", {}, { USD: "100000" }), desk.addCustomer("desk", {}, { USD: "100000", KES: "1000000" })]);
  await Promise.all([desk.call("PUT", "/v1/rates/USD/KES", { rate: "100" }), desk.call("PUT", "/v1/rates/KES/USD", { rate: "0.009" })]);
});
after(() => site?.close());

const outcome = (body) => body.status ?? body.code;
const payment = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const balance = async (firm, id, asset = "USD") => (await firm.call("GET", `/v1/customers/${id}/balances`)).balances.find((line) => line.asset === asset);
const control = (firm, id, controls) => firm.call("PUT", `/v1/customers/${id}/controls`, controls);

/** Has the firm without rules lie, by changing bytes in its row for the remittance with that reference. */
async function tamper(reference, from, to) {
  const [{ body }] = await plain.database.query(`SELECT body FROM posted_received WHERE id = '${reference}'`);
  const row = Buffer.from(body, "base64");
  row.set(to, row.indexOf(from));
  await plain.database.execute(`UPDATE posted_received SET body = '${row.toString("base64")}' WHERE id = '${reference}'`);
}

/** A running gateway keeps rows in memory. So that firm's second one is started for each lie, and reads the rows as they have been changed.
 * Change only what posting does not go by, or the two would post one ledger in two ways, and each save a part of the other's books. */
let lastLie = Promise.resolve();
function refundFalsely(reference, request = {}) {
  const [twin, key] = [plain.gateways[1], crypto.randomUUID()];
  const ask = () => plain.send("POST", `/v1/remittances/${reference}/refund`, request, { key, gateway: 1 }).then(({ body }) => !body.retry && outcome(body));
  return (lastLie = lastLie.then(() => void twin.start()).then(() => eventually("the lie is answered", ask)).finally(() => twin.kill()));
}

/** The firm's helpers. Each test has customers of its own, and says in `verdicts` what the screening service answers about them. */
function using(firm) {
  const verdicts = {};
  firm.receiver.screen = ({ type, data }) => verdicts[`${type} ${data.customer}`]?.(data) ?? { verdict: "allow" };
  const deposit = async (id, amount) => assert.equal(outcome(await plain.settle("/v1/payments", payment("bank", firm.customers.get(id), amount))), "confirmed");
  return {
    verdicts,
    deposit,
    async open(id, amount, details) {
      await firm.addCustomer(id, details);
      await deposit(id, amount);
      await firm.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === id);
    },
    pay: async (request, options) => outcome(await firm.settle(request.firm ? "/v1/remittances" : "/v1/payments", request, options)),
    once: async (request, key, options) => outcome((await firm.send("POST", request.firm ? "/v1/remittances" : "/v1/payments", request, { key, ...options })).body),
    held: (id, direction = "out") => firm.receiver.expect("review.held", ({ proposal }) => proposal.customer === id && proposal.direction === direction),
    decide: async ({ id }, allow, token = firm.tokensWithout.pay) => (await firm.send("PUT", `/v1/reviews/${id}/decision`, { allow, note: "checked" }, { token, gateway: 1 })).body,
    /** A remittance from a new customer of the firm without rules. */
    async receive(id, request) {
      await Promise.all([firm.addCustomer(id), plain.addCustomer(`${firm.name}-${id}`)]);
      await plain.settle("/v1/payments", payment("bank", `${firm.name}-${id}`, "50"));
      const sent = await plain.settle("/v1/remittances", { ...payment(`${firm.name}-${id}`, id, "20"), firm: firm.name, ...request });
      return { sent, entry: await firm.receiver.expect("remittance.received", ({ customer }) => customer === id) };
    },
    refund: ({ reference }, request = {}, options = {}) => firm.settle(`/v1/remittances/${reference}/refund`, request, options),
  };
}

describe("each kind of database", { concurrency: true }, () => {
  for (const kind of ["PostgreSQL", "SQLite"]) {
    describe(`on ${kind}`, { concurrency: false }, () => {
      let firm, verdicts, deposit, open, pay, once, held, decide, receive, refund;
      before(() => void ({ verdicts, deposit, open, pay, once, held, decide, receive, refund } = using((firm = firms[kind]))));

      describe("customers that go their own ways", { concurrency: true }, () => {
        test("a blocked customer's money stays put, and what it is paid meanwhile stays held after the block", async () => {
          await Promise.all([open("ann", "10"), open("abe", "10")]);
          await control(firm, "ann", { blocked: true });
          await deposit("ann", "500");
          const review = await held("ann", "in");
          const away = [payment("ann", "abe", "1"), payment("ann", "ann", "1"), payment("ann", plain.customers.get("bank"), "1"), { ...payment("ann", "bank", "1"), firm: "west" }];
          for (const request of [...away, payment("abe", "ann", "1")]) assert.equal(await pay(request, { gateway: 1 }), "blocked");
          assert.equal(outcome(await plain.settle("/v1/remittances", { ...payment("bank", "ann", "1"), firm: firm.name })), "declined");
          await control(firm, "ann", { blocked: false });
          assert.deepEqual(await balance(firm, "ann"), { asset: "USD", amount: "510.00", held: "0.00", under_review: "500.00" });
          assert.equal(await pay(payment("ann", "ann", "11")), "insufficient_funds");
          assert.equal((await decide(review, true)).state, "allowed");
          assert.equal(await pay(payment("ann", "abe", "11")), "confirmed");
        });

        test("a payment that is held is made by the gateway once it is allowed, and never if it is refused", async () => {
          await Promise.all([open("bea", "50"), open("bob", "50")]);
          for (const id of ["bea", "bob"]) verdicts[`payment.proposed ${id}`] = () => ({ verdict: "hold", reason: "a name on a list" });
          const [first, second] = [{ ...payment("bea", "bank", "5"), firm: "west" }, payment("bob", "bea", "7")];
          assert.deepEqual([await once(first, "bea"), await once(second, "bob")], ["held", "held"]);
          const [toAllow, toRefuse] = [await held("bea"), await held("bob")];
          assert.match(toAllow.reason, /a name on a list/);
          // From here on only a person decides.
          for (const id of ["bea", "bob"]) delete verdicts[`payment.proposed ${id}`];
          assert.deepEqual([await once(first, "bea", { gateway: 1 }), await once(payment("nobody", "bob", "1"), "bea")], ["held", "key_reused"]);
          await Promise.all([decide(toAllow, true), decide(toRefuse, false)]);
          assert.equal((await firm.receiver.expect("payment.confirmed", ({ from }) => from === "bea")).id, toAllow.id);
          assert.equal((await decide(toRefuse, true)).code, "already_decided");
          const refused = await firm.settle("/v1/payments", second, { key: "bob" });
          assert.deepEqual([await once(first, "bea"), refused.code, refused.unpaid], ["confirmed", "declined", true]);
          assert.deepEqual([await firm.balances("bea"), await firm.balances("bob")], [{ USD: "45.00" }, { USD: "50.00" }]);
        });

        test("anything but a verdict holds a payment, until the screening service is back", async () => {
          await open("cal", "50");
          const nonAnswers = [500, 204, 403, {}, { verdict: "yes" }];
          for (const [place, answer] of nonAnswers.entries()) {
            verdicts["payment.proposed cal"] = () => answer;
            assert.equal(await once(payment("cal", plain.customers.get("bank"), "1"), `cal-${place}`), "held");
          }
          assert.deepEqual(await firm.balances("cal"), { USD: "50.00" });
          delete verdicts["payment.proposed cal"];
          await eventually("all are paid unasked", async () => (await firm.balances("cal")).USD === "45.00");
          verdicts["payment.proposed cal"] = () => ({ verdict: "refuse" });
          assert.equal(await pay(payment("cal", plain.customers.get("bank"), "1")), "declined");
        });

        test("a credit cannot be spent while the screening service says nothing, even if it came from another customer", async () => {
          await Promise.all([open("dee", "50"), firm.addCustomer("dan")]);
          let answer;
          const asked = new Promise((isAsked) => (verdicts["credit.proposed dan"] = () => new Promise((resolve) => isAsked((answer = resolve)))));
          await pay(payment("dee", "dan", "9"));
          await asked;
          assert.equal((await balance(firm, "dan")).under_review, "9.00");
          const spending = pay(payment("dan", "dee", "9"));
          answer({ verdict: "hold" });
          assert.equal(await spending, "insufficient_funds");
          const [entry] = (await firm.call("GET", "/v1/customers/dan/history")).entries;
          assert.equal(entry.review, (await held("dan", "in")).id);
        });

        test("what a customer buys from a desk for itself is a credit like any other", async () => {
          await open("don", "5");
          verdicts["credit.proposed don"] = () => ({ verdict: "hold" });
          assert.equal(await pay({ ...payment("don", "don", "2"), firm: firm.name, payee_asset: "KES" }), "confirmed");
          assert.equal((await balance(firm, "don", "KES")).under_review, "200.00");
        });

        test("a large payment needs another token's approval, and goes only to the payee that was approved", async () => {
          await Promise.all([open("eve", "400"), open("eli", "400"), firm.addCustomer("ed", { phone: "+15550001" }), firm.addCustomer("emma")]);
          assert.equal(await pay(payment("eve", "ed", "100")), "confirmed");
          assert.deepEqual([await once(payment("eve", "ed", "100.01"), "eve"), await once(payment("eli", "+15550001", "200"), "eli")], ["held", "held"]);
          assert.equal((await decide(await held("eve"), true, firm.token)).code, "forbidden");
          assert.equal((await decide(await held("eve"), true, firm.tokensWithout.review)).code, "forbidden");
          assert.equal((await decide(await held("eve"), true)).decided_by, "no-pay");
          assert.equal(await pay(payment("eve", "ed", "100.01"), { key: "eve" }), "confirmed");
          await firm.call("PUT", "/v1/customers/ed", { phone: null });
          await firm.call("PUT", "/v1/customers/emma", { phone: "+15550001" });
          await decide(await held("eli"), true);
          assert.equal(await pay(payment("eli", "+15550001", "200"), { key: "eli" }), "declined");
        });

        test("daily limits of a customer and of a token hold against many requests at once, at both gateways", async () => {
          await clearOfMidnight();
          await Promise.all([open("fay", "2000"), open("flo", "100")]);
          const burst = async (from, amount, token) => {
            const request = payment(from, plain.customers.get("bank"), amount);
            const copy = (_, place) => eventually("it is final", async () => (await once(request, `${from}-${place}`, { token, gateway: place % 2 })).match(/confirmed|over_limit/)?.[0]);
            return (await Promise.all(Array.from({ length: 8 }, copy))).filter((end) => end === "confirmed").length;
          };
          assert.deepEqual(await Promise.all([burst("fay", "100"), burst("flo", "10", firm.tokensWithout.desk)]), [5, 3]);
          assert.equal(await pay({ ...payment("fay", "bank", "1"), firm: "west" }), "over_limit");
          await control(firm, "fay", { blocked: false, daily_limits: { USD: "501" } });
          assert.deepEqual([await pay(payment("fay", "flo", "1")), await pay(payment("fay", "flo", "0.01"))], ["confirmed", "over_limit"]);
        });

        test("a remittance is refunded once, whatever the keys, and both firms are told which it was", async () => {
          const { sent, entry } = await receive("gus");
          await deposit("gus", "90");
          const all = await Promise.all([0, 1, 0, 1].map((gateway) => refund(entry, { reason: "wrong person" }, { gateway })));
          assert.deepEqual(all.map(outcome).sort(), ["already_refunded", "already_refunded", "already_refunded", "confirmed"]);
          const paid = all.find(({ status }) => status);
          assert.deepEqual([paid.kind, paid.refund_of], ["refund", entry.reference]);
          const back = await plain.receiver.expect("refund.received", ({ refund_of }) => refund_of === sent.id);
          assert.deepEqual([back.kind, back.customer, back.amount, back.details.reason], ["refund_received", sent.from, "20.00", "wrong person"]);
          assert.equal((await firm.call("GET", "/v1/customers/gus/history")).entries[0].kind, "refund_sent");
          assert.equal(outcome(await plain.settle(`/v1/remittances/${back.reference}/refund`, {})), "not_found");
        });

        test("a partner's announcement of a refund is logged even if it is declined", async () => {
          await Promise.all([open("guy", "5"), plain.addCustomer(`${firm.name}-gil`)]);
          const sent = await firm.settle("/v1/remittances", { ...payment("guy", `${firm.name}-gil`, "5"), firm: "west" });
          const { reference } = await plain.receiver.expect("remittance.received", ({ ledger_payment }) => ledger_payment === sent.ledger_payment);
          const guessed = "ab".repeat(16);
          await tamper(reference, Buffer.from(sent.id.replace("pay_", ""), "hex"), Buffer.from(guessed, "hex"));
          assert.equal(await refundFalsely(reference), "declined");
          assert.deepEqual(await firm.database.query(`SELECT actor FROM audit WHERE detail LIKE '%${guessed}%'`), [{ actor: "partner west" }]);
        });

        test("a remittance that is refused in review can only go back, and a desk can change it back", async () => {
          verdicts["credit.proposed hal"] = () => ({ verdict: "hold" });
          const { sent, entry } = await receive("hal", { payee_asset: "KES" });
          const review = await held("hal", "in");
          assert.equal(outcome((await firm.send("POST", `/v1/remittances/${entry.reference}/refund`, {}, { key: "hal" })).body), "held");
          await decide(review, false);
          assert.equal(await pay({ ...payment("hal", "hal", "1"), asset: "KES" }), "insufficient_funds");
          assert.equal(outcome(await refund(entry, { payee_asset: "USD" })), "confirmed");
          const back = await plain.receiver.expect("refund.received", ({ refund_of }) => refund_of === sent.id);
          assert.deepEqual([back.amount, back.asset], ["18.00", "USD"]);
          await eventually("it has left", async () => (await balance(firm, "hal", "KES")) === undefined);
          assert.equal((await decide(review, true)).code, "already_refunded");
        });

        test("a customer cannot free what it bought from a desk by refunding it to itself", async () => {
          await open("hux", "5");
          verdicts["credit.proposed hux"] = () => ({ verdict: "refuse" });
          await pay({ ...payment("hux", "hux", "2"), firm: firm.name, payee_asset: "KES" });
          const { proposal } = await firm.receiver.expect("review.refused", ({ proposal }) => proposal.customer === "hux");
          assert.deepEqual([outcome(await refund(proposal.subject)), (await balance(firm, "hux", "KES")).under_review], ["declined", "200.00"]);
        });

        test("a partner cannot pass off a cent as the refund of twice as much", async () => {
          await Promise.all([open("ian", "20"), plain.addCustomer(`${firm.name}-ida`)]);
          const sent = await firm.settle("/v1/remittances", { ...payment("ian", `${firm.name}-ida`, "20"), firm: "west", payee_asset: "KES" });
          const { reference } = await plain.receiver.expect("remittance.received", ({ ledger_payment }) => ledger_payment === sent.ledger_payment);
          const giveBack = async (amount) => outcome(await plain.settle(`/v1/remittances/${reference}/refund`, { amount, payee_asset: "USD" }));
          assert.deepEqual([await giveBack("2"), await giveBack("2000")], ["declined", "confirmed"]);
        });
      });

      test("the audit log has each change and look-up, and shows any that is altered or removed", async () => {
        const all = (await firm.call("GET", "/v1/audit?limit=1000")).entries;
        const lines = all.map(({ actor, action, detail }) => `${actor} | ${action} | ${detail}`).join("\n");
        for (const line of [/gateway \| started .*approval_above/, /token all \| PUT .*ann\/controls .*blocked/, /token no-pay \| PUT .*decision/, /partner west \| looked up a payee .*"gus"/, /token all \| POST \/v1\/payments .*"failed":"blocked"/]) {
          assert.match(lines, line);
        }
        const problems = async () => (await firm.call("GET", "/v1/audit/check")).problems.join();
        assert.match(await trellis("gateway", "audit", firm.config), /is intact/);
        assert.match((await firm.call("GET", "/v1/audit?limit=1")).entries[0].detail, /gateway audit/);
        await firm.database.execute("UPDATE audit SET time_ms = time_ms + 1 WHERE sequence = 5");
        assert.equal(await problems(), "Entry 5 has been altered.");
        await assert.rejects(trellis("gateway", "audit", firm.config), { code: 1 });
        await firm.database.execute("UPDATE audit SET time_ms = time_ms - 1 WHERE sequence = 5");
        await firm.database.execute("DELETE FROM audit WHERE sequence > (SELECT MAX(sequence) - 3 FROM audit)");
        assert.match(await problems(), /is gone/);
        await firm.addCustomer("ivy");
        await firm.database.execute("DELETE FROM audit WHERE sequence = 7");
        assert.match(await problems(), /^Entries 7 to 7 are missing.,The log was cut short/);
      });

      test("restored books neither refund a second time, nor make a held payment again, nor free what a lost block had held", async () => {
        const [{ entry }] = await Promise.all([receive("joe"), open("jan", "400"), firm.addCustomer("jay")]);
        await deposit("joe", "90");
        assert.equal(await once(payment("jan", "joe", "150"), "jan"), "held");
        const review = await held("jan");
        const putBack = await firm.database.dump();
        await control(firm, "jay", { blocked: true });
        await deposit("jay", "70");
        await held("jay", "in");
        await decide(review, true);
        assert.deepEqual(await Promise.all([refund(entry).then(outcome), pay(payment("jan", "joe", "150"), { key: "jan" })]), ["confirmed", "confirmed"]);
        const { ledger } = await firm.call("GET", "/v1/status");
        await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
        firm.receiver.mayDiffer = () => true;
        await Promise.all([putBack(), loseSpare(firm)]);
        for (const gateway of firm.gateways) gateway.start();
        await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
        await firm.ready();
        assert.deepEqual([(await firm.call("GET", "/v1/customers/jay/controls")).blocked, (await balance(firm, "jay")).under_review], [true, "70.00"]);
        await control(firm, "jay", { blocked: false });
        assert.equal(await pay(payment("jay", "joe", "1")), "insufficient_funds");
        // The sender's firm would say `declined`, so this answer is the books' own.
        assert.equal(outcome(await refund(entry)), "already_refunded");
        assert.deepEqual([(await decide(review, true)).state, (await decide(review, false)).code], ["allowed", "already_decided"]);
        assert.equal(await pay(payment("jan", "joe", "150"), { key: "jan" }), "confirmed");
        await eventually("the reviewer has nothing to do", async () => (await firm.database.query("SELECT id FROM review_work")).length === 0);
        assert.deepEqual([await firm.balances("jan"), (await firm.reconcile()).exitCode], [{ USD: "250.00" }, 0]);
      });

      test("restored books neither allow a credit that has gone back since, nor take a second refund", async () => {
        verdicts["credit.proposed kay"] = () => ({ verdict: "hold" });
        const payee = `${firm.name}-kip`;
        const [{ entry }] = await Promise.all([receive("kay"), open("kit", "10"), plain.addCustomer(payee, {}, { USD: "5" })]);
        const review = await held("kay", "in");
        const remit = async () => {
          const sent = await firm.settle("/v1/remittances", { ...payment("kit", payee, "5"), firm: "west" });
          const { reference } = await plain.receiver.expect("remittance.received", ({ ledger_payment }) => ledger_payment === sent.ledger_payment);
          return { id: Buffer.from(sent.id.replace("pay_", ""), "hex"), reference };
        };
        const [{ id, reference }, other] = [await remit(), await remit()];
        const giveBack = async () => outcome(await plain.settle(`/v1/remittances/${reference}/refund`, {}));
        const putBack = await firm.database.dump();
        await decide(review, false);
        assert.deepEqual([await giveBack(), outcome(await refund(entry))], ["confirmed", "confirmed"]);
        const { ledger } = await firm.call("GET", "/v1/status");
        await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
        await Promise.all([putBack(), loseSpare(firm)]);
        for (const gateway of firm.gateways) gateway.start();
        await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
        const allow = async () => (await decide(review, true)).code;
        await firm.ready();
        // The partner's books take another remittance for that one, and so it announces a second refund of it.
        await tamper(other.reference, other.id, id);
        assert.equal(await refundFalsely(other.reference), "declined");
        await eventually("it is ready", () => firm.call("GET", "/ready", undefined, { gateway: 1 }));
        assert.equal(await allow(), "already_refunded");
      });
    });
  }
});

describe("what has to wait", { concurrency: true }, () => {
  test("a desk makes no trade while it is blocked, over its limit, or refused by screening", async () => {
    const remit = async () => outcome(await plain.settle("/v1/remittances", { ...payment("bank", "gus", "1"), firm: "north", payee_asset: "KES" }));
    for (const controls of [{ blocked: true }, { blocked: false, daily_limits: { KES: "0" } }]) {
      await control(desk, "desk", controls);
      assert.equal(await remit(), "no_quote");
    }
    await control(desk, "desk", { blocked: false, daily_limits: {} });
    desk.receiver.screen = () => ({ verdict: "refuse" });
    assert.equal(await remit(), "no_quote");
  });

  test("a screening service that is too slow allows nothing, whatever it says in the end", async () => {
    const { verdicts, open, once } = using(firms.PostgreSQL);
    await open("kim", "5");
    verdicts["payment.proposed kim"] = () => sleep(10_500, { verdict: "allow" }, { ref: false });
    assert.equal(await once(payment("kim", plain.customers.get("bank"), "1"), "kim"), "held");
    assert.deepEqual(await firms.PostgreSQL.balances("kim"), { USD: "5.00" });
  });
});

test("books that have had the rules do not open without them, and a firm without them has no log and takes no block", async () => {
  await desk.gateways[0].kill();
  await writeFile(`${desk.config}.bare`, (await readFile(desk.config, "utf8")).replace(/\[compliance\][^]*/, ""));
  await assert.rejects(trellis("gateway", `${desk.config}.bare`), ({ stderr }) => /must keep its \[compliance\]/.test(stderr));
  assert.equal((await plain.send("PUT", "/v1/customers/bank/controls", { blocked: true })).status, 404);
  assert.deepEqual(await plain.database.query("SELECT 1 FROM audit UNION SELECT 1 FROM posted_reviews"), []);
});

test("blocks, held credits, refunds and the audit log move from SQLite to PostgreSQL with the books", async () => {
  const [firm, target] = [firms.SQLite, await startPostgres(site, "east-postgres")];
  await control(firm, "abe", { blocked: true });
  const { entries } = await firm.call("GET", "/v1/customers/gus/history");
  const { problems } = await firm.call("GET", "/v1/audit/check");
  await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
  await trellis("gateway", "move", firm.config, target.location);
  for (const gateway of firm.gateways) {
    await writeFile(gateway.config, (await readFile(gateway.config, "utf8")).replace(/^database = .*/m, `database = "${target.location}"`));
    gateway.start();
  }
  const { pay, refund } = using(firm);
  // A gateway pays once it has seen a ledger close, and an idle network closes few.
  await eventually("it is ready", async () => (await plain.settle("/v1/payments", payment("bank", "bank", "1")), firm.call("GET", "/ready")));
  assert.deepEqual([await pay(payment("abe", "ann", "1")), await pay(payment("dan", "dee", "9")), outcome(await refund(entries.at(-1)))], ["blocked", "insufficient_funds", "already_refunded"]);
  assert.deepEqual((await firm.call("GET", "/v1/audit/check")).problems, problems);
});
