// An issuer pays nothing twice for what release 0.2.0 took in. make_treasury.js saved that.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { outcome, speakAs } from "../gateway/partner_firms.js";
import { eventually } from "../gateway/processes.js";
import { CENT } from "../gateway/rival.js";
import { SETBACKS } from "../gateway/setbacks.js";
import { SAVED, openFirmAndIssuer } from "./treasury_world.js";
import { start, unpack } from "./upgrading.js";
import { openSite } from "./world.js";

let site, saved, firm, issuer;

before(async () => {
  site = await openSite("0.2.0");
  saved = await unpack(SAVED, site.folder);
  [firm, issuer] = await openFirmAndIssuer(site);
  [firm.token, issuer.token] = saved.tokens;
  await Promise.all([firm, issuer].map(start));
});
after(() => site?.close());

test("of the open fundings with one bank reference, one is paid, and the others can be rejected", async () => {
  const decide = (id, action) => issuer.settle(`/v1/treasury/orders/${id}/${action}`, { note: "FT1" });
  const replies = await Promise.all(saved.fundings.map((id) => decide(id, "complete")));
  const refused = saved.fundings.filter((_, place) => replies[place].code === "already_paid");
  assert.equal(refused.length, 2);
  for (const id of refused) assert.equal(outcome(await decide(id, "reject")), "rejected");
  assert.deepEqual(await issuer.balances("reserve"), { USD: "960.00" });
});

test("a fee to the reserve cannot be claimed as a redemption, with its details or without", async () => {
  const liar = await speakAs("north", issuer);
  const notice = { kind: "redemption", link: saved.fee.ledger_payment.slice(0, 32), money: CENT, bank_reference: "N-1" };
  const claim = () => eventually("the issuer answers", () => liar.ask({ treasury: notice }).then((it) => !it.Err?.retry && outcome(it.Ok ?? it.Err)));
  assert.equal(await claim(), "declined");
  await firm.settle("/v1/treasury/orders", { kind: "redemption", issuer: "east", customer: "ann", amount: "5", asset: "USD", bank_reference: "N-2" });
  await eventually("a new redemption is taken in", async () => (await issuer.call("GET", "/v1/treasury/orders?bank_reference=N-2")).orders.length);
  await firm.gateways[0].kill();
  await SETBACKS["an empty database"](issuer)();
  assert.equal(await claim(), "declined");
});
