// Personal details that a restore has lost never pass for none, and those that were erased never come back.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { stallScreening } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { SETBACKS, whileStopped } from "./setbacks.js";

const PHONE = "+254700000001";
const usd = (from, to, amount, more) => ({ from, to, amount, asset: "USD", ...more });
const person = (name) => ({ naturalPerson: { name: { nameIdentifier: [{ primaryIdentifier: name, naturalPersonNameIdentifierType: "LEGL" }] }, customerIdentification: "7" } });
const allIsScreened = (firm) => eventually("all is screened", async () => (await firm.call("GET", "/v1/reviews?state=screening")).reviews.length === 0);

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** North screens, and has the shop, which has money. East has Eve, who has too. */
async function open(t, startDatabase = sqliteFile) {
  const annex = await Site.open();
  t.after(() => annex.close());
  const north = new Firm(annex, network, "north", await startDatabase(annex, "books"), { screens: true, compliance: 'approval_above = { USD = "500" }' });
  const east = new Firm(annex, network, "east", sqliteFile(annex, "east"));
  await Promise.all([north.setUp([east, north]), east.setUp([north])]);
  await Promise.all([north.addCustomer("shop", {}, { USD: "10" }), east.addCustomer("eve", { name: "Eve East" }, { USD: "10" })]);
  const backUp = async (firm = north) => {
    const goBack = await SETBACKS["a backup"](firm);
    return () => goBack().then(() => firm.ready());
  };
  const erase = (id) => eventually(`${id} is erased`, () => north.call("POST", `/v1/customers/${id}/erasure`, {}));
  const stored = async () => JSON.stringify(await north.database.query("SELECT details FROM personal_details UNION ALL SELECT rest FROM erased_details"));
  return { north, east, backUp, erase, stored };
}

describe("details that a restore has lost", { concurrency: 4 }, () => {
  test("stay lost as far as a PUT does not give them, until the firm says that there are none (bug 503)", async (t) => {
    const { north, backUp } = await open(t);
    const restore = await backUp();
    await Promise.all([north.addCustomer("ann", { phone: PHONE, name: "Ann Lee" }), north.addCustomer("bob", { name: "Bob" })]);
    await restore();
    const [ann, bob] = await Promise.all(["ann", "bob"].map((id) => north.call("PUT", `/v1/customers/${id}`, { name: "Lee" })));
    assert.deepEqual([ann.name, ann.details_lost, bob.details_lost], ["Lee", true, undefined]);
    assert.deepEqual(await north.database.query("SELECT customer FROM lost_details"), [{ customer: "ann" }]);
    assert.equal((await north.send("POST", "/v1/payments", usd("shop", PHONE, "1"), { key: "rent" })).body.code, "try_later");
    await north.addCustomer("ann", { phone: null });
    assert.equal((await north.settle("/v1/payments", usd("shop", PHONE, "1"), { key: "rent" })).code, "unknown_customer");
  });

  test("hold up what would tell a partner that there are none (bug 511)", async (t) => {
    const { north, east, backUp } = await open(t);
    const [restore, put] = [await backUp(), () => north.addCustomer("shop", { phone: PHONE, name: "The Shop" })];
    await put();
    await restore();
    const orders = [[east, usd("eve", "shop", "1", { firm: "north" })], [north, usd("shop", "eve", "1", { firm: "east", originator: person("Keeper") })]];
    const early = await Promise.all([east.send("GET", "/v1/firms/north/payees/shop"), ...orders.map(([firm, order]) => firm.send("POST", "/v1/remittances", order, { key: "once" }))]);
    assert.deepEqual(early.map(({ body }) => body.retry), [true, true, true]);
    await put();
    const [received, sent] = await Promise.all(orders.map(([firm, order]) => firm.settle("/v1/remittances", order, { key: "once" })));
    assert.match(JSON.stringify(received.ivms101), /Shop/);
    assert.equal(sent.details.sender_phone, PHONE);
  });

  test("make no held remittance look like a plain payment, and its review fits its schema (bugs 513 and 740)", async (t) => {
    const { north, backUp } = await open(t);
    await north.addCustomer("ann", {}, { USD: "600" });
    const restore = await backUp();
    await north.send("POST", "/v1/remittances", usd("ann", "eve", "600", { firm: "east" }), { key: "large" });
    await restore();
    const [{ proposal }] = (await north.call("GET", "/v1/reviews?state=held")).reviews;
    assert.deepEqual([proposal.kind, proposal.subject], ["unknown", null]);
    assert.deepEqual((await north.call("GET", "/openapi.json")).components.schemas.Proposal.properties.subject.type, ["object", "null"]);
  });

  test("keep a refund from being screened without its sender (bug 417)", async (t) => {
    const { north, east, backUp } = await open(t);
    await north.settle("/v1/remittances", usd("shop", "eve", "1", { firm: "east" }));
    const [{ reference }, restore] = [await east.receiver.expect("remittance.received", () => true), await backUp()];
    north.receiver.screen = () => 500;
    await east.settle(`/v1/remittances/${reference}/refund`, {});
    const { id } = await eventually("it is being screened", async () => (await north.call("GET", "/v1/reviews?state=screening")).reviews[0]);
    await east.gateways[0].kill();
    await restore();
    north.receiver.screen = () => ({ verdict: "allow" });
    assert.equal(await eventually("it has moved on", () => north.call("GET", `/v1/reviews/${id}`).then(({ state }) => state !== "screening" && state)), "held");
  });

  test("come back from a sender that never heard who the payee is (bug 741)", async (t) => {
    const { north, east, backUp } = await open(t);
    await north.addCustomer("bea", { name: "Bea Best" });
    const restore = await backUp();
    await east.settle("/v1/remittances", usd("eve", "bea", "1", { firm: "north", details: { purpose: "fees" } }));
    await north.gateways[0].kill();
    // As if the answer had been lost on its way.
    await east.database.execute("UPDATE personal_details SET beneficiary = NULL");
    await restore();
    await eventually("they are back", async () => (await north.call("GET", "/v1/customers/bea/history")).entries[0].details.purpose === "fees");
  });
});

for (const [kind, startDatabase] of Object.entries({ SQLite: sqliteFile, PostgreSQL: startPostgres })) {
  describe(`on ${kind}, erased details`, { concurrency: 4 }, () => {
    for (const isRestored of [false, true]) {
      test(`are not written back by a repeated request${isRestored ? ", nor after a restore from before them" : ""} (bugs 411 and 525)`, async (t) => {
        const { north, backUp, erase, stored } = await open(t, startDatabase);
        const restore = await backUp();
        await north.addCustomer("ann", { phone: PHONE }, { USD: "700" });
        const orders = [
          ["/v1/remittances", usd("ann", "eve", "600", { firm: "east", originator: person("Secret") })],
          ["/v1/payouts", { from: "ann", asset: "USD", rows: [{ to: "eve", firm: "east", amount: "1", note: "Secret" }] }],
          ["/v1/payments", usd("shop", PHONE, "1")],
        ];
        const send = (place) => eventually("it is taken", () => north.send("POST", ...orders[place], { key: `key-${place}` }).then(({ body }) => (!body.retry || body.code === "held") && body));
        await allIsScreened(north);
        const [, payout, payment] = [await send(0), await send(1), await send(2)];
        orders.push([`/v1/incoming/${payment.id}/refund`, { reason: "Secret" }]);
        await eventually("it is refunded", async () => (await send(3)).status === "confirmed");
        await eventually("the payout has ended", async () => (await north.call("GET", `/v1/payouts/${payout.id}`)).status === "completed");
        await erase("ann");
        if (isRestored) await restore();
        for (const place of orders.keys()) await send(place);
        assert.doesNotMatch(await stored(), /Secret|254700000001/);
        const [{ reason }] = (await north.call("GET", "/v1/reviews?state=held")).reviews;
        assert.deepEqual([reason, (await north.call("GET", `/v1/payouts/${payout.id}`)).details_erased], ["This text was erased.", true]);
      });
    }

    test("are not written by a remittance that had read them before (bug 411)", async (t) => {
      const { north, east, erase, stored } = await open(t, startDatabase);
      await north.addCustomer("bea", { name: "Bea Secret" });
      const erasures = [];
      north.receiver.screen = async ({ type }) => {
        if (type === "remittance.proposed" && erasures.length === 0) erasures.push(erase("bea"));
        await Promise.all(erasures);
        return { verdict: "allow" };
      };
      await east.settle("/v1/remittances", usd("eve", "bea", "1", { firm: "north" }));
      assert.equal(erasures.length, 1, "the remittance was never screened");
      assert.doesNotMatch(await stored(), /Secret/);
    });

    test("are not written by the rows of a payout, which is cancelled (bug 414)", async (t) => {
      const { north, east, erase, stored } = await open(t, startDatabase);
      await allIsScreened(north);
      await east.gateways[0].kill();
      const { id } = await north.settle("/v1/payouts", { from: "shop", asset: "USD", originator: person("Secret"), rows: Array(10).fill({ to: "eve", firm: "east", amount: "1" }) });
      await erase("shop");
      const { status, rows } = await north.call("GET", `/v1/payouts/${id}`);
      assert.deepEqual([status, rows.cancelled], ["cancelled", 10]);
      assert.doesNotMatch(await stored(), /Secret/);
    });

    test("leave the other customer its side of a remittance within the firm", async (t) => {
      const { north, erase, stored } = await open(t, startDatabase);
      await erase("shop");
      await Promise.all([north.addCustomer("shop", { name: "Corner" }), north.addCustomer("cy", { name: "Secret" }, { USD: "1" })]);
      await allIsScreened(north);
      for (const [from, to] of [["shop", "cy"], ["cy", "shop"]]) await north.settle("/v1/remittances", usd(from, to, "1", { firm: "north" }));
      await erase("cy");
      // This posts the shop's earlier erasure again (bug 901).
      await whileStopped(north, () => trellis("gateway", "rebuild", north.config));
      await north.ready();
      const { entries } = await north.call("GET", "/v1/customers/shop/history");
      const { payments } = await north.call("GET", "/v1/payments?customer=shop");
      assert.deepEqual([entries[0], payments[0]].map((it) => JSON.stringify(it).match(/Corner|Secret/g)), [["Corner"], ["Corner"]]);
      await erase("shop");
      assert.doesNotMatch(await stored(), /Corner|Secret/);
    });

    test("go from what staff typed, and an order that can no longer be screened is held", async (t) => {
      const { north, east, erase } = await open(t, startDatabase);
      await north.addCustomer("shop", { name: "Wanjiru Kamau", phone: PHONE });
      await allIsScreened(north);
      north.receiver.screen = () => 500;
      for (const key of ["one", "two"]) await north.send("POST", "/v1/payments", usd("shop", east.customers.get("eve"), "1"), { key });
      const [decided, left] = (await north.call("GET", "/v1/reviews?state=screening")).reviews;
      const notes = [[decided.id, "Shiru is her nickname"], ["none", "KAMAU, Wanjiru rang"], ["none", "rang 0700 000 001"], ["none", "Peter Kamau rang Wanjiru Otieno"]];
      for (const [id, note] of notes) await north.send("PUT", `/v1/reviews/${id}/decision`, { allow: false, note });
      await erase("shop");
      const log = JSON.stringify(await north.database.query("SELECT detail FROM audit"));
      assert.deepEqual(notes.map(([, note]) => log.includes(note)), [false, false, false, true]);
      await eventually("the other is held", async () => (await north.call("GET", `/v1/reviews/${left.id}`)).state === "held");
    });
  });
}

test("a credit that was under way at an erasure gets no details back after a restore", async (t) => {
  const annex = await Site.open();
  t.after(() => annex.close());
  const firms = [["north", {}], ["east", {}], ["south", { remittances: 'desk_customer = "desk"', screens: true }]].map(([name, options]) => new Firm(annex, network, name, sqliteFile(annex, name), options));
  const [north, east, south] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all([north.addCustomer("bea", { phone: PHONE }), east.addCustomer("eve", {}, { USD: "1" }), south.addCustomer("desk", {}, { KES: "10000" })]);
  await Promise.all([south.call("PUT", "/v1/rates/USD/KES", { rate: "100" }), allIsScreened(south)]);
  const [restore, asked] = [await SETBACKS["a backup"](north), stallScreening(south, "payment.proposed")];
  const sent = east.settle("/v1/remittances", usd("eve", "bea", "1", { firm: "north", desk: "south", payee_asset: "KES", details: { purpose: "Secret" } }));
  const allow = await asked;
  await eventually("north has authorized it", async () => (await north.database.query("SELECT 1 FROM posted_transfers")).length > 0);
  await north.settle("/v1/customers/bea/erasure", {});
  allow();
  assert.equal((await sent).status, "confirmed");
  await north.receiver.expect("remittance.received", () => true);
  // On a slow machine the authorization lapses, and the next one rightly has details.
  const before = await north.database.query("SELECT details FROM personal_details");
  north.receiver.mayDiffer = () => true;
  await restore().then(() => north.ready());
  await eventually("nothing is left to fetch", async () => (await north.database.query("SELECT 1 FROM recalls")).length === 0);
  assert.deepEqual(await north.database.query("SELECT details FROM personal_details"), before);
});

knownBug(1127, test)("a repeated key does not tell whether a guess at an erased number is right", async (t) => {
  const { north, erase } = await open(t);
  await Promise.all([north.addCustomer("ann", { phone: PHONE }), allIsScreened(north)]);
  const pay = async (to) => (await north.settle("/v1/payments", usd("shop", to, "1"), { key: "once" })).code;
  await pay(PHONE);
  await erase("ann");
  assert.equal(await pay(PHONE), await pay("+254700000002"));
});

knownBug(1128, test)("an erasure takes a nickname out of a note about somebody else", async (t) => {
  const { north, erase } = await open(t);
  await north.addCustomer("ann", { name: "Wanjiru Kamau" });
  await north.send("PUT", "/v1/reviews/none/decision", { allow: false, note: "He is Shiru's brother" });
  await erase("ann");
  assert.doesNotMatch(JSON.stringify(await north.database.query("SELECT detail FROM audit")), /Shiru/);
});

test("no byte of an erased name or number stays in SQLite's files (bug 709)", async (t) => {
  const { north, erase } = await open(t);
  // Enough for rows to have moved between pages, and in no order.
  const customers = Array.from({ length: 1_500 }, (_, number) => [`c${number}`, `+2547${10_000_000 + ((number * 7_919) % 10_007)}`, `Quirk ${number} Quill`]);
  for (const part of [customers.slice(0, 100), customers.slice(100)]) await north.importCustomers(part.map(String));
  const erased = customers.slice(100).filter((_, number) => number % 15 === 0);
  await Promise.all(erased.map(([id]) => erase(id)));
  const files = Buffer.concat(await Promise.all(["", "-wal"].map((ending) => readFile(north.database.location + ending))));
  assert.deepEqual(erased.flatMap(([, ...details]) => details).filter((it) => files.includes(it)), []);
  assert.ok(files.includes(customers[1][2]));
});
