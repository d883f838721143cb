// Payment requests, holds, partial refunds and their lists, on both databases. South is the desk, and screens its payments.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "./browser.js";
import { Firm } from "./firms.js";
import { LyingPartner } from "./lying_partner.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { CENT, randomHex } from "./rival.js";
import { SETBACKS, withoutDetails } from "./setbacks.js";

const [liar, firms] = [new LyingPartner(), {}];
let site;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const create = (name, database, more) => (firms[name] = new Firm(site, network, name, database, { remittances: 'default_desk = "south"', ...more }));
  create("north", sqliteFile(site, "north"));
  create("east", await startPostgres(site, "east-postgres"), { gateways: 2 });
  const south = create("south", sqliteFile(site, "south"), { remittances: 'default_desk = "south"\ndesk_customer = "desk"', screens: true, compliance: 'approval_above = { USD = "500" }' });
  await liar.setUp(site, network);
  await Promise.all(Object.values(firms).map((firm) => firm.setUp([...Object.values(firms), liar])));
  for (const firm of Object.values(firms)) await firm.addCustomer("ann", { name: "Ann" }, { USD: "10000" });
  await south.addCustomer("desk", {}, { USD: "10000", KES: "1000000" });
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
  await south.call("PUT", "/v1/rates/KES/USD", { rate: "0.01" });
});
after(() => site?.close());

const outcome = ({ code, status }) => code ?? status;
const ask = (firm, to, more, options) => firm.settle("/v1/payment-requests", { to, amount: "10", asset: "USD", ...more }, options);
const pay = (firm, { qr, amount, asset }, more, options) => firm.settle("/v1/payment-requests/pay", { from: "ann", qr, amount, asset, ...more }, options);
const transfer = (firm, from, to, amount, more, options) => firm.settle("/v1/payments", { from, to, amount, asset: "USD", ...more }, options);
const hold = (firm, from, to, amount, more, options) => firm.settle("/v1/holds", { from, to, amount, asset: "USD", ...more }, options);
const capture = (firm, { id }, amount, options) => firm.settle(`/v1/holds/${id}/capture`, { amount }, options);
const refund = (firm, id, more, options) => firm.settle(`/v1/incoming/${id}/refund`, { ...more }, options);
const told = (firm, type, { id }) => firm.receiver.expect(type, (it) => it.id === id);
const list = (firm, what, query) => firm.call("GET", `/v1/${what}?${new URLSearchParams(query)}`);
const balance = async (firm, id) => (await firm.call("GET", `/v1/customers/${id}/balances`)).balances[0];

async function newCustomer(firm, dollars, details) {
  const id = `c-${randomHex(4)}`;
  await firm.addCustomer(id, { name: "Corner Shop", ...details });
  if (dollars) assert.equal(outcome(await transfer(firm, "ann", id, dollars)), "confirmed");
  return id;
}

for (const [name, otherName] of [["north", "east"], ["east", "north"]]) {
  describe(`a merchant at ${name}`, { concurrency: true }, () => {
    let firm, other;
    before(() => ([firm, other] = [firms[name], firms[otherName]]));

    test("of the customers of three firms who race for a request, one pays it", async () => {
      const shop = await newCustomer(firm);
      for (const payers of [[firm, firm], [other, firms.south], [firm, other, firms.south]]) {
        const request = await ask(firm, shop, { reference: "invoice 7" });
        const answers = await Promise.all([...payers, ...payers].map((payer, gateway) => pay(payer, request, {}, { gateway })));
        const [paid, ...more] = answers.filter(({ status }) => status === "confirmed");
        assert.deepEqual([paid.payment_request, more], [request.id, []]);
        for (const lost of answers.filter((it) => it !== paid)) assert.deepEqual([lost.code, lost.unpaid], ["already_paid", true]);
        const event = await told(firm, "payment_request.paid", request);
        assert.deepEqual([event.status, event.reference, event.payment.ledger], ["paid", "invoice 7", paid.ledger]);
        assert.deepEqual(await firm.call("GET", `/v1/payment-requests/${request.id}`), event);
        assert.equal(outcome(await firm.settle(`/v1/payment-requests/${request.id}/cancel`, {})), "already_paid");
      }
      assert.deepEqual(await firm.balances(shop), { USD: "30.00" });
    });

    test("a QR code shows a payer the name and the amount, and never the payee's id, number or address", async () => {
      const phone = `+1202555${name.length}000`;
      const shop = await newCustomer(firm, 0, { phone });
      const request = await ask(firm, phone, { reference: "table 4" });
      const scanned = await list(other, "payment-requests/scan", { qr: request.qr });
      assert.deepEqual(scanned, { firm: name, name: "Corner Shop", status: "open", amount: "10.00", asset: "USD", reference: "table 4", expires_ms: request.created_ms + 86_400_000 });
      assert.deepEqual(await list(firm, "payment-requests/scan", { qr: request.qr }), scanned);
      const seen = JSON.stringify([request.qr, await pay(other, request)]);
      for (const secret of [shop, phone, firm.customers.get(shop)]) assert.ok(seen.includes("confirmed") && !seen.includes(secret), seen);
      await told(firm, "payment_request.paid", request);
      assert.deepEqual(await list(other, "payment-requests/scan", { qr: request.qr }), { ...scanned, name: null, status: "paid" });
    });

    test("a request is paid in another asset by a quote, and refunded in parts with or without exchange", async () => {
      for (const payer of [other, firm]) {
        const shop = await newCustomer(firm);
        const request = await ask(firm, shop, { amount: "1000", asset: "KES" });
        const { quote, amount, asset } = await payer.call("POST", "/v1/quotes", { received_amount: "1000", asset: "USD", payee_asset: "KES" });
        assert.equal(outcome(await pay(payer, request, { amount, asset })), "wrong_amount");
        const paid = await pay(payer, request, { quote, amount, asset });
        const { id } = (await told(firm, "payment_request.paid", request)).payment;
        assert.equal(outcome(await refund(firm, id, { amount: "300", payee_asset: "USD" })), "confirmed");
        await payer.receiver.expect("refund.received", (it) => it.refund_of === paid.id && it.amount === "3.00" && it.asset === "USD");
        for (const more of [{}, { amount: "700.01" }]) assert.equal(outcome(await refund(firm, id, more)), "wrong_amount");
        assert.equal(outcome(await refund(firm, id, { amount: "700" })), "confirmed");
        await payer.receiver.expect("refund.received", (it) => it.refund_of === paid.id && it.amount === "700.00");
        assert.equal(outcome(await refund(firm, id, { amount: "0.01" })), "already_refunded");
      }
    });

    test("a request that is cancelled or has expired cannot be paid, nor any for another amount", async () => {
      const shop = await newCustomer(firm);
      const [open, cancelled, expired] = await Promise.all([{}, {}, { expires_in_s: 1 }].map((more) => ask(firm, shop, more)));
      for (const _ of [1, 2]) assert.equal(outcome(await firm.settle(`/v1/payment-requests/${cancelled.id}/cancel`, {})), "cancelled");
      await Promise.all([told(firm, "payment_request.cancelled", cancelled), told(firm, "payment_request.expired", expired)]);
      for (const payer of [firm, other]) {
        const answers = await Promise.all([pay(payer, cancelled), pay(payer, expired), pay(payer, open, { amount: "9.99" }), pay(payer, open, { amount: "10.01" })]);
        assert.deepEqual(answers.map(outcome), ["no_longer_open", "no_longer_open", "wrong_amount", "wrong_amount"]);
      }
      assert.deepEqual(await firm.balances(shop), {});
    });

    test("refunds that race never pass the amount, within the firm or between two", async () => {
      for (const payer of [firm, other]) {
        const [shop, from] = [await newCustomer(firm, "100"), await newCustomer(payer, "10")];
        const request = await ask(firm, shop);
        const paid = await pay(payer, request, { from });
        const { id } = (await told(firm, "payment_request.paid", request)).payment;
        const answers = await Promise.all([0, 1, 2, 3, 4].map((gateway) => refund(firm, id, { amount: "3", reason: "broken" }, { gateway })));
        assert.deepEqual(answers.map(outcome).sort(), ["confirmed", "confirmed", "confirmed", "wrong_amount", "wrong_amount"]);
        const made = answers.find(({ status }) => status);
        assert.deepEqual([made.kind, made.refund_of, made.details.reason], ["refund", id, "broken"]);
        await payer.receiver.expect("refund.received", (it) => it.refund_of === paid.id && it.customer === from);
        await eventually("all have come", async () => (await payer.balances(from)).USD === "9.00");
        const [incoming] = (await list(firm, "incoming", { customer: shop })).payments;
        assert.deepEqual([incoming.id, incoming.payment_request, incoming.refunded, incoming.refundable], [id, request.id, "9.00", "1.00"]);
        assert.equal(outcome(await refund(firm, made.id)), "not_found");
      }
    });

    test("a hold keeps its money until one capture takes a part and frees the rest", async () => {
      const [guest, hotel] = [await newCustomer(firm, "100"), await newCustomer(firm)];
      const placed = await hold(firm, guest, hotel, "80", { reference: "room 12" });
      assert.deepEqual(await told(firm, "hold.placed", placed), placed);
      assert.equal((await balance(firm, guest)).on_hold, "80.00");
      const tooMuch = await Promise.all([transfer(firm, guest, "ann", "20.01"), hold(firm, guest, hotel, "20.01"), capture(firm, placed, "80.01")]);
      assert.deepEqual(tooMuch.map(outcome), ["insufficient_funds", "insufficient_funds", "wrong_amount"]);
      assert.equal(outcome(await transfer(firm, guest, "ann", "20")), "confirmed");
      const answers = await Promise.all([0, 1, 2].map((gateway) => capture(firm, placed, "30", { gateway })));
      assert.deepEqual(answers.map(outcome).sort(), ["already_paid", "already_paid", "confirmed"]);
      const [made, { payment }] = [answers.find(({ status }) => status), await told(firm, "hold.captured", placed)];
      assert.deepEqual([made.kind, made.hold, payment.id, payment.amount], ["capture", placed.id, made.id, "30.00"]);
      assert.equal(outcome(await firm.settle(`/v1/holds/${placed.id}/void`, {})), "already_paid");
      assert.equal(outcome(await refund(firm, made.id)), "confirmed");
      assert.equal(outcome(await transfer(firm, guest, "ann", "80")), "confirmed");
    });

    test("a hold that is voided or expires frees its money, and cannot be captured", async () => {
      const [guest, hotel] = [await newCustomer(firm, "100"), await newCustomer(firm)];
      const [voided, expired] = await Promise.all([{}, { expires_in_s: 1 }].map((more) => hold(firm, guest, hotel, "50", more)));
      assert.equal(outcome(await firm.settle(`/v1/holds/${voided.id}/void`, {})), "voided");
      await Promise.all([told(firm, "hold.voided", voided), told(firm, "hold.expired", expired)]);
      for (const ended of [voided, expired]) assert.equal(outcome(await capture(firm, ended)), "no_longer_open");
      assert.equal(outcome(await transfer(firm, guest, "ann", "100")), "confirmed");
    });

    test("a key makes one request or one hold, and nothing else", async () => {
      const [guest, shop] = [await newCustomer(firm, "100"), await newCustomer(firm)];
      assert.deepEqual(await ask(firm, shop, {}, { key: "one" }), await ask(firm, shop, {}, { key: "one" }));
      assert.deepEqual(await hold(firm, guest, shop, "10", {}, { key: "two" }), await hold(firm, guest, shop, "10", {}, { key: "two" }));
      const reused = await Promise.all([ask(firm, shop, { amount: "11" }, { key: "one" }), transfer(firm, guest, shop, "10", {}, { key: "two" }), hold(firm, guest, shop, "10", {}, { key: "one" })]);
      assert.deepEqual(reused.map(outcome), ["key_reused", "key_reused", "key_reused"]);
      assert.equal((await balance(firm, guest)).on_hold, "10.00");
    });

    test("a bad request names what is wrong, and a hold's id pays no request", async () => {
      const shop = await newCustomer(firm);
      for (const [more, named] of [[{ expires_in_s: 0 }, /expires_in_s/], [{ expires_in_s: 2 ** 53 }, /expires_in_s/], [{ reference: "x".repeat(65) }, /reference/], [{ amount: "0" }, /amount/], [{ asset: "EUR" }, /EUR/]]) {
        for (const { code, message } of [await ask(firm, shop, more), await hold(firm, "ann", shop, "1", more)]) assert.ok(code === "bad_request" && named.test(message), message);
      }
      assert.equal(outcome(await ask(firm, "nobody")), "unknown_customer");
      assert.equal(outcome(await hold(firm, "ann", "ann", "1")), "bad_request");
      const placed = await hold(firm, "ann", shop, "1");
      assert.match((await pay(other, { ...placed, qr: "https://example.org" })).message, /qr must be/);
      const qr = `trellis:${name}/${placed.id.replace("hold_", "req_")}`;
      assert.deepEqual([await pay(firm, { ...placed, qr }), await pay(other, { ...placed, qr })].map(outcome), ["not_found", "unknown_payee"]);
      for (const what of ["incoming", "refusals", "holds", "payment-requests"]) assert.equal((await firm.send("GET", `/v1/${what}?cursor=x`)).status, 400);
    });

    test("a reference finds its requests, holds, incoming payments and refused keys, a page at a time", async () => {
      const [shop, poor, reference] = [await newCustomer(firm), await newCustomer(firm), "<b>'№ 9%"];
      const [request, placed] = [await ask(firm, shop, { reference }), await hold(firm, "ann", shop, "2", { reference })];
      await pay(firm, request, { from: poor }, { key: "too poor" });
      await pay(other, request);
      await told(firm, "payment_request.paid", request);
      await capture(firm, placed);
      await transfer(firm, "ann", shop, "3", { reference });
      await transfer(firm, "ann", shop, "4", { reference: "another" });
      const amounts = async (query, cursor) => {
        const { payments, next } = await list(firm, "incoming", { ...query, limit: 2, ...(cursor && { cursor }) });
        return [...payments.map((it) => `${it.entry.amount} ${it.reference}`), ...(next ? await amounts(query, next) : [])];
      };
      const found = ["3.00", "2.00", "10.00"].map((amount) => `${amount} ${reference}`);
      for (const query of [{ reference }, { reference, customer: shop }]) assert.deepEqual(await amounts(query), found);
      assert.deepEqual(await amounts({ customer: shop }), ["4.00 another", ...found]);
      assert.deepEqual(await amounts({ customer: shop, firm: otherName }), found.slice(2));
      assert.deepEqual((await list(firm, "payment-requests", { reference, status: "paid" })).payment_requests.map(({ id }) => id), [request.id]);
      assert.deepEqual((await list(firm, "holds", { reference, from: "ann", status: "captured" })).holds.map(({ id }) => id), [placed.id]);
      for (const query of [{ reference }, { key: "too poor" }, { customer: poor, code: "insufficient_funds" }]) {
        const { refusals } = await list(firm, "refusals", query);
        assert.deepEqual(refusals.map((it) => [it.idempotency_key, it.code, it.customer, it.amount]), [["too poor", "insufficient_funds", poor, "10.00"]]);
      }
    });
  });
}

test("a partner that offers too little is declined, and one that never pays only delays the next payer", async () => {
  const { north, east } = firms;
  const [shop, link] = [await newCustomer(north), liar.rival.linkTo("north", north.gateways[0].partnerUrl)];
  const [dear, cheap] = [await ask(north, shop), await ask(north, shop, { amount: "0.01" })];
  const offer = async ({ id }) => {
    const announcement = { salt: randomHex(32), id: randomHex(16), payee: id, details: {}, is_request: true };
    return link.ask({ offer: liar.rival.offer({ price: CENT, via: liar.rival.account, received: CENT, to: await link.account() }, { announcement }) });
  };
  assert.equal((await offer(dear)).Err.code, "wrong_amount");
  assert.ok((await offer(cheap)).Ok);
  assert.equal(outcome(await pay(east, cheap)), "confirmed");
  assert.equal((await told(north, "payment_request.paid", cheap)).payment.firm, "east");
  assert.equal((await offer(cheap)).Err.code, "already_paid");
});

test("another firm's request that has just expired, or is about to, is refused at the first try", async () => {
  const { north, east } = firms;
  for (const lateMs of [-20, 50, 500]) {
    await transfer(north, "ann", "ann", "1");
    const { qr, amount, asset, expires_ms } = await ask(north, "ann", { expires_in_s: 2 });
    await sleep(expires_ms + lateMs - Date.now());
    const { body } = await east.send("POST", "/v1/payment-requests/pay", { from: "ann", qr, amount, asset }, { key: randomHex(8) });
    assert.deepEqual([body.code, body.unpaid], ["no_longer_open", true]);
  }
});

test("holds, captures, requests' payments and refunds all wait for screening or a second approver, and stop at a block", async () => {
  const { south, north } = firms;
  const [shop, allow] = [await newCustomer(south), (id) => south.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: south.tokensWithout.pay })];
  /** The gateway must make it by itself once it is allowed, which `event` shows. */
  const reviewed = async (path, body, event) => {
    const key = randomHex(8);
    assert.equal((await south.send("POST", path, body, { key })).body.code, "held");
    await allow((await south.receiver.expect("review.held", (it) => it.idempotency_key === key)).id);
    return south.receiver.expect(event, (it) => it.idempotency_key === key);
  };
  for (const amount of ["600", "5"]) {
    south.receiver.screen = ({ type }) => ({ verdict: type === "payment.proposed" && amount === "5" ? "hold" : "allow" });
    const placed = await reviewed("/v1/holds", { from: "ann", to: shop, amount, asset: "USD" }, "hold.placed");
    const captured = await reviewed(`/v1/holds/${placed.id}/capture`, {}, "payment.confirmed");
    await reviewed(`/v1/incoming/${captured.id}/refund`, {}, "payment.confirmed");
    for (const { qr } of [await ask(south, shop, { amount }), await ask(north, "ann", { amount })]) await reviewed("/v1/payment-requests/pay", { from: "ann", qr, amount, asset: "USD" }, "payment.confirmed");
  }
  south.receiver.screen = () => ({ verdict: "allow" });
  const [placed, request, paid] = [await hold(south, "ann", shop, "1"), await ask(south, shop), await transfer(south, "ann", shop, "1")];
  await south.call("PUT", `/v1/customers/${shop}/controls`, { blocked: true });
  const answers = await Promise.all([capture(south, placed), hold(south, "ann", shop, "1"), ask(south, shop), pay(south, request), refund(south, paid.id), pay(north, request)]);
  assert.deepEqual(answers.map(outcome), ["blocked", "blocked", "blocked", "blocked", "blocked", "declined"]);
});

test("staff find an incoming payment by its reference and refund a part, cancel a request, void a hold, and see a refusal", async (t) => {
  const [{ north: firm, east }, browser] = [firms, await launchBrowser(site)];
  for (const [size, screen] of Object.entries(SCREENS)) {
    const [shop, reference] = [await newCustomer(firm), `<i>${size}</i>`];
    const [request] = [await ask(firm, shop, { reference }), await ask(firm, shop, { reference }), await hold(firm, "ann", shop, "5", { reference }), await transfer(firm, shop, "ann", "99", { reference })];
    await Promise.all([pay(east, request), told(firm, "payment_request.paid", request)]);
    const page = await openOffice(t, browser, `${firm.gateways[0].url}/office/merchants`, firm.token, screen);
    const shows = (pattern) => eventually(`the page shows ${pattern}`, async () => pattern.test((await rows(page)).join("\n")));
    const search = async (name) => {
      await page.getByRole("link", { name }).click();
      await page.getByLabel("Reference").fill(reference);
      await page.getByRole("button", { name: "Search" }).click();
      await isFitForAll(page, name.toLowerCase().replace(" ", "-"));
    };
    await search("Incoming payments");
    await page.getByRole("link", { name: "Refund" }).click();
    await page.getByLabel("Amount").fill("2.50");
    await page.getByLabel("Reason").fill("scratched");
    await page.getByRole("button", { name: "Refund" }).dblclick({ delay: 20 });
    await page.getByText("The refund is confirmed").waitFor();
    await page.getByRole("link", { name: "Merchants" }).click();
    await search("Incoming payments");
    await shows(new RegExp(`^[^\\n]* 10.00 USD remittance ${shop} Ann at east ${reference} 2.50 refunded Refund$`));
    await search("Payment requests");
    await page.getByRole("button", { name: "Cancel" }).click();
    await shows(/USD cancelled .*\n.*USD paid 10.00 from east/);
    await search("Holds");
    await page.getByRole("button", { name: "Void" }).click();
    await shows(/5.00 USD voided ann/);
    await search("Refused keys");
    await shows(/99.00 USD .* insufficient_funds$/);
    assert.deepEqual(await firm.balances(shop), { USD: "7.50" });
  }
  assert.doesNotMatch(await firm.call("GET", "/office/merchants", undefined, { token: firm.tokensWithout.pay }), /method="post"/);
  assert.equal((await firm.send("GET", "/office/merchants", undefined, { token: firm.tokensWithout.office })).status, 403);
});

test("the OpenAPI document declares every webhook that the book names, and every field of those that came", async () => {
  const { webhooks, components } = await firms.north.call("GET", "/openapi.json");
  const pages = await Promise.all(["gateway/webhooks.md", "gateway/merchants.md", "compliance.md"].map((name) => readFile(new URL(`../../docs/${name}`, import.meta.url), "utf8")));
  const named = pages.join().match(/(?<=`)[a-z_]+\.[a-z]+(ed|held|paid|own|zen|ing)(?=`)/g);
  for (const type of ["spend.unknown", "hold.voided", "credit.proposed"]) assert.ok(named.includes(type), type);
  for (const type of named) assert.ok(webhooks[type], type);
  for (const { type, data } of Object.values(firms).flatMap(({ receiver }) => [...receiver.events.values()])) {
    const { $ref } = webhooks[type].post.requestBody.content["application/json"].schema.properties.data;
    const { properties, required } = components.schemas[$ref.split("/").at(-1)];
    assert.ok(Object.keys(data).every((field) => field in properties) && required.every((field) => field in data), type);
  }
});

test("empty books come to the same requests, holds, refunds and refusals", async () => {
  for (const firm of [firms.north, firms.east]) {
    const shown = async () => withoutDetails(await Promise.all(["payment-requests", "holds", "incoming", "refusals"].map((what) => list(firm, what, { limit: 1_000 }))));
    const before = [await shown(), await balance(firm, "ann")];
    await SETBACKS["an empty database"](firm)();
    await firm.ready();
    assert.deepEqual([await shown(), await balance(firm, "ann")], before);
  }
});
