// North recalls remittances from east, which has twins. South is the desk.

import assert from "node:assert/strict";
import { appendFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "./browser.js";
import { Firm } from "./firms.js";
import { listenApart } from "./listener.js";
import { frontOf, outcome, signerFor } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { bytes, hex, randomHex, u32 } from "./rival.js";
import { SETBACKS, differsOnlyInDetails } from "./setbacks.js";

const DAY_MS = 86_400_000;
const QUOTA = 1_000;

const act = (firm, { id }, action, body = {}, options = {}) => firm.settle(`/v1/recalls/${id}/${action}`, body, options);
const told = (firm, type, { id }) => firm.receiver.expect(`recall.${type}`, (it) => it.id === id);
const read = (firm, { id }) => eventually("the books have the case", () => firm.call("GET", `/v1/recalls/${id}`));
const block = (firm, id, daily_limits) => firm.call("PUT", `/v1/customers/${id}/controls`, { blocked: true, daily_limits });

async function balance(firm, id, asset = "USD") {
  const { balances } = await eventually("the books answer", () => firm.call("GET", `/v1/customers/${id}/balances`));
  const { amount = "0", on_hold = "0", under_review = "0" } = balances.find((it) => it.asset === asset) ?? {};
  return { amount: Number(amount), locked: Number(on_hold), reviewed: Number(under_review) };
}

/** `openDatabase` gives those of north and east. */
export function testRecalls(openDatabase) {
  let site, network, north, east, south;

  before(async () => {
    site = await Site.open();
    network = await startNetwork(site);
    const remittances = 'default_desk = "south"';
    north = new Firm(site, network, "north", await openDatabase(site, "north"), { remittances, compliance: " " });
    east = new Firm(site, network, "east", await openDatabase(site, "east"), { remittances, gateways: 2, compliance: 'approval_above = { USD = "500" }' });
    south = new Firm(site, network, "south", sqliteFile(site, "south"), { remittances: 'desk_customer = "float"' });
    await Promise.all([north, east, south].map((it) => it.setUp([north, east, south])));
    for (const it of [north, east]) it.receiver.mayDiffer = differsOnlyInDetails;
    await Promise.all([north.addCustomer("bank", {}, { USD: "100000" }), east.addCustomer("shop"), south.addCustomer("float", {}, { USD: "100000", KES: "10000000" })]);
    await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
    await south.call("PUT", "/v1/rates/KES/USD", { rate: "0.01" });
  });
  after(() => site?.close());

  /** A new customer of north's pays one of east's who has the same id. */
  async function pay(amount, more) {
    const id = `c-${randomHex(4)}`;
    await Promise.all([north.addCustomer(id), east.addCustomer(id)]);
    await north.settle("/v1/payments", { from: "bank", to: id, amount, asset: "USD" });
    const payment = await north.settle("/v1/remittances", { from: id, firm: "east", to: id, amount, asset: "USD", ...more });
    assert.equal(outcome(payment), "confirmed", payment.message);
    await east.receiver.expect("remittance.received", (it) => it.customer === id);
    return payment;
  }

  const ask = ({ id }, more, options) => north.settle(`/v1/payments/${id}/recalls`, { reason: "FRAD", ...more }, options);
  const spend = (from, amount, options) => east.settle("/v1/payments", { from, to: "shop", amount, asset: "USD" }, options);

  async function recall(payment, more) {
    const it = await ask(payment, more);
    assert.ok(it.id, it.message);
    await told(east, "opened", it);
    return it;
  }

  describe("recalls", { concurrency: true }, () => {
    test("of 400, 150 is spent: 250 is locked, and returns with both customers blocked", async () => {
      const payment = await pay("400");
      const id = payment.from;
      await spend(id, "150");
      await Promise.all([block(north, id), block(east, id, { USD: "0" })]);
      const it = await recall(payment, { note: "Police report 4471" });
      const theirs = await act(east, it, "lock");
      assert.deepEqual([theirs.direction, theirs.customer, theirs.amount, theirs.locked_amount], ["received", id, "400.00", "250.00"]);
      assert.doesNotMatch(JSON.stringify(await read(east, it)), /Police/);
      assert.deepEqual(await balance(east, id), { amount: 250, locked: 250, reviewed: 0 });
      assert.equal(outcome(await east.settle(`/v1/remittances/${it.reference}/refund`, { amount: "250" })), "blocked");
      assert.equal(outcome(await act(east, it, "return", { amount: "251" })), "insufficient_funds");
      const [key, token] = [randomHex(8), east.tokensWithout.pay];
      const copies = await Promise.all([0, 1].map((gateway) => act(east, it, "return", { amount: "250" }, { key, gateway, token })));
      assert.deepEqual(copies.map(outcome), ["confirmed", "confirmed"]);
      assert.equal((await told(east, "returned", it)).return_payment, copies[0].id);
      const own = await told(north, "returned", it);
      assert.deepEqual([own.returned_amount, own.locked_amount, own.note], ["250.00", null, undefined]);
      assert.deepEqual(await balance(north, id), { amount: 250, locked: 0, reviewed: 250 });
      assert.deepEqual(await balance(east, id), { amount: 0, locked: 0, reviewed: 0 });
    });

    test("a lock that races payments never overdraws", async () => {
      await Promise.all([0, 5, 20, 100, 400].map(async (delay) => {
        const payment = await pay("100");
        const it = await recall(payment);
        const spending = [0, 1, 2, 3].map((gateway) => sleep(gateway * 15).then(() => spend(payment.from, "30", { gateway })));
        const [lock, ...spent] = await Promise.all([sleep(delay).then(() => act(east, it, "lock")), ...spending]);
        const left = 100 - 30 * spent.filter((one) => outcome(one) === "confirmed").length;
        assert.ok(Number(lock.locked_amount) <= left, JSON.stringify(lock));
        await act(east, it, "lock");
        assert.deepEqual(await balance(east, payment.from), { amount: left, locked: left, reviewed: 0 });
        assert.equal(outcome(await spend(payment.from, "0.01")), "insufficient_funds");
      }));
    });

    test("returns that race a refund, a withdrawal and the expiry pay once, and both firms agree", async () => {
      const refund = (it) => east.settle(`/v1/remittances/${it.reference}/refund`, { amount: "60" }, { gateway: 1 });
      const rivals = { refund, withdrawal: (it) => act(north, it, "withdraw"), expiry: () => ({}) };
      await Promise.all(Object.entries(rivals).flatMap(([name, rival]) => [-600, -200, 0, 200, 600].map(async (lead) => {
        const payment = await pay("100");
        const id = payment.from;
        await north.settle("/v1/remittances", { from: "bank", firm: "east", to: id, amount: "300", asset: "USD" });
        const it = await recall(payment, name === "expiry" ? { expires_in_s: 15 } : {});
        await act(east, it, "lock");
        const start = name === "expiry" ? (await read(east, it)).due_ms : Date.now() + 600;
        const returns = [0, 1].map((gateway) => sleep(Math.max(0, start + lead - Date.now())).then(() => act(east, it, "return", { amount: "60" }, { gateway })));
        const answers = await Promise.all([...returns, sleep(600).then(() => rival(it))]);
        const paid = answers.filter((one) => one.kind === "refund" && one.status === "confirmed");
        assert.ok(paid.length <= 1, JSON.stringify(answers));
        const isReturned = paid.length === 1 && paid[0] !== answers[2];
        if (name === "refund" && !isReturned) await act(east, it, "refuse", { code: "CUST" });
        const end = isReturned ? "returned" : { refund: "refused", withdrawal: "withdrawn", expiry: "expired" }[name];
        await Promise.all([told(north, end, it), told(east, end, it)]);
        assert.deepEqual(await balance(east, id), { amount: 400 - 60 * paid.length, locked: 0, reviewed: 0 });
        assert.equal((await balance(north, id)).amount, 60 * paid.length);
      })));
    });

    test("a refusal has its code and ends the lock, and a remittance has two cases in turn", async () => {
      const [payment, key] = [await pay("50"), randomHex(8)];
      const first = await ask(payment, { amount: "20", reason: "AM09" }, { key });
      assert.match((await ask(payment)).message, /has not ended/);
      assert.equal((await ask(payment, {}, { key })).code, "key_reused");
      const { due_ms, created_ms } = await told(east, "opened", first);
      assert.equal(due_ms, created_ms + 7 * DAY_MS);
      for (const gateway of [0, 1]) assert.equal((await act(east, first, "extend", {}, { gateway })).due_ms, due_ms + 23 * DAY_MS);
      await eventually("north has heard", async () => (await read(north, first)).due_ms === due_ms + 23 * DAY_MS);
      assert.equal((await act(east, first, "lock")).locked_amount, "20.00");
      assert.equal(outcome(await act(east, first, "return", { amount: "21" })), "wrong_amount");
      for (const gateway of [0, 1]) assert.equal((await act(east, first, "refuse", { code: "NOAS" }, { gateway })).status, "refused");
      assert.equal((await told(north, "refused", first)).code, "NOAS");
      assert.equal((await balance(east, payment.from)).locked, 0);
      const late = [act(east, first, "lock"), act(east, first, "refuse", { code: "LEGL" }), act(north, first, "withdraw"), act(east, first, "return", { amount: "1" })];
      assert.deepEqual((await Promise.all(late)).map(outcome), ["already_decided", "already_decided", "already_decided", "no_longer_open"]);
      assert.equal((await ask(payment, { amount: "20", reason: "AM09" }, { key })).id, first.id);
      const second = await recall(payment);
      await act(north, second, "withdraw");
      await Promise.all([told(north, "withdrawn", second), told(east, "withdrawn", second)]);
      assert.match((await ask(payment)).message, /recalled twice/);
      const { recalls } = await east.call("GET", `/v1/recalls?reference=${first.reference}`);
      assert.deepEqual(recalls.map(({ status }) => status), ["withdrawn", "refused"]);
    });

    test("a large return waits for a second approver, and then passes the block", async () => {
      const payment = await pay("600");
      const it = await recall(payment);
      await Promise.all([block(east, payment.from), act(east, it, "lock")]);
      const { body } = await east.send("POST", `/v1/recalls/${it.id}/return`, { amount: "600" }, { key: it.id, token: east.tokensWithout.pay });
      assert.equal(body.code, "held");
      const review = await east.receiver.expect("review.held", (one) => one.idempotency_key === it.id);
      await east.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: true });
      assert.equal((await told(north, "returned", it)).returned_amount, "600.00");
    });

    test("bad input opens no case, and each firm takes only its own steps", async () => {
      const payment = await pay("10");
      for (const more of [{ reason: "WHY" }, { amount: "0" }, { amount: "1.001" }, { note: "" }, { expires_in_s: 0 }, { expires_in_s: 604_801 }]) {
        assert.equal((await ask(payment, more)).code, "bad_request", JSON.stringify(more));
      }
      assert.equal((await ask(payment, { amount: "11" })).code, "wrong_amount");
      const within = await north.settle("/v1/payments", { from: "bank", to: payment.from, amount: "1", asset: "USD" });
      for (const other of [within, { id: "pay_0" }]) assert.equal((await ask(other)).code, "not_found");
      const it = await recall(payment);
      const wrong = [act(north, it, "lock"), act(north, it, "refuse", { code: "AM04" }), act(north, it, "return", { amount: "1" }), act(east, it, "withdraw"), act(east, it, "return")];
      for (const answer of await Promise.all(wrong)) assert.equal(answer.code, "bad_request");
      await east.settle(`/v1/remittances/${it.reference}/refund`, {});
      await Promise.all([told(north, "returned", it), told(east, "returned", it)]);
      assert.equal((await ask(payment)).code, "already_refunded");
    });

    test("erasing the sender deletes the note, also from the audit log, and a repeat puts none back", async () => {
      const payment = await pay("10");
      const send = () => ask(payment, { note: "Tricked by a nephew" }, { key: payment.id });
      const it = await send();
      const isLogged = async () => (await north.database.query("SELECT sequence FROM audit WHERE detail LIKE '%nephew%'")).length > 0;
      assert.deepEqual([(await read(north, it)).note, await isLogged()], ["Tricked by a nephew", true]);
      await north.settle(`/v1/customers/${payment.from}/erasure`, {});
      await eventually("the log is redacted", async () => !(await isLogged()));
      const again = await send();
      assert.deepEqual([again.id, again.note, await isLogged()], [it.id, undefined, false]);
    });

    test("a third firm's notice gets NOOR, and learns nothing of the case", async () => {
      const payment = await pay("10");
      const it = await recall(payment);
      const signer = await signerFor("south", east);
      const notice = { ...JSON.parse(JSON.parse((await read(east, it)).statements[0]).message), is_withdrawn: true };
      for (const number of [0, 1]) {
        const signed = signer.seal(bytes([2], u32(4), "east"), { ...notice, number });
        const { Ok } = await signer.linkTo("east", east.gateways[0].partnerUrl).ask({ case: signed });
        const { state, due_ms } = JSON.parse(Ok.message);
        assert.deepEqual([state, due_ms], [{ refused: "NOOR" }, 0]);
      }
      const { recalls } = await east.call("GET", `/v1/recalls?reference=${it.reference}`);
      assert.deepEqual(recalls.map(({ status }) => status), ["open"]);
    });
  });

  test("staff recall a remittance in the back office, and a double click returns it once", async (t) => {
    const [browser, payment] = [await launchBrowser(site), await pay("80")];
    const page = await openOffice(t, browser, `${north.gateways[0].url}/office/payments/${payment.id}`, north.token, SCREENS.phone);
    await page.getByRole("link", { name: "Recall it" }).click();
    await isFitForAll(page, "recalling");
    await page.getByLabel("Reason").selectOption("DUPL");
    await page.getByLabel("Note").fill("<b>twice</b>");
    await page.getByRole("button", { name: "Recall" }).click();
    await page.getByText("<b>twice</b>").waitFor();
    const it = await east.receiver.expect("recall.opened", (one) => one.payment === payment.id);
    const clerks = await openOffice(t, browser, `${east.gateways[0].url}/office/recalls?reference=${it.reference}`, east.token, SCREENS.desktop);
    await isFitForAll(clerks, "recalls");
    assert.match(String((await rows(clerks))[0]), /north.*open.*80\.00 USD/s);
    await clerks.locator("tbody th a").click();
    await clerks.getByRole("button", { name: "Lock" }).click();
    await clerks.getByText("Locked", { exact: true }).waitFor();
    await isFitForAll(clerks, "recall");
    await clerks.getByLabel("Amount").fill("30");
    await clerks.getByRole("button", { name: "Return" }).dblclick();
    assert.equal((await told(north, "returned", it)).returned_amount, "30.00");
    assert.deepEqual(await balance(east, payment.from), { amount: 50, locked: 0, reviewed: 0 });
  });

  test("when the desk fails, the lock stays, and a return without exchange works", async () => {
    const payment = await pay("10", { payee_asset: "KES" });
    const it = await recall(payment);
    assert.deepEqual([(await act(east, it, "lock")).locked_amount, it.asset], ["1000.00", "KES"]);
    await south.gateways[0].kill();
    const { body } = await east.send("POST", `/v1/recalls/${it.id}/return`, { amount: "1000", payee_asset: "USD" }, { key: randomHex(8) });
    assert.equal(body.code, "partner_unavailable");
    await eventually("the lock has it all", async () => (await balance(east, payment.from, "KES")).locked === 1000);
    assert.equal(outcome(await act(east, it, "return", { amount: "1000" })), "confirmed");
    await told(north, "returned", it);
    assert.equal((await balance(north, payment.from, "KES")).amount, 1000);
    await south.gateways[0].start();
    await south.ready();
  });

  for (const setback of ["a backup", "an empty database"]) {
    test(`the case, its lock and its signatures survive when both firms go back to ${setback}`, async () => {
      const payment = await pay("70");
      const undo = await Promise.all([north, east].map((firm) => SETBACKS[setback](firm)));
      const it = await recall(payment);
      await Promise.all([act(east, it, "lock"), told(north, "opened", it)]);
      const both = () => Promise.all([read(north, it), read(east, it)]);
      const earlier = await both();
      assert.deepEqual(earlier.map(({ statements }) => statements.map((one) => JSON.parse(one).certificate.firm)), [["east"], ["north"]]);
      await Promise.all(undo.map((goBack) => goBack()));
      assert.equal(outcome(await spend(payment.from, "1")), "insufficient_funds");
      assert.deepEqual(await both(), earlier);
      assert.equal(outcome(await act(east, it, "return", { amount: "70" })), "confirmed");
      await told(north, "returned", it);
      assert.deepEqual([north.receiver.faults, east.receiver.faults], [[], []]);
    });
  }

  test("with a partner that has no recalls, a case is unsent until that is upgraded", async () => {
    const [old, sender] = ["west", "shop.north"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
    const [front, signer] = await Promise.all([frontOf(site, old), signerFor("west", old)]);
    front.handle = async (request, passOn) => {
      const reply = await passOn();
      if (request.message !== '"hello"') return reply;
      const { has_recalls: _, ...Ok } = JSON.parse(reply.body.message).Ok;
      return { status: 200, body: signer.seal(bytes([1], hex(request.signature)), { Ok }) };
    };
    await Promise.all([old.setUp([sender]), sender.setUp([front])]);
    await Promise.all([old.addCustomer("bob"), sender.addCustomer("ann", {}, { USD: "3" })]);
    const [kept, withdrawn, lapsed] = await Promise.all([{}, {}, { expires_in_s: 1 }].map(async (more) => {
      const { id } = await sender.settle("/v1/remittances", { from: "ann", firm: "west", to: "bob", amount: "1", asset: "USD" });
      return sender.settle(`/v1/payments/${id}/recalls`, { reason: "TECH", ...more });
    }));
    await act(sender, withdrawn, "withdraw");
    await Promise.all([told(sender, "withdrawn", withdrawn), told(sender, "expired", lapsed)]);
    assert.deepEqual([(await read(sender, kept)).status, (await old.call("GET", "/v1/recalls")).recalls], ["unsent", []]);
    front.handle = (_, passOn) => passOn();
    await Promise.all([told(sender, "opened", kept), told(old, "opened", kept)]);
  });

  test("at a firm that is only a rail, the core is told the account, the pool is never locked, and the account returns the money", async () => {
    const [rail, sender] = ["rail.east", "post.north"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
    const port = site.ports(1);
    await listenApart(site, port, ({ body }) => ({ status: 200, body: JSON.stringify({ answers: JSON.parse(body).data.map(({ payee }) => ({ account: payee, name: "Al Holder" })) }) }));
    await rail.configure([sender]);
    await appendFile(rail.config, `\n[core]\nurl = "http://127.0.0.1:${port}"\nsecret = "${rail.receiver.secret}"\npool = "pool"\n`);
    rail.gateways[0].start();
    await Promise.all([rail.ready(), sender.setUp([rail])]);
    await Promise.all([rail.addCustomer("pool"), sender.addCustomer("ann", {}, { USD: "9" })]);
    const { id } = await sender.settle("/v1/remittances", { from: "ann", firm: rail.name, to: "a-7", amount: "9", asset: "USD" });
    const it = await told(rail, "opened", await sender.settle(`/v1/payments/${id}/recalls`, { reason: "AC03" }));
    assert.deepEqual([it.customer, it.account], ["pool", "a-7"]);
    assert.match((await act(rail, it, "lock")).message, /lock it there/);
    assert.match((await act(rail, it, "return", { amount: "4" })).message, /needs deadline_ms/);
    const back = await act(rail, it, "return", { amount: "4", deadline_ms: Date.now() + 300_000 });
    assert.deepEqual([back.status, back.account], ["confirmed", "a-7"]);
    assert.equal((await told(sender, "returned", it)).returned_amount, "4.00");
    assert.deepEqual(await balance(rail, "pool"), { amount: 5, locked: 0, reviewed: 0 });
  });

  test("a flood stops at the quota, holds up no other partner, and goes on as cases end", async () => {
    const left = Array.from({ length: QUOTA + 5 });
    await Promise.all(Array.from({ length: 100 }, async () => {
      while (left.length > 0) {
        left.pop();
        const { id } = await south.settle("/v1/remittances", { from: "float", firm: "east", to: "shop", amount: "1", asset: "USD" });
        assert.ok((await south.settle(`/v1/payments/${id}/recalls`, { reason: "CUST" })).id);
      }
    }));
    const count = async (firm, condition) => Number((await firm.database.query(`SELECT COUNT(*) AS n FROM posted_cases WHERE ${condition}`))[0].n);
    const unsent = (number) => eventually(`${number} are unsent`, async () => (await count(south, "status = 'unsent'")) === number, 120_000);
    await unsent(5);
    await recall(await pay("1"));
    assert.equal(await count(east, "partner = 'south'"), QUOTA);
    const { recalls: [one] } = await east.call("GET", "/v1/recalls?firm=south&limit=1");
    await act(east, one, "refuse", { code: "CUST" });
    await unsent(4);
    assert.equal(await count(east, "partner = 'south' AND status = 'open'"), QUOTA);
  });
}
