// What docs/gateway.md promises of the API, on both kinds of database.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { Firm, http } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });

for (const kind of ["SQLite", "PostgreSQL"]) {
  describe(`on ${kind}`, { concurrency: true }, () => {
    let site, network, north, east, south, west;

    // North sends, east receives, and south is the desk. West's certificate is signed by another firm's admin key.
    before(async () => {
      site = await Site.open();
      // Quotes then last 28 s. One must outlast several slow ledgers, and under 30 s the charter still decides how long is enough.
      network = await startNetwork(site, { charter: { max_lifetime_ms: 56_000 } });
      const open = (name) => (kind === "SQLite" ? sqliteFile(site, name) : startPostgres(site, `${name}-postgres`));
      const firm = async (name, options) => new Firm(site, network, name, await open(name), options);
      const firms = await Promise.all([
        firm("north", { gateways: 2, remittances: 'default_desk = "south"' }),
        firm("east", { screens: true, remittances: 'required_details = ["originator"]' }),
        firm("south", { remittances: 'desk_customer = "desk"' }),
        firm("west", { certifiedBy: "north" }),
      ]);
      [north, east, south, west] = firms;
      await Promise.all(firms.map((firm) => firm.setUp(firms)));
      await south.addCustomer("desk", {}, { KES: "1000000" });
      await south.call("PUT", "/v1/rates/USD/KES", { rate: "129.25" });
      east.receiver.screen = ({ type, data }) => ({ verdict: type === "remittance.proposed" && JSON.stringify(data.ivms101).includes("Mallory") ? "refuse" : "allow" });
    });
    after(() => site?.close());

    // Only a refusal that is recorded under the key (422) may say that the key has not paid. Nor does a bad token end anything.
    const refuses = async (sent, status, code) => {
      const reply = await sent;
      assert.deepEqual([reply.status, reply.body.code, reply.body.retry, reply.body.unpaid], [status, code, [401, 403].includes(status), status === 422], JSON.stringify(reply.body));
    };
    const toKes = (from, to, amount, more) => ({ ...usd(from, to, amount), firm: "east", payee_asset: "KES", ...more });

    test("a customer is known by id or phone, keeps its address, and has a paged history", async () => {
      const address = await north.addCustomer("ann", { phone: "+12025550101" }, { USD: "10" });
      assert.equal((await north.call("PUT", "/v1/customers/ann", { phone: "+12025550102", name: "Ann" }, { gateway: 1 })).address, address);
      await refuses(north.send("GET", "/v1/customers/+12025550101"), 404, "not_found");
      await refuses(north.send("PUT", "/v1/customers/ann2", { phone: "+12025550102" }), 409, "phone_taken");
      await north.addCustomer("bea");
      for (const amount of ["1", "2.5"]) await north.settle("/v1/payments", { ...usd("+12025550102", "bea", amount), reference: "rent" });
      assert.deepEqual([await north.balances("+12025550102"), await north.balances("bea")], [{ USD: "6.50" }, { USD: "3.50" }]);

      const first = await north.call("GET", "/v1/customers/ann/history?limit=2");
      const second = await north.call("GET", `/v1/customers/ann/history?limit=2&cursor=${first.next}`);
      const lines = [...first.entries, ...second.entries].map(({ kind, amount }) => `${kind} ${amount}`);
      assert.deepEqual([lines, second.next], [["payment -2.50", "payment -1.00", "deposit 10.00"], null]);
      assert.deepEqual([first.entries[0].counterparty, first.entries[0].reference], ["bea", Buffer.from("rent").toString("hex")]);
      assert.equal((await north.receiver.expect("transfer.received", ({ customer, amount }) => customer === "bea" && amount === "2.50")).counterparty, "ann");
    });

    test("a key pays once, at whichever gateway and however often it is sent, and a refusal stands too", async () => {
      await north.addCustomer("cal", {}, { USD: "10" });
      await north.addCustomer("dee");
      const send = (_, gateway) => north.settle("/v1/payments", usd("cal", "dee", "1"), { key: "once", gateway });
      const answers = await Promise.all(Array.from({ length: 40 }, send));
      assert.equal(new Set(answers.map((answer) => JSON.stringify(answer))).size, 1);
      assert.deepEqual(await north.call("GET", `/v1/payments/${answers[0].id}`), answers[0]);
      await refuses(north.send("POST", "/v1/payments", usd("cal", "dee", "2"), { key: "once" }), 409, "key_reused");

      const tooMuch = () => north.send("POST", "/v1/payments", usd("dee", "cal", "5"), { key: "early" });
      await refuses(tooMuch(), 422, "insufficient_funds");
      await north.settle("/v1/payments", usd("cal", "dee", "9"));
      await refuses(tooMuch(), 422, "insufficient_funds");
      assert.deepEqual([await north.balances("cal"), await north.balances("dee")], [{}, { USD: "10.00" }]);
    });

    test("many payments at once from one balance spend all of it and no more", async () => {
      await north.addCustomer("eve", {}, { USD: "100" });
      await north.addCustomer("fay");
      const answers = await Promise.all(Array.from({ length: 120 }, (_, gateway) => north.settle("/v1/payments", usd("eve", "fay", "1"), { gateway })));
      const count = (outcome) => answers.filter(({ status, code }) => (status ?? code) === outcome).length;
      assert.deepEqual([count("confirmed"), count("insufficient_funds"), await north.balances("fay")], [100, 20, { USD: "100.00" }]);
    });

    test("bad input gets a typed error, and leaves its key unused", async () => {
      await north.addCustomer("gus", {}, { USD: "5" });
      const good = usd("gus", south.customers.get("desk"), "1");
      const flaws = [{ amount: "0" }, { amount: "-1" }, { amount: "0.001" }, { amount: 1 }, { amount: "9".repeat(18) }, { asset: "XXX" }, { to: "trl1qqq" }, { to: `trl1${"q".repeat(52)}smlfme` }, { from: "a\0b" }, { reference: "x".repeat(65) }, { typo: 1 }];
      for (const body of [...flaws.map((flaw) => ({ ...good, ...flaw })), "{", "x".repeat(70_000)]) {
        await refuses(north.send("POST", "/v1/payments", body, { key: "flawed" }), 400, "bad_request");
      }
      await refuses(north.send("POST", "/v1/remittances", toKes("gus", "x", "1", { details: { a: "\0" } }), { key: "flawed" }), 400, "bad_request");
      await refuses(north.send("POST", "/v1/payments", good), 400, "bad_request");
      for (const path of ["/v1/customers/gus/history?cursor=x", "/v1/payments/%00", "/v1/days/2027-02-30/positions"]) await refuses(north.send("GET", path), 400, "bad_request");
      await refuses(north.send("DELETE", "/v1/payments"), 405, "method_not_allowed");
      assert.equal((await north.settle("/v1/payments", good, { key: "flawed" })).status, "confirmed");
    });

    test("every documented route needs a token with the scope that it names", async () => {
      const { paths } = await north.call("GET", "/openapi.json");
      const bodies = { put_customer: {}, create_orders: { orders: [] }, erase_customer: {}, erase_account: {}, create_payment: usd("a", "b", "1"), create_remittance: toKes("a", "b", "1"), create_quote: { amount: "1", asset: "USD", payee_asset: "KES" }, put_rate: { rate: "1" }, create_refund: {}, create_freeze: { asset: "KES", owner: "a", frozen: true }, decide_review: { allow: true }, put_controls: { blocked: true } };
      Object.assign(bodies, { create_payment_request: { to: "a", amount: "1", asset: "USD" }, cancel_payment_request: {}, pay_payment_request: { from: "a", qr: "q", amount: "1", asset: "USD" }, create_hold: usd("a", "b", "1"), capture_hold: {}, void_hold: {}, refund_incoming: {} });
      const create_treasury_order = { kind: "funding", issuer: "east", customer: "a", amount: "1", asset: "USD", bank_reference: "r" };
      Object.assign(bodies, { create_treasury_order, cancel_treasury_order: {}, complete_treasury_order: { note: "n" }, reject_treasury_order: { note: "n" }, set_threshold: { below: "1" } });
      Object.assign(bodies, { create_recall: { reason: "FRAD" }, withdraw_recall: {}, lock_recall: {}, extend_recall: {}, return_recall: {}, refuse_recall: { code: "AM04" } });
      const routes = Object.entries(paths).flatMap(([path, methods]) => Object.entries(methods).map(([method, operation]) => ({ path, method, ...operation })));
      const pages = ["positions", "reconciliation", "reviews", "customers", "audit"].map((name) => ({ path: `/office/${name}`, method: "get", description: "Scope: `office`" }));
      for (const { path, method, operationId, description } of [...routes.filter(({ path }) => path !== "/ready"), ...pages]) {
        const send = (token) => north.send(method.toUpperCase(), path.replace(/\{\w+\}/g, "2027-01-01"), bodies[operationId], { key: "k", token });
        await refuses(send(null), 401, "unauthorized");
        await refuses(send("wrong"), 401, "unauthorized");
        await refuses(send(north.tokensWithout[description.match(/Scope:\s`(\w+)`/)[1]]), 403, "forbidden");
      }
      const basic = { authorization: `Basic ${btoa(`any:${north.token}`)}`, "idempotency-key": "k" };
      await refuses(http(`${north.gateways[0].url}/v1/payments`, { method: "POST", headers: basic, body: usd("a", "b", "1") }), 401, "unauthorized");
      assert.match(await north.call("GET", "/metrics"), /^trellis_gateway_ledger [1-9]/m);
    });

    test("a remittance reaches a phone number at the quoted price, and the sender's name only the payee's firm", async () => {
      await north.addCustomer("hal", { name: "Hal Jordan" }, { USD: "100" });
      await east.addCustomer("ida", { phone: "+254700000001", name: "Ida Wanjiru" });
      assert.equal((await north.call("GET", "/v1/firms/east/payees/+254700000001")).masked_name, "I*** W***");
      const { quote, received_amount } = await north.call("POST", "/v1/quotes", { amount: "10.01", asset: "USD", payee_asset: "KES" });
      assert.equal(received_amount, "1293.79");
      const paid = await north.settle("/v1/remittances", toKes("hal", "+254700000001", "10.01", { quote, details: { purpose: "school" } }));
      assert.deepEqual([paid.status, paid.received_amount], ["confirmed", "1293.79"]);
      const received = await east.receiver.expect("remittance.received", ({ customer }) => customer === "ida");
      assert.deepEqual([received.firm, received.amount, received.details], ["north", "1293.79", { purpose: "school" }]);
      assert.match(JSON.stringify(received.ivms101.originator), /Hal Jordan/);
      assert.deepEqual((await east.call("GET", "/v1/customers/ida/history")).entries, [received]);
      const ledger = await (await fetch(`${network.nodes[0].api}/v1/ledgers/${paid.ledger}/raw`)).text();
      assert.ok(!/Hal Jordan|school|254700000001/.test(ledger));
      assert.equal((await north.settle("/v1/remittances", toKes("hal", "ida", "10.01", { quote }))).code, "quote_used");
    });

    test("a token that only keeps customers cannot move a phone number", async () => {
      await east.addCustomer("rae", { phone: "+254700000009" });
      await refuses(east.send("PUT", "/v1/customers/rae", { phone: null }, { token: east.tokensWithout.pay }), 403, "forbidden");
      assert.equal((await east.call("GET", "/v1/customers/+254700000009")).id, "rae");
    });

    test("whoever holds a partner's URL reads nobody's details, even if it passes everything on", async () => {
      const [port, overheard] = [site.ports(1), []];
      const relay = createServer(async (call, reply) => {
        const request = await json(call);
        const { body } = await http(east.gateways[0].partnerUrl + call.url, { method: "POST", body: request });
        overheard.push(request.message, body.message);
        reply.end(JSON.stringify(body));
      }).listen(port, "127.0.0.1");
      site.onClose(() => relay.close().closeAllConnections());
      const database = kind === "SQLite" ? sqliteFile(site, "tapped") : await startPostgres(site, "tapped-postgres");
      const tapped = new Firm(site, network, "north", database, { folder: "tapped" });
      await tapped.setUp([{ name: "east", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]);
      await tapped.addCustomer("sal", { name: "Sal Sender" }, { USD: "1" });
      await east.addCustomer("tom", { phone: "+254700000007", name: "Tom Payee" });

      assert.equal((await tapped.call("GET", "/v1/firms/east/payees/+254700000007")).masked_name, "T*** P***");
      const request = { ...usd("sal", "+254700000007", "1"), firm: "east", details: { passport: "X1234567" } };
      assert.equal((await tapped.settle("/v1/remittances", request)).status, "confirmed");
      const decoded = overheard.flatMap((message) => message.split('"')).map((part) => Buffer.from(part, "base64"));
      assert.doesNotMatch([...overheard, ...decoded].join(), /Sal Sender|Tom Payee|X1234567|254700000007/);
      await east.receiver.expect("remittance.received", ({ customer }) => customer === "tom");
      const trace = await east.database.query("SELECT firm, payee, paid FROM disclosures WHERE customer = 'tom'");
      assert.deepEqual(trace, [{ firm: "north", payee: "+254700000007", paid: 1 }]);
    });

    test("a quote holds when the rate moves, cannot be altered, and expires", async () => {
      await north.addCustomer("joy", { name: "Joy" }, { KES: "1000" });
      await east.addCustomer("kim");
      await south.addCustomer("desk", {}, { USD: "1000" });
      await south.call("PUT", "/v1/rates/KES/USD", { rate: "0.01" });
      const trade = { amount: "100", asset: "KES", payee_asset: "USD" };
      const [first, second] = await Promise.all([1, 2].map(() => north.call("POST", "/v1/quotes", trade)));
      await south.call("PUT", "/v1/rates/KES/USD", { rate: "0" });
      const remit = (quote) => north.settle("/v1/remittances", { from: "joy", firm: "east", to: "kim", ...trade, quote });
      assert.equal((await remit(first.quote)).received_amount, "1.00");
      const altered = JSON.parse(Buffer.from(second.quote, "base64url"));
      altered.received.units *= 2;
      assert.deepEqual([(await remit(Buffer.from(JSON.stringify(altered)).toString("base64url"))).code, (await remit(undefined)).code], ["no_quote", "no_quote"]);
      await eventually("the quote has expired", () => Date.now() > second.expires_ms);
      assert.equal((await remit(second.quote)).code, "quote_expired");
      assert.deepEqual(await north.balances("joy"), { KES: "900.00" });
    });

    test("a remittance that is declined or cannot be made moves nothing", async () => {
      await north.addCustomer("lou", {}, { USD: "100000" });
      await east.addCustomer("max");
      await east.addCustomer("ned", { accepts_remittances: false });
      const from = (primaryIdentifier) => ({
        originator: { naturalPerson: { name: { nameIdentifier: [{ primaryIdentifier, naturalPersonNameIdentifierType: "LEGL" }] }, customerIdentification: "lou" } },
      });
      const named = from("Lou");
      for (const [request, code] of [
        [toKes("lou", "max", "1"), "declined"],
        [toKes("lou", "max", "1", from("Mallory")), "declined"],
        [toKes("lou", "ned", "1", named), "declined"],
        [toKes("lou", "nobody", "1", named), "unknown_payee"],
        [toKes("nobody", "max", "1", named), "unknown_customer"],
        [toKes("lou", "max", "1", { ...named, firm: "nowhere" }), "unknown_firm"],
        [toKes("lou", "max", "1", { ...named, min_received: "129.26" }), "rate_too_low"],
        [toKes("lou", "max", "100000", named), "no_quote"],
        [toKes("lou", "max", "1", { ...named, desk: "east" }), "no_quote"],
      ]) {
        assert.equal((await north.settle("/v1/remittances", request)).code, code, JSON.stringify(request));
      }
      assert.deepEqual((await north.call("GET", "/v1/customers/lou/balances")).balances, [{ asset: "USD", amount: "100000.00", held: "0.00", under_review: "0.00" }]);
    });

    test("a customer without the money ties up none of the desk's, so each such request is refused at once", async () => {
      await north.addCustomer("pat", { name: "Pat" });
      await east.addCustomer("quin");
      // One of these would tie up most of the desk's shillings.
      const send = (_, number) => north.send("POST", "/v1/remittances", toKes("pat", "quin", "5000"), { key: `poor-${number}` });
      await Promise.all(Array.from({ length: 5 }, send).map((sent) => refuses(sent, 422, "insufficient_funds")));
    });

    test("a gateway that the trust map does not vouch for is believed neither as a sender nor as a payee's firm", async () => {
      await west.addCustomer("oli");
      for (const [firm, other] of [[north, "west"], [west, "north"]]) {
        const { body } = await firm.send("GET", `/v1/firms/${other}/payees/oli`);
        assert.equal(body.code, "partner_unavailable");
        assert.match(body.message, /not signed by the admin key/);
      }
    });

    test("a deposit made while the gateway is down is credited, and its webhook is retried until it is taken", async () => {
      const database = kind === "SQLite" ? sqliteFile(site, "alone") : await startPostgres(site, "alone-postgres");
      const alone = new Firm(site, network, "west", database, { folder: "alone" });
      await alone.setUp([]);
      const address = await alone.addCustomer("pam");
      await alone.gateways[0].kill();
      await alone.deposit(address, "7", "USD");
      assert.equal((await alone.reconcile()).exitCode, 0, "the books are right as far as they go");
      let attempts = 0;
      alone.receiver.answer = () => (++attempts < 3 ? 500 : 200);
      alone.gateways[0].start();
      assert.equal((await alone.receiver.expect("deposit.received", () => true)).amount, "7.00");
      assert.deepEqual([attempts, await alone.balances("pam"), alone.receiver.faults], [3, { USD: "7.00" }, []]);

      await writeFile(join(alone.dir, "seed.key"), "11".repeat(32));
      await assert.rejects(trellis("gateway", alone.config), /books of another seed/);
      await writeFile(alone.config, (await readFile(alone.config, "utf8")).replace('listen = "127.0.0.1', 'listen = "0.0.0.0'));
      await assert.rejects(trellis("gateway", alone.config), /add \[tls\]/);
    });
  });
}
