// What a rival learns of a firm's customers, with a node of its own and as that firm's partner.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { bech32m } from "@scure/base";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const [PAYEE, SHOP, PHONE, NAME, REFERENCE] = ["payee-7731", "shop-4410", "+254700000001", "Wanjiru Kamau", "invoice 55012"];
const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });

let site, network, north, south, east, sent;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const firms = ["north", "south", "east"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  [north, south, east] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all([east.addCustomer(PAYEE, { phone: PHONE, name: NAME }), east.addCustomer(SHOP)]);
  sent = [];
  for (const firm of [north, south]) await firm.addCustomer("sender-2209", { name: "Maria Lopez" }, { USD: "10" });
  for (const firm of [north, north, south]) sent.push(await firm.settle("/v1/remittances", { ...usd("sender-2209", PHONE, "3"), firm: "east" }));
  assert.deepEqual(sent.map(({ status }) => status), Array(3).fill("confirmed"));
});
after(() => site?.close());

test("neither firm of a remittance learns the address or the id of the other's customer", async () => {
  await eventually("all have arrived", async () => (await east.balances(PAYEE)).USD === "9.00");
  const knowledge = async (firm, path) => JSON.stringify([await firm.call("GET", path), await firm.database.query("SELECT details FROM personal_details")]);
  const [senders, payees] = [await knowledge(north, "/v1/payments"), await knowledge(east, `/v1/customers/${PAYEE}/history`)];
  assert.deepEqual([NAME, PAYEE, east.customers.get(PAYEE)].map((text) => senders.includes(text)), [true, false, false]);
  assert.deepEqual(["Maria Lopez", "sender-2209", north.customers.get("sender-2209")].map((text) => payees.includes(text)), [true, false, false]);
});

test("a customer has one pseudonym for each partner", () => {
  const [first, again, others] = sent.map(({ ivms101 }) => ivms101.beneficiary.beneficiaryPerson[0].naturalPerson.customerIdentification);
  assert.equal(first, again);
  assert.notEqual(first, others);
});

test("no ledger names a customer who is paid by a partner, pays within its firm, and pays a wallet", async () => {
  const [{ address: wallet }] = await network.wallet("list");
  assert.equal((await east.settle("/v1/payments", { ...usd(PAYEE, SHOP, "2"), reference: REFERENCE })).status, "confirmed");
  const { ledger } = await east.settle("/v1/payments", { ...usd(SHOP, wallet, "1"), reference: "meant for anyone" });
  const read = async (sequence) => {
    const reply = await fetch(`${network.nodes[0].api}/v1/ledgers/${sequence}/raw`);
    return reply.ok && Buffer.from(await reply.arrayBuffer());
  };
  const ledgers = [];
  for (let sequence = 1; sequence <= ledger; sequence++) ledgers.push(await eventually(`a node has ledger ${sequence}`, () => read(sequence)));
  const all = Buffer.concat(ledgers);
  const keyOf = (address) => Buffer.from(bech32m.fromWords(bech32m.decode(address, 90).words));
  // A deposit and a payment to a wallet are public, which shows that the search finds what is there.
  assert.ok(all.includes("meant for anyone") && all.includes(keyOf(north.customers.get("sender-2209"))));
  const secrets = [PAYEE, SHOP, PHONE, NAME, REFERENCE, "sender-2209", ...[PAYEE, SHOP].map((id) => keyOf(east.customers.get(id)))];
  assert.deepEqual(secrets.filter((secret) => all.includes(secret)), []);
});
