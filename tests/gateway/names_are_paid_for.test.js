// A partner learns a customer's whole name by paying that customer, and honest traffic meets no default limit (bug 1830).
// East has the default settings, but tells south whole names. West tells it two a day.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { beneficiaryOf, outcome, signerFor } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { CENT, randomHex } from "./rival.js";

const [NAME, MASKED] = ["Wanjiru Kamau", "Wa*** K***"];
/** More than the 1,000 that a partner which has paid nothing may miss. */
const PAYEES = 1_200;
const phoneOf = (place) => `+2547${String(place).padStart(8, "0")}`;
const places = (count, first = 0) => Array.from({ length: count }, (_, place) => first + place);
let site, north, east, south, west;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const create = (name, remittances) => new Firm(site, network, name, sqliteFile(site, name), { remittances });
  [north, south, east] = [create("north"), create("south"), create("east", 'full_names = ["south"]')];
  west = create("west", 'full_names = ["south"]\nlimits = { names_per_day = 2 }');
  await Promise.all([north.setUp([east]), south.setUp([east, west]), east.setUp([north, south]), west.setUp([south])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann" }, { USD: "100" }), east.importCustomers(places(PAYEES).map((it) => `c${it},${phoneOf(it)},${NAME}`))]);
});
after(() => site?.close());

const lookUp = async (firm, payee) => (await firm.send("GET", `/v1/firms/east/payees/${payee}`)).body;
const remit = (to, payee_token) => north.settle("/v1/remittances", { from: "ann", firm: "east", to, payee_token, amount: "0.01", asset: "USD" });

/** Two hundred at a time. */
async function each(items, work) {
  const results = [];
  for (let first = 0; first < items.length; first += 200) results.push(...(await Promise.all(items.slice(first, first + 200).map(work))));
  return results;
}

/** East's answers to offers that `firm` never initiates. */
async function abandon(firm, payees) {
  const [rival, { tag }] = [await signerFor(firm.name, east), await firm.account()];
  const [link, initiator] = [rival.linkTo("east", east.gateways[0].partnerUrl), { admission: 0, tag }];
  const path = { price: CENT, via: rival.accountOf(firm.name, initiator), received: CENT, to: await link.account() };
  const offer = (payee) => rival.offer(path, { initiator, announcement: { salt: randomHex(32), id: randomHex(16), payee, details: {} } });
  return link.askAll(payees.map((it) => ({ offer: offer(it) })));
}

test("an offer that is never paid gets no name, unless the firm tells that partner whole names", async () => {
  const payees = ["c0", phoneOf(1)];
  assert.deepEqual(await abandon(north, payees), Array(2).fill({ Ok: "named_once_paid" }));
  for (const answer of await abandon(south, payees)) assert.match(JSON.stringify(answer), new RegExp(NAME));
});

test("a look-up gives a masked name, and the whole one only to such a partner", async () => {
  assert.deepEqual(await lookUp(north, "c0"), { name: null, masked_name: MASKED });
  assert.deepEqual(await lookUp(south, "c0"), { name: NAME, masked_name: MASKED });
});

test("more payees may be looked up at once than may be missed, and each record has the name once it is paid", async () => {
  const found = await each(places(PAYEES), (it) => lookUp(north, phoneOf(it)));
  assert.deepEqual(new Set(found.map((it) => it.code ?? `${it.name} ${it.masked_name}`)), new Set([`null ${MASKED}`]));
  const paid = await each(places(PAYEES), (it) => remit(phoneOf(it), found[it].payee_token));
  assert.deepEqual(new Set(paid.map((it) => `${outcome(it)} ${beneficiaryOf(it)}`)), new Set([`confirmed ${NAME}`]));
  assert.equal(beneficiaryOf(await north.receiver.expect("payment.confirmed", ({ id }) => id === paid.at(-1).id)), NAME);
});

test("a payment buys no later name of the same customer", async () => {
  await east.addCustomer("c2", { name: "Otieno Next" });
  assert.deepEqual([await abandon(north, ["c2"]), await lookUp(north, "c2")], [[{ Ok: "named_once_paid" }], { name: null, masked_name: "Ot*** N***" }]);
});

test("a partner that pays may miss more payees than one that does not, also after a restart", async () => {
  await eventually("most are counted", async () => (await east.database.query("SELECT used FROM rations WHERE what = 'paid'"))[0]?.used > PAYEES / 2);
  await east.gateways[0].kill();
  east.gateways[0].start();
  await east.ready();
  const misses = async (firm) => {
    await eventually("east answers", async () => (await lookUp(firm, "c0")).masked_name);
    return (await each(places(1_100, PAYEES), (it) => lookUp(firm, phoneOf(it)))).filter(({ code }) => code === "unknown_payee").length;
  };
  assert.deepEqual([await misses(north), await misses(south)], [1_100, 1_000]);
});

test("a partner that is told whole names gets none from a look-up beyond `names_per_day`", async () => {
  await west.importCustomers(places(4).map((it) => `c${it},${phoneOf(it)},${NAME}`));
  const names = [];
  for (const place of places(4)) names.push((await south.send("GET", `/v1/firms/west/payees/${phoneOf(place)}`)).body);
  assert.deepEqual(names.map((it) => it.name ?? null), [NAME, NAME, null, null], JSON.stringify(names));
});
