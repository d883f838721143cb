// Freezes and changes of seed in a campaign, and what the ledger must show of them. They have customers of their own, so
// the remittances are held to the same answers as without them.

import { setTimeout as sleep } from "node:timers/promises";

import { eventually } from "./processes.js";

export const SUSPECT = "suspect";

/** The first firm becomes an issuer of shillings, and each gets a customer for it to freeze. */
export async function prepareFreezes(firms) {
  await Promise.all([firms[0].addCustomer("issuer", {}, { KES: "1" }), ...firms.map((firm) => firm.addCustomer(SUSPECT, {}, { KES: "1000" }))]);
  await firms[0].makeIssuer("issuer", "KES");
}

/** Each suspect in turn is frozen while it pays, tries to pay again, and is thawed. No two payments have the same amount. */
export async function injectFreezes(firms, random, isOver) {
  const tries = [];
  const pay = async (firm, isFrozen) => {
    const attempt = { firm: firm.name, units: tries.length + 1, isFrozen };
    tries.push(attempt);
    attempt.answer = await firm.settle("/v1/payments", { from: SUSPECT, to: "treasury", amount: (attempt.units / 100).toFixed(2), asset: "KES" });
  };
  const order = async (firm, owner, frozen) => {
    await eventually("the order is confirmed", async () => (await firms[0].settle("/v1/freezes", { asset: "KES", owner, frozen })).status === "confirmed");
    const shown = async () => (await firm.call("GET", `/v1/customers/${SUSPECT}/balances`, undefined, { timeoutMs: 2_000 })).balances[0].frozen;
    await eventually(`${firm.name} shows the order`, async () => Boolean(await shown()) === frozen);
  };
  while (!isOver()) {
    const firm = random.pick(firms);
    const owner = firm.customers.get(SUSPECT);
    const racing = sleep(200 * random()).then(() => pay(firm));
    await order(firm, owner, true);
    await pay(firm, true);
    await order(firm, owner, false);
    await Promise.all([racing, pay(firm, false)]);
  }
  return tries;
}

/** Each firm changes its seed once, in the middle half of the campaign. */
export function injectSeeds(firms, random, campaignMs) {
  return Promise.all(firms.map((firm) => sleep(campaignMs * (0.25 + random() / 2)).then(() => firm.changeSeed())));
}

/** `ledger` has each payment's real `spenders` and `freezes`. Everywhere else, a customer's old address reads as its present one. */
export function checkFreezesAndSeeds({ tries, ledger, unspent, firms }, require) {
  const frozen = new Set();
  for (const { id, spenders, freezes } of ledger) {
    require(spenders.every((account) => !frozen.has(account)), "spent while frozen", id);
    for (const { asset, owner, frozen: is } of freezes) frozen[is ? "add" : "delete"](`${owner} ${asset}`);
  }
  const debitOf = ({ nets }, firm) => -nets.get(`${firms[firm].customers.get(SUSPECT)} KES`);
  for (const { firm, units, isFrozen, answer } of tries) {
    const paid = ledger.filter((payment) => debitOf(payment, firm) === units).map(({ id }) => id);
    require(paid.join() === (answer.status === "confirmed" ? answer.ledger_payment : ""), "a suspect's answer is not the ledger's", `${firm} ${units}`);
    const isRight = answer.code === "frozen" ? isFrozen !== false : answer.status && !isFrozen;
    require(isRight, "refused as frozen wrongly, or not refused", `${firm} ${units} ${answer.code}`);
  }
  for (const name of Object.keys(firms)) {
    const [suspect, treasury] = [SUSPECT, "treasury"].map((id) => firms[name].customers.get(id));
    const signed = ledger.filter(({ signer, isKept }) => signer === suspect && !isKept);
    for (const payment of signed) require(payment.nets.get(`${treasury} KES`) === debitOf(payment, name), "a suspect paid someone else", payment.id);
    require(signed.length === tries.filter(({ firm, answer }) => firm === name && answer.status === "confirmed").length, "a suspect paid unasked", name);
  }
  const underReview = new Set(Object.values(firms).flatMap(({ books }) => books.outputs.filter(({ review }) => review).map(({ number }) => number)));
  for (const { number, isAtOldAddress } of unspent) require(!isAtOldAddress || underReview.has(number), "not swept", number);
}
