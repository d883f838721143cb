// A request means what it says and no more: nothing in it is passed over, cut short or taken for something else.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

let site, network;
const firms = {};

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  firms.north = new Firm(site, network, "north", await startPostgres(site, "north-postgres"), { compliance: 'approval_above = { USD = "50" }' });
  firms.east = new Firm(site, network, "east", sqliteFile(site, "east"), { compliance: 'approval_above = { USD = "50" }' });
  await Promise.all(Object.values(firms).map((firm) => firm.setUp(Object.values(firms))));
});
after(() => site?.close());

const person = (primaryIdentifier, secondaryIdentifier, more) => ({
  naturalPerson: { name: { nameIdentifier: [{ primaryIdentifier, secondaryIdentifier, naturalPersonNameIdentifierType: "LEGL" }] }, ...more },
});
const details = (count) => Object.fromEntries(Array.from({ length: count }, (_, number) => [`d${number}`, "x"]));
const elements = (xml, name) => [...xml.matchAll(new RegExp(`<${name}>([^<]*)<`, "g"))].map(([, text]) => text);

for (const [kind, own, other] of [["PostgreSQL", "north", "east"], ["SQLite", "east", "north"]]) {
  describe(`on ${kind}`, () => {
    let firm, partner;
    const remit = (more, key) => firm.settle("/v1/remittances", { from: "maria", firm: other, to: "+254700000001", amount: "1", asset: "USD", ...more }, { key });
    const statement = (id) => firm.call("GET", `/v1/customers/${id}/statement.xml?asset=USD&first_day=2000-01-01&last_day=2099-01-01`);

    before(async () => {
      [firm, partner] = [firms[own], firms[other]];
      await firm.addCustomer("maria", { name: "Maria Lopez", phone: "+12025550101" }, { USD: "100" });
      await partner.addCustomer("wanjiru", { name: "Wanjirũ Kamau", phone: "+254700000001" });
    });

    test("a PUT changes the fields that it gives, and no others", async () => {
      const isKey = (name) => ["id", "address", "buys", "sells"].includes(name);
      const put = async (...request) => Object.entries(await firm.call("PUT", ...request)).flatMap(([name, value]) => (isKey(name) ? [] : [value]));
      await put("/v1/customers/ann", { phone: "+12025550102", name: "Ann" });
      assert.deepEqual(await put("/v1/customers/ann", { accepts_remittances: false }), ["+12025550102", "Ann", false]);
      assert.deepEqual(await put("/v1/customers/ann", { name: "Anna" }, { token: firm.tokensWithout.pay }), ["+12025550102", "Anna", false]);
      assert.deepEqual(await put("/v1/customers/ann", { phone: null }), [null, "Anna", false]);

      await put("/v1/customers/ann/controls", { blocked: false, daily_limits: { USD: "300" } });
      assert.deepEqual(await put("/v1/customers/ann/controls", { blocked: true }), [true, { USD: "300" }]);
      assert.deepEqual(await put("/v1/customers/ann/controls", { blocked: true, daily_limits: {} }), [true, {}]);

      await put("/v1/rates/USD/KES", { rate: "129", fee: "1.50" });
      assert.deepEqual(await put("/v1/rates/USD/KES", { rate: "130" }), ["130", "1.50"]);
      assert.deepEqual(await put("/v1/rates/USD/KES", { rate: "130", fee: "0" }), ["130", "0.00"]);
    });

    test("a remittance that names its beneficiary is paid to nobody else", async () => {
      await partner.addCustomer("nameless", { phone: "+254700000002" });
      for (const wrong of [{ beneficiary: person("Otieno", "Wanjiru") }, { beneficiary: person("Kamau", "Wanjiru"), to: "+254700000002" }]) {
        const { code, unpaid, message } = await remit(wrong);
        assert.deepEqual([code, unpaid], ["declined", true]);
        assert.match(message, /beneficiary/);
      }
      assert.deepEqual(await firm.balances("maria"), { USD: "100.00" });
      assert.equal((await remit({ beneficiary: person("KAMAU", "Wanjiru") })).status, "confirmed");
    });

    test("limits count characters, and a record holds a name whole and a pseudonym for an id of any length", async () => {
      const [name, id] = ["က".repeat(100), "x".repeat(51)];
      assert.equal((await firm.send("PUT", "/v1/customers/long", { name: "a".repeat(101) })).body.code, "bad_request");
      await Promise.all([firm.addCustomer("long", { name }, { USD: "1" }), firm.addCustomer(id, { name: "Ann" }, { USD: "1" })]);
      const paid = await remit({ from: "long", details: { purpose: "က".repeat(256) } });
      const { customerIdentification, ...described } = paid.ivms101.originator.originatorPerson[0].naturalPerson;
      assert.deepEqual(described, JSON.parse(JSON.stringify(person(name))).naturalPerson);
      assert.match(customerIdentification, /^[0-9a-f]{32}$/);
      assert.deepEqual(elements(await statement("long"), "Ustrd"), ["က".repeat(140), "က".repeat(116)]);

      assert.equal((await remit({ from: id })).status, "confirmed");
    });

    test("a statement has the whole of a name that does not fit its element", async () => {
      await firm.addCustomer("gus", { name: "Gus" }, { USD: "1" });
      const [family, given] = [`Kamau ${"k".repeat(90)}`, `Wanjiru ${"w".repeat(90)}`];
      await partner.addCustomer("unnamed");
      await remit({ from: "gus", to: "unnamed", beneficiary: person(family, given) });
      assert.equal(elements(await statement("gus"), "Ustrd").join(""), `Full name: ${given} ${family}`);
    });

    test("a customer whose id is too long for the record can be paid, and can refund", async () => {
      const id = "y".repeat(51);
      await partner.addCustomer(id, { name: "Bea" });
      const { ivms101 } = await remit({ to: id });
      assert.deepEqual(Object.keys(ivms101.beneficiary.beneficiaryPerson[0].naturalPerson), ["name", "customerIdentification"]);
      const { reference } = await partner.receiver.expect("remittance.received", ({ customer }) => customer === id);
      assert.equal((await partner.settle(`/v1/remittances/${reference}/refund`, {})).status, "confirmed");
    });

    test("a bad_request leaves its key free, and a key that has waited in a review gets a final answer", async () => {
      const refusal = await remit({ details: details(16) }, "details");
      assert.deepEqual([refusal.code, refusal.unpaid], ["bad_request", false]);
      assert.equal((await remit({ details: details(15) }, "details")).status, "confirmed");

      const large = { from: "maria", firm: other, to: "wanjiru", amount: "51", asset: "USD", details: details(16) };
      assert.equal((await firm.send("POST", "/v1/remittances", large, { key: "held" })).body.code, "held");
      const [{ id }] = (await firm.call("GET", "/v1/reviews")).reviews;
      await firm.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
      const answer = await remit(large, "held");
      assert.deepEqual([answer.code, answer.unpaid], ["declined", true]);
    });

    test("a search finds a payment however its phone number or key was typed", async () => {
      await firm.addCustomer("ben", { phone: "+12025550188" }, { USD: "1" });
      await firm.addCustomer("cy", { phone: "+12025550177" });
      const paid = await firm.settle("/v1/payments", { from: "ben", to: "+12025550177", amount: "1", asset: "USD" }, { key: "a+b=" });
      const typed = ["search=+12025550177", "search=%2B1+(202)+555-0177", `search=${paid.id}+`, "search=a+b=", "customer=+12025550188", "customer=%2B1-202-555-0188", "customer=ben%20"];
      for (const query of typed) assert.deepEqual((await firm.call("GET", `/v1/payments?${query}`)).payments, [paid], query);
      assert.equal((await firm.call("GET", "/office/payments?search=a%2Bb=")).match(/<th [^>]*scope="row">/g).length, 1);
      assert.equal((await firm.send("GET", "/v1/payments?first_day=2027-02-01&last_day=2027-01-01")).status, 400);
    });

    test("a search by a phone number finds no payment whose key is its holder's id", async () => {
      await Promise.all([firm.addCustomer("gus", {}, { USD: "1" }), firm.addCustomer("hal"), firm.addCustomer("1001", { phone: "+12025550166" })]);
      await firm.settle("/v1/payments", { from: "gus", to: "hal", amount: "1", asset: "USD" }, { key: "1001" });
      assert.deepEqual((await firm.call("GET", "/v1/payments?search=%2B12025550166")).payments, []);
    });

    test("the two sides of a transfer have references of their own in statements, which stay the same", async () => {
      await Promise.all([firm.addCustomer("dee", {}, { USD: "2" }), firm.addCustomer("eve")]);
      await firm.settle("/v1/payments", { from: "dee", to: "eve", amount: "1", asset: "USD" });
      const references = async () => elements((await statement("dee")) + (await statement("eve")), "AcctSvcrRef");
      assert.equal(new Set(await references()).size, 3);
      assert.deepEqual(await references(), await references());
      assert.deepEqual(elements(await statement("eve"), "NtryRef"), (await firm.call("GET", "/v1/customers/eve/history")).entries.map(({ cursor }) => cursor));
    });
  });
}

test("every route and page refuses a parameter or a field that it does not know", async () => {
  const firm = firms.east;
  const { paths } = await firm.call("GET", "/openapi.json");
  const routes = Object.entries(paths).flatMap(([path, methods]) => Object.keys(methods).map((method) => [method.toUpperCase(), path.replace(/\{\w+\}/g, "2027-01-01")]));
  const pages = [...(await firm.call("GET", "/office/payments")).split("<main>")[0].matchAll(/<a href="(\/office\/\w+)"/g)].map(([, path]) => ["GET", path]);
  assert.equal(pages.length, 13);
  for (const [method, path] of [...routes, ...pages]) {
    const send = (query, body) => firm.send(method, path + query, method === "GET" ? undefined : body, { key: "k" });
    assert.match((await send("?stat=expired", {})).body.message ?? "", /"stat" is no parameter/, path);
    if (method !== "GET") assert.match((await send("", { stat: 1 })).body.message, /unknown field `stat`/, path);
  }
});

test("a body may begin with a byte order mark, but must be an object that gives nothing twice", async () => {
  const firm = firms.east;
  assert.equal((await firm.call("PUT", "/v1/customers/bom", '\ufeff{"name": "Bom"}')).name, "Bom");
  assert.equal((await firm.send("PUT", "/v1/customers/bom", "[null, null, true]")).status, 400);
  const twice = await firm.send("PUT", "/v1/customers/bom/controls", '{"blocked": false, "daily_limits": {"USD": "500", "USD": "9000"}}');
  assert.match(twice.body.message ?? "", /"USD" is given twice/);
});

test("a back end that fails is named in the log with its status, and is left alone for as long as it asks", async () => {
  const [port, calls] = [site.ports(1), []];
  const waits = ["120", new Date(Date.now() + 400_000).toUTCString()];
  const backEnd = createServer((call, reply) => {
    const isQuestion = call.url === "/screen";
    if (!isQuestion) calls.push({ id: call.headers["webhook-id"], agent: call.headers["user-agent"], timeMs: Date.now(), wait: waits[calls.length % 2] });
    reply.writeHead(isQuestion ? 502 : 429, isQuestion ? {} : { "retry-after": calls.at(-1).wait }).end();
  });
  await once(backEnd.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => backEnd.close().closeAllConnections());
  const webhook = { url: `http://127.0.0.1:${port}`, secret: firms.east.receiver.secret };
  const firm = new Firm(site, network, "south", sqliteFile(site, "south"), { webhook, screens: true });
  await firm.setUp([]);
  for (const id of ["ann", "bea"]) await firm.addCustomer(id, {}, { USD: "1" });
  await eventually("both have been tried", () => calls.length >= 2);
  assert.match(calls[0].agent ?? "", /^trellis-gateway\/\d/);
  const dueMs = async ({ id }) => (await firm.database.query(`SELECT due_ms FROM webhooks WHERE id = '${id}'`))[0].due_ms;
  await eventually("both are put off", async () => (await dueMs(calls[0])) >= calls[0].timeMs + 120_000 && (await dueMs(calls[1])) >= Date.parse(waits[1]) - 1_000);
  const log = () => readFile(firm.gateways[0].log, "utf8");
  assert.match(await log(), /a webhook was not taken: it answered 429/);
  await eventually("the screening service is named too", async () => /gave no verdict: it answered 502/.test(await log()));
});
