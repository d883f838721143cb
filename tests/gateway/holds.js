// Holds and refunds within a campaign: the firms' screening services, their reviewers and their refund desks, and the check of what they did.

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { eventually } from "./processes.js";

/** Long enough for a payment that ignored its hold to reach the ledger first. */
const THINKING_MS = 1_500;

/** Of the remittances that would be paid, some are held as they leave or as they arrive, and some are refunded. */
export function drawHolds(planned, firms, random) {
  const screens = (name) => firms.find((firm) => firm.name === name).options.screens;
  for (const remittance of planned.slice(1).filter(({ mustFail }) => !mustFail)) {
    const draw = (firm) => (random() < 0.08 && screens(firm) ? { allow: random() < 0.6 } : undefined);
    remittance.holds = { out: draw(remittance.sender), in: draw(remittance.request.firm) };
    if (remittance.holds.out?.allow === false) [remittance.mustFail, remittance.holds.in] = ["declined", undefined];
    remittance.wantsRefund = random() < (remittance.holds.in ? 0.5 : 0.05);
  }
}

/** Returns a function that waits until no review or refund is left, once all remittances have their answers. */
export function startStaff({ network, firms }, planned) {
  const byPurpose = new Map(planned.map((remittance) => [remittance.request.details.purpose, remittance]));
  const holdOf = ({ direction, subject }) => byPurpose.get(subject?.details?.purpose)?.holds?.[direction];
  const newest = async ({ api }) => (await (await fetch(`${api}/v1/ledgers/latest`)).json()).header.sequence;
  const tip = () => eventually("a node answers", () => Promise.any(network.nodes.map(newest)));
  const [work, seen] = [[], new Set()];

  const decide = async (firm, { id, proposal }) => {
    await sleep(THINKING_MS);
    const hold = Object.assign(holdOf(proposal), { after: await tip() });
    let attempts = 0;
    await eventually(`${id} is decided`, () => firm.call("PUT", `/v1/reviews/${id}/decision`, { allow: hold.allow }, { token: firm.tokensWithout.pay, gateway: attempts++ % 2, timeoutMs: 5_000 }));
  };
  /** Two clerks at once, each with a key of its own. */
  const refund = async (firm, remittance, { reference }) => {
    const ask = (gateway) => firm.settle(`/v1/remittances/${reference}/refund`, {}, { gateway });
    remittance.refunds = await Promise.all([0, 1].map(ask));
  };
  const readEvents = () => {
    for (const firm of firms) {
      for (const [id, { type, data }] of firm.receiver.events) {
        if (seen.has(id) || !seen.add(id)) continue;
        const remittance = type === "remittance.received" && byPurpose.get(data.details.purpose);
        if (type === "review.held") work.push(decide(firm, data));
        if (remittance?.wantsRefund) work.push(refund(firm, remittance, data));
      }
    }
  };
  // A back end that refuses webhooks cannot screen either.
  for (const { receiver } of firms) receiver.screen = ({ data }) => (receiver.answer() === 500 ? 500 : { verdict: holdOf(data) ? "hold" : "allow" });
  const timer = setInterval(readEvents, 100).unref();

  const isIdle = async (firm, ledger) => {
    const waiting = async (state) => (await firm.call("GET", `/v1/reviews?state=${state}`)).reviews.length;
    return (await firm.call("GET", "/v1/status")).ledger >= ledger && !(await waiting("screening")) && !(await waiting("held")) && !(await firm.call("GET", "/v1/status")).pending_webhooks;
  };
  return async () => {
    for (let count; count !== work.length; ) {
      count = work.length;
      await Promise.all(work);
      const ledger = await tip();
      for (const firm of firms) await eventually(`${firm.name} has no review left`, () => isIdle(firm, ledger), 300_000);
      readEvents();
    }
    clearInterval(timer);
  };
}

/** A refund's reference is 16 bytes of its own, and then the remittance's. */
export const isRefund = ({ reference }) => reference.length === 64;

/** `paid` has the ledger's payment for each remittance. Returns the same for the refunds. */
export function checkHoldsAndRefunds({ ledger, firms }, paid, require) {
  const [refunded, refunds] = [new Map(), new Set(ledger.filter(isRefund))];
  const spenders = new Map(ledger.flatMap((payment) => payment.inputs.map((number) => [number, payment])));
  for (const [remittance, payment] of paid) {
    const { key, sender, request, payee, holds, wantsRefund, refunds: answers = [] } = remittance;
    const [from, to] = [firms[sender].customers.get(request.from), firms[request.firm].customers.get(payee)];
    const [refund, ...others] = [...refunds].filter(({ reference }) => reference.endsWith(payment.reference));
    if (holds?.out) require(payment.ledger > holds.out.after, "paid while held", key);
    if (holds?.in) {
      const spender = spenders.get(payment.outputs.find(({ owner }) => owner === to).number);
      require(holds.in.after !== undefined, "never held", key);
      require(!spender || spender.ledger > holds.in.after, "spent while held", key);
      require(holds.in.allow || spender === refund, "spent though refused", key);
    }
    if (!wantsRefund) continue;
    for (const found of [refund, ...others]) refunds.delete(found);
    require(others.length === 0, "refunded more than once", key);
    require(answers.length === 2 && answers.some(({ status }) => status) && answers.every(({ status, code }) => status || code === "already_refunded"), "refund refused wrongly", `${key} ${answers.map(({ status, code }) => status ?? code)}`);
    const confirmed = answers.filter(({ status }) => status === "confirmed").map(({ ledger_payment }) => ledger_payment);
    require(isDeepStrictEqual(confirmed, refund ? [refund.id] : []), "refund told wrongly", key);
    if (!refund) continue;
    refunded.set(remittance, refund);
    const units = payment.nets.get(`${to} ${request.payee_asset}`);
    require(isDeepStrictEqual(refund.nets, new Map([[`${from} ${request.payee_asset}`, units], [`${to} ${request.payee_asset}`, -units]])), "refunded another amount", key);
    const told = (name, type) => firms[name].events.filter((event) => event.type === type && event.data.ledger_payment === refund.id).map(({ data }) => data.refund_of);
    const links = [told(sender, "refund.received"), told(request.firm, "payment.confirmed")];
    require(isDeepStrictEqual(links, [[remittance.heard.find(({ status }) => status).id], [payment.reference]]), "refund not linked at both firms", key);
  }
  for (const { id } of refunds) require(false, "refunded but never asked for", id);
  return refunded;
}

export function summarizeHolds(remittances) {
  const decided = (direction, allow) => remittances.filter(({ holds }) => holds?.[direction]?.after && holds[direction].allow === allow).length;
  const refunded = remittances.filter(({ refunds }) => refunds?.some(({ status }) => status === "confirmed"));
  return {
    "payments allowed": decided("out", true),
    "payments refused": decided("out", false),
    "credits allowed": decided("in", true),
    "credits refused": decided("in", false),
    refunds: refunded.length,
    "refunds of refused credits": refunded.filter(({ holds }) => holds.in?.allow === false).length,
  };
}
