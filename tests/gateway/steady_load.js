// Back ends that keep paying while a test does something to their firm.

import assert from "node:assert/strict";

/** Each of `payers` sends one cent after another from ann to the shop, first to the gateway with its number. */
export async function keepPaying(firm, payers) {
  await firm.addCustomer("shop");
  await firm.addCustomer("ann", {}, { USD: "100000" });
  const cent = { from: "ann", to: "shop", amount: "0.01", asset: "USD" };
  /** How many have been confirmed for each first gateway, and every reply that asked for another try. */
  const [paid, retries, answers] = [firm.gateways.map(() => 0), [], new Map()];
  let isOver = false;
  const running = Promise.all(payers.map(async (gateway, payer) => {
    for (let count = 0; !isOver; count++) {
      const key = `${payer}-${count}`;
      answers.set(key, await firm.settle("/v1/payments", cent, { key, gateway, heard: (reply) => reply.retry && retries.push(reply) }));
      paid[gateway]++;
    }
  }));
  /** Checks that each key has paid once, and keeps its answer. */
  async function end() {
    isOver = true;
    await running;
    const keys = [...answers.keys()];
    await Promise.all(payers.map(async () => {
      for (let key; (key = keys.pop()); ) assert.deepEqual(await firm.settle("/v1/payments", cent, { key }), { ...answers.get(key), status: "confirmed" });
    }));
    await firm.ready();
    assert.deepEqual(await firm.balances("shop"), { USD: (answers.size / 100).toFixed(2) });
  }
  return { paid, retries, end };
}
