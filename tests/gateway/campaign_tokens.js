// Remittances by payee token within a campaign. Each joins the record like any other, so check.js holds it to every promise.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { eventually } from "./processes.js";

const PAUSE_MS = 250;
const PATIENCE_MS = 300_000;

async function tokenOf(sender, receiver, phone) {
  let tries = 0;
  const ask = () => sender.call("GET", `/v1/payees/${phone}`, undefined, { gateway: tries++ % 2, timeoutMs: 10_000 });
  const { payees } = await eventually(`${sender.name} finds ${phone}`, ask, PATIENCE_MS);
  assert.deepEqual(payees.map(({ firm }) => firm), [receiver.name]);
  return payees[0].payee_token;
}

/** Before any fault, one number at each firm changes hands. Each other firm gets a `stale` token for it, and a `sound` one. */
export async function gatherTokens({ firms }) {
  const atEach = firms.map(async (receiver) => {
    const [[[owner, { phone }], [former, details]], senders] = [receiver.people, firms.filter((it) => it !== receiver)];
    await receiver.addCustomer(owner, { phone: null });
    await receiver.addCustomer(former, { phone });
    const stale = await Promise.all(senders.map((sender) => tokenOf(sender, receiver, phone)));
    await receiver.addCustomer(former, details);
    await receiver.addCustomer(owner, { phone });
    return Promise.all(senders.map(async (sender, place) => ({ sender, receiver, stale: stale[place], sound: await tokenOf(sender, receiver, phone) })));
  });
  return (await Promise.all(atEach)).flat();
}

/** A third of them have a stale token, a third a sound one from before all restores, and the rest one that is looked up just then. */
export async function payByTokens(tokens, random, isOver, start) {
  const all = [];
  for (let units = 1; !isOver(); units++) {
    const [{ sender, receiver, ...kept }, kind] = [random.pick(tokens), ["stale", "sound", "fresh"][units % 3]];
    const [payee, { phone }] = kind === "fresh" ? random.pick(receiver.people) : receiver.people[0];
    const request = { from: random.pick(sender.people)[0], firm: receiver.name, to: phone, amount: (units / 100).toFixed(2), asset: "KES", payee_asset: "KES", details: { purpose: `token ${units}` } };
    const order = { key: `${kind}-token${units}`, sender: sender.name, payee, mustFail: kind === "stale" ? "payee_changed" : undefined, copies: random.pick([1, 2]), gateway: units % 2, heard: [] };
    const begun = Promise.resolve(kept[kind] ?? tokenOf(sender, receiver, phone)).then((payee_token) => start({ ...order, request: { ...request, payee_token } }));
    begun.catch(() => {});
    all.push(begun);
    await sleep(PAUSE_MS);
  }
  await Promise.all(all);
}
