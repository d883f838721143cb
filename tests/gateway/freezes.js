// Freezes and changes of seed in a campaign, and what the ledger must show of them. They have customers of their own, so
// the remittances are held to the same answers as without them.

import { setTimeout as sleep } from "node:timers/promises";

import { pay } from "./orders.js";
import { eventually } from "./processes.js";

const SUSPECT = "suspect";

/** The first firm becomes an issuer of shillings, and each gets a customer for it to freeze. */
export async function prepareFreezes(firms) {
  await Promise.all([firms[0].addCustomer("issuer", {}, { KES: "1" }), ...firms.map((firm) => firm.addCustomer(SUSPECT, {}, { KES: "1000" }))]);
  await firms[0].makeIssuer("issuer", "KES");
}

/** Each suspect in turn is frozen while it pays, tries to pay again, and is thawed. No two payments have the same amount. */
export async function injectFreezes(world, random, isOver) {
  const [{ firms }, tries] = [world, []];
  const attempt = async (firm, spell, isFrozen) => {
    const made = { firm: firm.name, units: tries.length + 1, spell, isFrozen };
    tries.push(made);
    made.answer = await pay(world, firm, { from: SUSPECT, to: "treasury", amount: (made.units / 100).toFixed(2), asset: "KES" }, { mayFail: "frozen" });
  };
  /** The suspect tries to pay as soon as the issuer has its answer. Returns the order's ledger. */
  const order = async (firm, owner, frozen, spell) => {
    const ledger = await eventually("the order is confirmed", async () => (await firms[0].settle("/v1/freezes", { asset: "KES", owner, frozen })).ledger);
    await attempt(firm, spell, frozen);
    const shown = async () => (await firm.call("GET", `/v1/customers/${SUSPECT}/balances`, undefined, { timeoutMs: 2_000 })).balances[0].frozen;
    await eventually(`${firm.name} shows the order`, async () => Boolean(await shown()) === frozen);
    return ledger;
  };
  while (!isOver()) {
    const firm = random.pick(firms);
    const [owner, spell] = [firm.customers.get(SUSPECT), {}];
    const racing = sleep(200 * random()).then(() => attempt(firm, spell));
    spell.from = await order(firm, owner, true, spell);
    await attempt(firm, spell, true);
    spell.until = await order(firm, owner, false, spell);
    await Promise.all([racing, attempt(firm, spell, false)]);
  }
  return tries;
}

/** Each firm changes its seed once, in the middle half of the campaign. */
export function injectSeeds(firms, random, campaignMs) {
  return Promise.all(firms.map((firm) => sleep(campaignMs * (0.25 + random() / 2)).then(() => firm.changeSeed())));
}

export function checkFreezes({ tries }, require) {
  for (const { firm, units, spell, isFrozen, answer } of tries) {
    const isRight = answer.code === "frozen" ? isFrozen !== false : answer.status && !isFrozen;
    require(isRight, "refused as frozen wrongly, or not refused", `${firm} ${units} ${answer.code} in ledgers ${spell.from} to ${spell.until}`);
  }
}
