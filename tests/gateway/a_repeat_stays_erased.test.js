// A back end may send a request again long after it was answered, with the names that it had at first.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

test("a request that is sent again puts no erased number back in the audit log (bug 1840)", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"), { compliance: 'approval_above = { USD = "50" }' });
  await firm.setUp([]);
  const phones = { bea: "+15550100771", cy: "+15550100882" };
  await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), ...Object.entries(phones).map(([id, phone]) => firm.addCustomer(id, { phone }))]);
  const payAll = () => Promise.all(Object.entries(phones).map(([key, to]) => firm.settle("/v1/payments", { from: "ann", to, amount: "1", asset: "USD" }, { key })));
  const entriesWith = async (phone) => (await firm.database.query(`SELECT 1 FROM audit WHERE action = 'POST /v1/payments' AND detail LIKE '%${phone}%'`)).length;
  const ids = (await payAll()).map(({ id }) => id);
  await eventually("she is erased", () => firm.call("POST", "/v1/customers/bea/erasure", {}));
  const before = await entriesWith(phones.cy);

  assert.deepEqual((await payAll()).map(({ id }) => id), ids);
  assert.equal(await entriesWith(phones.bea), 0);
  assert.ok((await entriesWith(phones.cy)) > before);
});
