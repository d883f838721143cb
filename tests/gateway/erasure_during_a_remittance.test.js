// An erasure covers a remittance that has read its sender's details, and is still waiting for a desk's price.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { frontOf, gate } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS, whileStopped } from "./setbacks.js";

/** The erasure must be posted before the sender gives the desk up, which takes seconds. A round that misses this passes. */
const ROUNDS = 2;

test("the partner gives back no name that was erased while a remittance waited (bug 1502)", { timeout: 900_000 }, async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const create = (name, remittances) => new Firm(site, network, name, sqliteFile(site, name), { remittances });
  const [sender, desk] = [create("north", 'default_desk = "south"'), create("south", 'desk_customer = "desk"')];
  const front = await frontOf(site, desk);
  let hold = () => {};
  // A sender that knows the desk's prices asks for no quote.
  front.handle = async ({ message }, passOn) => {
    if (message.includes('"prices"')) throw new Error("no prices");
    if (message.includes('"quote"')) await hold();
    return passOn();
  };
  await Promise.all([sender.setUp([front]), desk.setUp([sender])]);
  await Promise.all([desk.addCustomer("bob"), desk.addCustomer("desk", {}, { KES: "10000" })]);
  await eventually("the desk has a price", () => desk.call("PUT", "/v1/rates/USD/KES", { rate: "100" }));
  const count = async (rows) => (await sender.database.query(`SELECT 1 FROM ${rows}`)).length;
  async function assertErased() {
    await eventually("nothing is being recalled", async () => (await count("recalls WHERE due_ms < 1e15 AND customer <> 'bea'")) === 0);
    assert.equal(await count("personal_details WHERE details LIKE '%Erasable%'"), 0);
  }

  for (let round = 0; round < ROUNDS; round++) {
    const [id, asked, erased] = [`ann-${round}`, gate(), gate()];
    await sender.addCustomer(id, { name: "Zelda Erasable" }, { USD: "10" });
    hold = () => (asked.open(), erased);
    const paying = sender.settle("/v1/remittances", { from: id, firm: "south", to: "bob", amount: "1", asset: "USD", payee_asset: "KES" });
    await Promise.race([asked, paying]);
    const erasing = eventually("she is erased", () => sender.call("POST", `/v1/customers/${id}/erasure`, {}));
    await eventually("the erasure is posted", () => count(`erasure_times WHERE customer = '${id}'`)).then(erased.open);
    await Promise.all([paying, erasing]);
    await assertErased();
    // So that it forgets that quote.
    await whileStopped(sender, () => {}).then(() => sender.ready());
  }

  const comeBack = (funds) => eventually("Bea has her name", () => sender.addCustomer("bea", { name: "Bea Anew" }, funds));
  await sender.addCustomer("bea", { name: "Bea Erasable" });
  await eventually("Bea is erased", () => sender.call("POST", "/v1/customers/bea/erasure", {}));
  await comeBack({ USD: "1" });
  await sender.settle("/v1/remittances", { from: "bea", firm: "south", to: "bob", amount: "1", asset: "USD" });

  await t.test("nor to books that were emptied, and have lost their spare copy", async () => {
    await SETBACKS["an empty database"](sender)();
    await sender.ready();
    await eventually("the books have all", () => sender.call("GET", "/v1/payments"));
    await assertErased();
  });

  await t.test("a customer who came back just after her erasure gets the details of her new remittance", async () => {
    await eventually("the partner has been asked", () => count("recalls WHERE customer = 'bea' AND attempts > 1"));
    await comeBack();
    await eventually("they are back", () => count("personal_details WHERE details LIKE '%originator%Bea Anew%'"));
  });
});
