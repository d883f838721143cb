// A back end may send a request again long after it was answered, with the names that it had at first (bug 1840).

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { person } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, firm;
before(async () => {
  site = await Site.open();
  firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"), { compliance: 'approval_above = { USD = "50" }' });
  await firm.setUp([firm]);
  await firm.addCustomer("ann", {}, { USD: "1000" });
});
after(() => site?.close());

const usd = (amount, more) => ({ amount, asset: "USD", ...more });

/** Each has how it is answered, and gives a request that names a customer by its number or describes it. */
const REQUESTS = {
  "a payment": ["confirmed", ({ phone }) => ["/v1/payments", usd("1", { from: "ann", to: phone })]],
  "a payment request": ["open", ({ phone }) => ["/v1/payment-requests", usd("1", { to: phone })]],
  "a hold": ["open", ({ phone }) => ["/v1/holds", usd("1", { from: "ann", to: phone })]],
  "a payment in a review": ["held", ({ phone }) => ["/v1/payments", usd("60", { from: "ann", to: phone })]],
  "a remittance within the firm": ["confirmed", ({ phone }) => ["/v1/remittances", usd("1", { from: "ann", firm: "north", to: phone })]],
  "a refused payment": ["insufficient_funds", ({ phone }) => ["/v1/payments", usd("1", { from: "ann", to: phone, asset: "KES" })]],
  "a remittance in a review, by number": ["held", ({ phone }) => ["/v1/remittances", usd("60", { from: "ann", firm: "north", to: phone })]],
  "a remittance in a review, by id": ["held", ({ id, name }) => ["/v1/remittances", usd("60", { from: "ann", firm: "north", to: id, beneficiary: person(name) })]],
};

describe("a request that is sent again puts nothing of an erased customer's back in the audit log, and all of another's", { concurrency: true }, () => {
  for (const [place, [what, [answer, request]]] of Object.entries(REQUESTS).entries()) {
    test(what, async () => {
      const both = ["bea", "cy"].map((who, last) => ({ id: `${who}-${place}`, phone: `+155501007${place}${last}`, name: `Named${who}${"abcdefgh"[place]}` }));
      const [erased, other] = both;
      const isAnswered = async (it) => (({ body }) => body.status ?? body.code)(await firm.send("POST", ...request(it), { key: it.id })) === answer;
      const sendBoth = () => Promise.all(both.map((it) => eventually(`it is ${answer}`, () => isAnswered(it))));
      const entriesOf = async ({ phone, name }) => (await firm.database.query(`SELECT 1 FROM audit WHERE detail LIKE '%${phone}%' OR detail LIKE '%${name}%'`)).length;
      await Promise.all(both.map(({ id, phone, name }) => firm.addCustomer(id, { phone, name })));
      await sendBoth();
      await eventually("she is erased", () => firm.call("POST", `/v1/customers/${erased.id}/erasure`, {}));
      const earlier = await entriesOf(other);

      await sendBoth();
      assert.equal(await entriesOf(erased), 0);
      assert.ok((await entriesOf(other)) > earlier);
    });
  }
});
