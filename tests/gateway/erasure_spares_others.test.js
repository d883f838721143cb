// A request that was refused moves no phone number, so an erasure takes no other customer's audit entries after one (bug 1377).

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, firm;
before(async () => {
  site = await Site.open();
  firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"), { compliance: " " });
  await firm.setUp([]);
});
after(() => site?.close());

const put = (id, phone) => eventually(`${id} has her number`, () => firm.addCustomer(id, { phone }));
const pay = (from, key) => firm.settle("/v1/payments", { from, to: "nobody", amount: "1", asset: "USD" }, { key });
const erase = (id) => eventually(`${id} is erased`, () => firm.call("POST", `/v1/customers/${id}/erasure`, {}));

/** As the audit log names them for that key. */
async function payers(key) {
  const rows = await firm.database.query(`SELECT detail FROM audit WHERE detail LIKE '%"${key}"%' AND detail LIKE '%"body"%'`);
  return [...new Set(rows.map(({ detail }) => JSON.parse(JSON.parse(detail).body).from))];
}

/** Each gives Ann's first number, whose request is refused, and what it asks. Bea has the `shared` number by then. */
const CASES = {
  "a misnamed field of the next holder's": ({ shared }) => [shared, "bea", { nmae: "Bea" }],
  "the next holder's try for a number that is taken": ({ shared, own }) => [shared, "bea", { phone: own }],
  "the erased customer's try for her former number": ({ shared }) => [shared, "ann", { phone: shared }],
  "her try for a number that was never hers": ({ shared, own }) => [own, "ann", { phone: shared }],
  "a bad request of hers with such a number": ({ shared, own }) => [own, "ann", { phone: shared, nmae: "Ann" }],
};

for (const [place, [what, plot]] of Object.entries(CASES).entries()) {
  test(`an erasure takes only its customer's entries, after ${what}`, { timeout: 600_000 }, async () => {
    const [ids, shared, own] = [{ ann: `ann${place}`, bea: `bea${place}` }, `+2547000001${place}1`, `+2547000002${place}2`];
    const [first, who, refused] = plot({ shared, own });
    await put(ids.ann, first).then(() => put(ids.ann, own)).then(() => put(ids.bea, shared));
    await eventually("it is refused", async () => (await firm.send("PUT", `/v1/customers/${ids[who]}`, refused)).body.retry === false);
    await Promise.all([pay(shared, `theirs-${place}`), pay(own, `hers-${place}`)]);
    await erase(ids.ann);
    assert.deepEqual([await payers(`theirs-${place}`), await payers(`hers-${place}`)], [[shared], ["(erased)"]]);
  });
}

test("an erasure takes only its customer's entries, after two requests at once for the next holder (bug 1642)", { timeout: 600_000 }, async () => {
  for (let round = 10; round < 30; round++) {
    const [ann, bea, shared, key] = [`ann${round}`, `bea${round}`, `+2547000003${round}`, `raced-${round}`];
    await put(ann, shared).then(() => put(ann, `+2547000004${round}`)).then(() => put(bea));
    const [, given] = await Promise.all([{ nmae: "Bea" }, { phone: shared }].map((body) => firm.send("PUT", `/v1/customers/${bea}`, body)));
    if (given.status !== 200) await put(bea, shared);
    await pay(shared, key);
    await erase(ann);
    assert.deepEqual(await payers(key), [shared], `Bea's entry was wiped in try ${round - 9}`);
  }
});
