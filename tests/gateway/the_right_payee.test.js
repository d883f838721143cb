// A remittance pays the person whom its sender meant, or nobody. North sends, east has the payees, and south is the desk.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { outcome, person } from "./partner_firms.js";
import { Site, clearOfMidnight, sqliteFile, startNetwork } from "./processes.js";

let site, network, north, east, south;
let numbers = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  const firm = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  north = firm("north", { remittances: 'default_desk = "south"', compliance: 'approval_above = { USD = "50" }' });
  east = firm("east", { remittances: 'phone_prefixes = ["+254"]', screens: true });
  south = firm("south", { remittances: 'desk_customer = "desk"', screens: true });
  await Promise.all([north.setUp([north, east, south]), east.setUp([north]), south.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann Sender" }, { USD: "10000" }), south.addCustomer("desk", {}, { KES: "1000000" })]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
});
after(() => site?.close());

const order = (to, more) => ({ from: "ann", firm: "east", to, amount: "1", asset: "USD", ...more });
const remit = (to, more, key) => north.settle("/v1/remittances", order(to, more), { key });

async function newPayee(name, firm = east) {
  const id = `${254_700_000_000 + numbers++}`;
  await firm.addCustomer(id, { name, phone: `+${id}` });
  return { id, phone: `+${id}` };
}

test("a beneficiary's name must be the payee's whole name, however it is spelt", async () => {
  const cases = [
    ["Maria Elena Lopez", "Maria", "declined"],
    ["Maria Elena Lopez", "Elena Lopez", "declined"],
    ["Lopez", "Jose Lopez", "declined"],
    ["MOLLER, Michal", "Michał Møller", "confirmed"],
  ];
  const tried = cases.map(async ([named, holder]) => [named, holder, outcome(await remit((await newPayee(holder)).phone, { beneficiary: person(named) }))]);
  assert.deepEqual(await Promise.all(tried), cases);
});

test("aliases give a partner no more than ten guesses at a name", async () => {
  await clearOfMidnight();
  const { phone } = await newPayee("Kamau");
  const guess = async (...names) => outcome((await north.send("POST", "/v1/remittances", order(phone, { beneficiary: person(...names) }), { key: names.join("") })).body);
  assert.deepEqual([await guess(..."abcdefgh"), await guess("i", "j", "Kamau"), await guess("i", "Kamau")], ["declined", "too_many_look_ups", "confirmed"]);
});
