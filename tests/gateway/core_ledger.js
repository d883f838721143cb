// East uses its gateway as only a rail, with the example core. North and south are ordinary firms.
// The gateway reaches the core through a front, which can delay or replace its answers, and delivers each webhook twice.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { seeded } from "./campaign.js";
import { Firm, http } from "./firms.js";
import { listenApart } from "./listener.js";
import { outcome, person } from "./partner_firms.js";
import { Process, Site, clearOfMidnight, eventually, run, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

const CORE = fileURLToPath(new URL("../../examples/core.py", import.meta.url));
const MISSES = 60;
const cents = (amount = "0") => Math.round(Number(amount) * 100);
const sum = (numbers) => numbers.reduce((total, it) => total + it, 0);

export function testCoreLedger(openDatabase) {
  let site, north, south, east, core, coreUrl, coreFile;
  let serial = 1000;
  /** Each call's questions. */
  const calls = [];
  const asUsual = (_, answers) => answers;
  /** Gets a call's questions and the core's answers, and gives the answers that the gateway hears. */
  let front = asUsual;

  async function startCore(...options) {
    await core?.kill();
    const words = [CORE, "--stop-with-stdin", "--gateway", east.gateways[0].url, "--port", new URL(coreUrl).port, "--database", coreFile, "--deadline-ms", 240_000, ...options];
    core = new Process(site, "core", "python3", words, { env: { ...process.env, CORE_SECRET: east.options.webhook.secret, GATEWAY_TOKEN: east.token } });
    core.start();
    await eventually("the core is up", books);
  }

  async function passOn({ url, headers, body }) {
    const signed = Object.fromEntries(Object.entries(headers).filter(([name]) => name.startsWith("webhook-")));
    const send = () => http(`${coreUrl}/trellis`, { method: "POST", headers: { ...signed, "content-length": Buffer.byteLength(body) }, body }).catch(() => ({ status: 502 }));
    const reply = await send();
    if (url === "/events") return { status: (await send()).status };
    if (reply.status !== 200) return { status: reply.status };
    const questions = JSON.parse(body).data;
    calls.push(questions);
    return { status: 200, body: JSON.stringify({ answers: await front(questions, reply.body.answers) }) };
  }

  before(async () => {
    await clearOfMidnight(300_000);
    site = await Site.open();
    const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
    const port = site.ports(2);
    [coreUrl, coreFile] = [`http://127.0.0.1:${port + 1}`, join(site.folder, "core.sqlite")];
    await listenApart(site, port, passOn);
    const webhook = { url: `http://127.0.0.1:${port}`, secret: `whsec_${randomBytes(24).toString("base64")}` };
    const remittances = `phone_prefixes = ["+255"]
      limits = { unpaid_payees_per_day = ${MISSES} }
      [core]
      url = "${webhook.url}/core"
      secret = "${webhook.secret}"
      pool = "pool"`;
    east = new Firm(site, network, "east", await openDatabase(site), { webhook, remittances, batchSize: 100 });
    [north, south] = ["north", "south"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
    await Promise.all([north, south, east].map((firm) => firm.setUp([north, south, east])));
    const senders = [north, south].flatMap((firm) => ["Ann", "Bob"].map((name) => firm.addCustomer(name.toLowerCase(), { name }, { USD: "10000" })));
    await Promise.all([...senders, east.addCustomer("pool", {}, { USD: "5" }), startCore()]);
  });
  afterEach(() => (front = asUsual));
  after(() => site?.close());

  const callCore = async (method, path, body) => (await http(coreUrl + path, { method, body })).body;
  const books = () => callCore("GET", "/books");
  const balanceOf = async (account) => (await books()).balances.find((it) => it.account === account) ?? { amount: "0", available: "0" };
  const holds = (account, amount) => eventually(`${account} holds ${amount}`, async () => cents((await balanceOf(account)).amount) === cents(amount));
  const ended = (key) => eventually(`${key} has ended`, async () => (await books()).orders.find((it) => it.key === key && it.state.endsWith("paid")));
  const order = (to, amount, more) => ({ from: "ann", firm: "east", to, amount, asset: "USD", ...more });
  const pay = (to, amount, more, key) => north.settle("/v1/remittances", order(to, amount, more), { key });
  const lookUp = (path) => eventually("the look-up is answered", () => north.send("GET", path).then(({ body }) => !body.retry && !body.unanswered?.length && body));
  const questionsAbout = (payee) => calls.flat().filter((it) => it.payee === payee);
  const spend = (key, account, amount, firm = "north", to = "bob") => callCore("POST", "/orders", { key, account, firm, to, amount, asset: "USD" });

  async function openAccount(funds) {
    const account = { id: `acct-${++serial}`, phone: `+25570000${serial}`, name: "Amina Juma" };
    await callCore("PUT", `/accounts/${account.id}`, account);
    if (funds) await pay(account.phone, funds).then(() => holds(account.id, funds));
    return account;
  }

  /** The account closes between the core's yes and the payment. Returns once the sender has the money back. */
  async function payWhileClosing(account, amount) {
    const put = (closed) => callCore("PUT", `/accounts/${account.id}`, { ...account, closed });
    front = async (_, answers) => (await put(true), answers);
    // On a slow disk the yes can be late, and the account is then opened for another try.
    const paid = await eventually("a yes is in time", () => put(false).then(() => pay(account.phone, amount)).then((it) => it.status === "confirmed" && it));
    front = asUsual;
    await north.receiver.expect("refund.received", (it) => it.refund_of === paid.id);
  }

  /** All its lines after the cursor `next`, with the rest of its last page. */
  async function statement({ limit = 1000, next } = {}) {
    for (const lines = []; ; ) {
      const page = await eventually("a page is given", () => east.call("GET", `/v1/statement?limit=${limit}${next ? `&after=${next}` : ""}`));
      assert.ok(page.lines.length <= limit);
      lines.push(...page.lines);
      next = page.next;
      if (!page.has_more) return { ...page, lines };
    }
  }

  /** The core has posted just the statement's lines, and has as much as the pool. */
  async function booksAgree() {
    const { lines, balances } = await statement();
    const posted = async () => JSON.parse(await run("sqlite3", ["-json", "-readonly", "-cmd", ".timeout 30000", coreFile, "SELECT line, amount FROM postings ORDER BY rowid"]));
    await eventually("the core has caught up", async () => (await posted()).length >= lines.length);
    assert.deepEqual(await posted(), lines.map(({ id, amount }) => ({ line: id, amount })));
    assert.equal(sum((await books()).balances.map((it) => cents(it.amount))), cents(balances.USD));
    assert.deepEqual(await east.balances("pool"), balances);
  }

  test("an account is found by its number, is paid, and pays, and both firms name the person", async () => {
    const { id, phone } = await openAccount();
    const { payees: [found] } = await lookUp(`/v1/payees/${phone}`);
    assert.deepEqual([found.firm, found.masked_name], ["east", "Am*** J***"]);
    const paid = await pay(phone, "10", { payee_token: found.payee_token, details: { purpose: "rent" } });
    assert.match(JSON.stringify(paid.ivms101.beneficiary), /Amina Juma/);
    const { firm, offer } = questionsAbout(phone).findLast((it) => it.kind === "offer");
    assert.deepEqual([firm, offer.amount, offer.asset, offer.details.purpose], ["north", "10.00", "USD", "rent"]);
    assert.match(JSON.stringify(offer.originator), /"Ann"/);
    await holds(id, "10");

    await spend("first", id, "4");
    assert.equal((await ended("first")).state, "paid");
    const arrived = await north.receiver.expect("remittance.received", (it) => it.customer === "bob");
    assert.match(JSON.stringify(arrived.ivms101.originator), /Amina Juma/);
    const [deposit, credit, debit] = (await statement()).lines;
    assert.deepEqual([deposit, credit, debit].map((it) => [it.account, it.firm, it.amount, it.balance]), [[null, null, "5.00", "5.00"], [id, "north", "10.00", "15.00"], [id, "north", "-4.00", "11.00"]]);
    assert.deepEqual([credit.reference, debit.reference], [offer.reference, arrived.reference]);
    assert.ok(credit.close_time_ms <= offer.settle_by_ms);
    assert.deepEqual(debit.order, { idempotency_key: "first", payout: null, received_amount: "4.00", received_asset: "USD", fee: "0.00" });

    assert.equal(outcome(await north.settle(`/v1/remittances/${arrived.reference}/refund`, {})), "confirmed");
    await holds(id, "10");
    assert.equal((await statement()).lines.at(-1).refund_of, debit.payment);
    const xml = await east.call("GET", "/v1/customers/pool/statement.xml?asset=USD&first_day=2000-01-01&last_day=2099-01-01");
    const named = [...xml.matchAll(/<EndToEndId>(\w+)<.*?<(\w+)Acct>.*?<Nm>(.*?)</g)].map((it) => it.slice(1));
    assert.deepEqual(named.slice(0, 2), [[credit.reference, "Cdtr", id], [debit.reference, "Dbtr", id]]);
  });

  test("each of many offers is credited once, in calls that they share, and the statement is the same in pages of any size", async () => {
    const accounts = await Promise.all(Array.from({ length: 10 }, () => openAccount()));
    const callsBefore = calls.length;
    const twice = (number) => [0, 1].map(() => pay(accounts[number % 10].phone, "1", {}, `many-${number}`));
    const replies = await Promise.all(Array.from({ length: 400 }, (_, number) => twice(number)).flat());
    assert.deepEqual(new Set(replies.map(outcome)), new Set(["confirmed"]));
    for (const { id } of accounts) await holds(id, "40");
    const sizes = calls.slice(callsBefore).map((it) => it.length);
    assert.ok(sum(sizes) >= 400 && sizes.length < sum(sizes) && Math.max(...sizes) <= 200, String(sizes));
    const [whole, paged] = [await statement(), await statement({ limit: 7 })];
    assert.deepEqual([paged.lines, paged.next], [whole.lines, whole.next]);
    whole.lines.reduce((before, line) => (assert.equal(cents(line.balance), before + cents(line.amount)), cents(line.balance)), 0);
    const first = await east.call("GET", "/v1/statement?limit=1");
    assert.equal(first.through_ms, whole.lines[1].close_time_ms);
    await booksAgree();
  });

  test("a yes that takes 2 s pays nothing, and leaves the key open", async () => {
    const { id, phone } = await openAccount();
    front = (_, answers) => sleep(2_000, answers);
    const send = async () => (await north.send("POST", "/v1/remittances", order(phone, "3"), { key: "late" })).body;
    const late = await eventually("the offer has reached the core", () => send().then((it) => it.reason && it));
    assert.deepEqual([late.code, late.reason, late.retry, late.unpaid], ["partner_unavailable", "AB05", true, false]);
    assert.match(await east.call("GET", "/metrics"), /core_unanswered_total [1-9]/);
    const settleByMs = Math.max(...questionsAbout(phone).map((it) => it.offer.settle_by_ms));
    const { lines } = await eventually("no offer can be paid any more", () => statement().then((it) => it.through_ms > settleByMs && it));
    assert.deepEqual(lines.filter((it) => it.account === id), []);
    front = asUsual;
    assert.equal(outcome(await pay(phone, "3", {}, "late")), "confirmed");
    await holds(id, "3");
  });

  test("the core's reason reaches the payer's firm, and stays under the key", async () => {
    const { phone } = await openAccount();
    const given = ["AC01", "AC04", "AC06", "AG01", "AM02", "AM03", "AM14", "BE01", "RR04", "MS03", "ZZ99"];
    front = (questions) => questions.map((it) => ({ reason: it.offer.details.code }));
    const refuse = () => Promise.all(given.map((code) => pay(phone, "1", { details: { code } }, `coded-${code}`)));
    const refusals = await refuse();
    const expected = given.map((it) => [it === "AC01" ? "unknown_payee" : "declined", it === "ZZ99" ? "MS03" : it, true]);
    assert.deepEqual(refusals.map((it) => [it.code, it.reason, it.unpaid]), expected);
    front = asUsual;
    assert.deepEqual(await refuse(), refusals);
  });

  test("an answer that is no verdict pays nothing, and spoils no other in its call", async () => {
    const [good, bad] = [await openAccount(), await openAccount()];
    const reasonOf = async (key) => (await north.send("POST", "/v1/remittances", order(bad.phone, "1"), { key })).body;
    for (const [place, answer] of [{}, { account: bad.id }, { account: bad.phone, name: "Amina" }, "yes"].entries()) {
      front = (questions, answers) => answers.map((it, number) => (questions[number].payee === bad.phone ? answer : it));
      const [paid, unpaid] = await Promise.all([pay(good.phone, "1"), reasonOf(`garbled-${place}`)]);
      assert.deepEqual([outcome(paid), unpaid.retry], ["confirmed", true]);
    }
    front = (_, answers) => [...answers, ...answers];
    assert.equal((await reasonOf("too-many")).retry, true);
    assert.equal((await http(`${coreUrl}/trellis`, { method: "POST", body: { type: "core.questions", data: [{ payee: good.phone }] } })).status, 401);
    assert.deepEqual((await statement()).lines.filter((it) => it.account === bad.id), []);
  });

  test("a name or a token of another holder pays nobody, and a false token does not hear the core's reason", async () => {
    const [account, other] = [await openAccount(), await openAccount()];
    const [{ payee_token }, ofOther] = await Promise.all([account, other].map(({ phone }) => lookUp(`/v1/firms/east/payees/${phone}`)));
    assert.equal(outcome(await pay(account.phone, "1", { beneficiary: person("Someone Else") })), "declined");
    front = (questions, answers) => answers.map((it, number) => (questions[number].offer ? { reason: "AM14" } : it));
    const replies = [await pay(account.phone, "1", { payee_token }), await pay(account.phone, "1", { payee_token: ofOther.payee_token })];
    assert.deepEqual(replies.map((it) => [it.code, it.reason]), [["declined", "AM14"], ["payee_changed", undefined]]);
    front = asUsual;
    await callCore("PUT", `/accounts/${account.id}`, { ...account, name: "Neema Mushi" });
    assert.equal(outcome(await pay(account.phone, "1", { payee_token })), "payee_changed");
  });

  test("a sender that has used up its wrong numbers no longer reaches the core, but for payees that its firm has named before", async () => {
    const [known, fresh] = [await openAccount(), await openAccount()];
    const send = (from, to) => eventually("it is answered", () => south.send("POST", "/v1/remittances", order(to, "1", { from }), { key: `${from}${to}` }).then(({ body }) => (!body.retry || body.code === "too_many_look_ups") && body.status !== "pending" && outcome(body)));
    assert.equal(await send("bob", known.phone), "confirmed");
    const misses = await Promise.all(Array.from({ length: MISSES }, (_, number) => send("ann", `+25579999${1000 + number}`)));
    assert.deepEqual(new Set(misses), new Set(["unknown_payee", "too_many_look_ups"]));
    assert.deepEqual([await send("ann", fresh.phone), questionsAbout(fresh.phone)], ["too_many_look_ups", []]);
    assert.deepEqual([await send("ann", known.phone), await send("bob", fresh.phone)], ["confirmed", "confirmed"]);
  });

  test("money for an account that closes after its yes goes to suspense, and then back", async () => {
    const account = await openAccount();
    const before = await north.balances("ann");
    await payWhileClosing(account, "7");
    assert.deepEqual(await north.balances("ann"), before);
    const [credit, refund] = await eventually("the refund has its line", () => statement().then(({ lines }) => lines.at(-1).kind === "refund_sent" && lines.slice(-2)));
    assert.deepEqual([credit, refund].map((it) => [it.account, it.amount]), [[account.id, "7.00"], [account.id, "-7.00"]]);
    assert.equal((await ended(`return.${credit.reference}`)).account, "_suspense");
    assert.deepEqual([await balanceOf("_suspense"), await balanceOf(account.id)].map((it) => cents(it.amount)), [0, 0]);
    assert.equal((await pay(account.phone, "1")).reason, "AC04");
  });

  test("the core names and vets the account of a payment request", async () => {
    const account = await openAccount();
    const { id, qr } = await east.settle("/v1/payment-requests", { to: "pool", to_account: account.id, amount: "2", asset: "USD" });
    assert.equal((await lookUp(`/v1/payment-requests/scan?qr=${encodeURIComponent(qr)}`)).name, account.name);
    const payIt = () => north.settle("/v1/payment-requests/pay", { from: "ann", qr, amount: "2", asset: "USD" });
    front = (questions, answers) => answers.map((it, number) => (questions[number].offer ? { reason: "AC06" } : it));
    assert.equal((await payIt()).reason, "AC06");
    front = asUsual;
    assert.equal(outcome(await payIt()), "confirmed");
    assert.equal(questionsAbout(account.id).at(-1).offer.payment_request, id);
    await holds(account.id, "2");
  });

  test("an account's payout pays other firms' customers and the core's own accounts, and its lines name it", async () => {
    const [payer, payee] = [await openAccount("9"), await openAccount()];
    await east.addCustomer("plain", { phone: "+255711111111" });
    const rows = [{ firm: "north", to: "bob", amount: "1" }, { firm: "east", to: payee.phone, amount: "2" }, { firm: "east", to: "+255711111111", amount: "3" }];
    const { id } = await east.settle("/v1/payouts", { from: "pool", from_account: payer.id, asset: "USD", rows });
    await Promise.all([holds(payer.id, "3"), holds(payee.id, "2")]);
    assert.deepEqual((await statement()).lines.filter((it) => it.order?.payout === id).map((it) => it.account), [payer.id, payer.id, payer.id]);
    const shown = await east.call("GET", `/v1/payouts/${id}/rows`);
    assert.deepEqual(shown.rows.map((it) => it.item.to), ["bob", payee.phone, "plain"], "a customer's row is tied to its id");
  });

  test("a reserve outlasts its deadline while the gateway is down, and is released once the ledger has passed that", async () => {
    const { id } = await openAccount("5");
    await startCore("--deadline-ms", 500);
    await east.gateways[0].kill();
    await spend("stranded", id, "5");
    await sleep(1_500);
    assert.equal((await balanceOf(id)).available, "0.00");
    assert.match((await spend("overdraft", id, "1")).error, /no open account has that much/);
    east.gateways[0].start();
    const { state, why } = await ended("stranded");
    assert.deepEqual([state, why, (await balanceOf(id)).available], ["unpaid", "too_late", "5.00"]);
    await startCore();
  });

  test("a cursor goes on after the gateway's books are restored or lost, and one that is cut is refused", async () => {
    const account = await openAccount();
    for (const setback of ["a backup", "an empty database"]) {
      const goBack = await SETBACKS[setback](east);
      await pay(account.phone, "1");
      const before = await eventually("it has the line", () => statement().then((it) => it.lines.at(-1).account === account.id && it));
      await goBack();
      await east.ready();
      // While a customer's number is lost, any number may be that one, and the core is not asked.
      await eventually("the customer is put again", () => east.addCustomer("plain", { phone: "+255711111111", name: null }));
      await pay(account.phone, "2");
      const { lines } = await eventually("it has the next", () => statement(before).then((it) => it.lines.at(-1)?.amount === "2.00" && it));
      assert.deepEqual((await statement()).lines, [...before.lines, ...lines]);
      for (const cursor of [before.next.slice(0, -4), "", "1-0-0"]) assert.equal((await east.send("GET", `/v1/statement?after=${cursor}`)).status, 400);
    }
    await holds(account.id, "6");
    await booksAgree();
    assert.equal((await north.send("GET", "/v1/statement")).status, 404);
    assert.equal((await east.send("GET", "/v1/statement", undefined, { token: east.tokensWithout.read })).status, 403);
  });

  test("under random kills of the core and the gateway, each account ends with just what it was paid and has not spent", async () => {
    const [random, accounts] = [seeded(1), await Promise.all([1, 2, 3, 4].map(() => openAccount("100")))];
    const expected = new Map([...accounts.map(({ id }) => [id, 10_000]), ["bob", cents((await north.balances("bob")).USD)]]);
    const add = (id, amount) => expected.set(id, expected.get(id) + cents(amount));
    async function errand(key, kind, [from, to], amount) {
      if (kind === "in") return outcome(await pay(to.phone, amount, {}, key)) === "confirmed" && add(to.id, amount);
      const payee = kind === "out" ? { firm: "north", id: "bob", to: "bob" } : { firm: "east", id: to.id, to: to.phone };
      await eventually("the core has the order", async () => (await spend(key, from.id, amount, payee.firm, payee.to)).state);
      return (await ended(key)).state === "paid" && add(from.id, `-${amount}`) && add(payee.id, amount);
    }
    const errands = [];
    for (let round = 0; round < 12; round++) {
      for (let count = 0; count < 10; count++) {
        const first = Math.floor(random() * 4);
        errands.push(errand(`killed-${errands.length}`, random.pick(["in", "out", "within"]), [accounts[first], accounts[(first + 1) % 4]], `0.${10 + Math.floor(random() * 90)}`));
        await sleep(random() * 100);
      }
      const victims = random.pick([[core], [east.gateways[0]], [core, east.gateways[0]]]);
      await Promise.all(victims.map((it) => it.kill()));
      await sleep(random() * 300);
      for (const it of victims) it.start();
      await Promise.all([east.ready(), eventually("the core is up", books)]);
    }
    const paid = (await Promise.all(errands)).filter(Boolean).length;
    assert.ok(paid > errands.length / 2, `only ${paid} were paid`);
    await eventually("the gateways are at rest", async () => (await east.call("GET", "/v1/status")).pending_payments === 0);
    await booksAgree();
    for (const { id } of accounts) {
      const { amount, available } = await balanceOf(id);
      assert.deepEqual([cents(amount), cents(available)], [expected.get(id), expected.get(id)]);
    }
    await eventually("bob has what was sent", async () => cents((await north.balances("bob")).USD) === expected.get("bob"));
  });

  test("a core that is restored spends nothing until it has posted what it has forgotten, and returns nothing twice", async () => {
    const [{ id }, closing] = [await openAccount("8"), await openAccount()];
    const sqlite = (command) => run("sqlite3", ["-cmd", ".timeout 30000", coreFile, command]);
    await sqlite(`.backup '${coreFile}.backup'`);
    const opened = await openAccount("3");
    await Promise.all([spend("forgotten", id, "6"), spend("by-a-new-account", opened.id, "3"), payWhileClosing(closing, "1")]);
    await Promise.all([holds(id, "2"), holds(opened.id, "0")]);
    await Promise.all([core.kill(), east.gateways[0].kill()]);
    await sqlite(`.restore '${coreFile}.backup'`);
    await startCore("--restored", "--deadline-ms", 500);
    assert.match((await spend("again", id, "6")).error, /catching up/);
    east.gateways[0].start();
    await eventually("it has caught up", async () => /no open account has that much/.test((await spend("again", id, "6")).error));
    assert.equal((await spend("forgotten", id, "6")).state, "paid");
    await booksAgree();
    const balances = await Promise.all([id, opened.id, closing.id, "_suspense"].map(balanceOf));
    assert.deepEqual(balances.map((it) => cents(it.amount)), [200, 0, 0, 0]);
  });
}
