// Holds and refunds within a campaign: the firms' screening services, their reviewers and their refund desks, and the check of what they did.

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { effectOf, receivedFor, unitsOf } from "./evidence.js";
import { pay } from "./orders.js";
import { eventually } from "./processes.js";

/** Long enough for a payment that ignored its hold to reach the ledger first. */
const THINKING_MS = 1_500;
/** Each of this customer's credits is held and then refused, so it can never spend anything. */
const EAGER = "eager";

/** At each firm that screens, one customer is paid again and again, and tries to spend each credit at once. */
export function spendWhileHeld(world, isOver) {
  let units = 0;
  const work = async (firm) => {
    await eventually("it has the customer", () => firm.addCustomer(EAGER));
    for (; !isOver(); await sleep(THINKING_MS)) {
      const money = { amount: (++units / 100).toFixed(2), asset: "USD" };
      await pay(world, firm, { from: "employer", to: EAGER, ...money });
      await pay(world, firm, { from: EAGER, to: "treasury", ...money }, { mustFail: "insufficient_funds" });
    }
  };
  return Promise.all(world.firms.filter(({ options }) => options.screens).map(work));
}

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
export function startStaff(world, planned) {
  const { network, firms } = world;
  const byPurpose = new Map(planned.map((remittance) => [remittance.request.details.purpose, remittance]));
  const holdOf = ({ direction, customer, subject }) => (customer === EAGER && direction === "in" ? { allow: false } : byPurpose.get(subject?.details?.purpose)?.holds?.[direction]);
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
    remittance.reference = reference;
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
    // Whoever keeps a refused credit tries to spend a cent of it.
    const spend = async ({ request, payee }) => {
      const [firm, asset] = [firms.find(({ name }) => name === request.firm), request.payee_asset];
      const units = unitsOf((await firm.balances(payee))[asset]) - receivedFor(request) + 1;
      await pay(world, firm, { from: payee, to: "treasury", amount: (units / 100).toFixed(2), asset }, { mustFail: "insufficient_funds" });
    };
    const isKept = ({ holds, refunds }) => holds?.in?.after && !holds.in.allow && !refunds?.some(({ status }) => status === "confirmed");
    await Promise.all(planned.filter(isKept).map(spend));
  };
}

/** `paid` has each remittance's transfer. Returns the same for the refunds, which it takes out of `unexplained`. */
export function checkHoldsAndRefunds({ firms }, paid, unexplained, require) {
  const refunded = new Map();
  for (const [remittance, transfer] of paid) {
    const { key, sender, request, holds, wantsRefund, reference, refunds: answers = [] } = remittance;
    if (holds?.out) require(transfer.ledger > holds.out.after, "paid while held", key);
    if (holds?.in) require(holds.in.after !== undefined, "never held", key);
    if (!wantsRefund) continue;
    require(answers.length === 2 && answers.some(({ status }) => status) && answers.every(({ status, code }) => status || code === "already_refunded"), "refund refused wrongly", `${key} ${answers.map(({ status, code }) => status ?? code)}`);
    const [id, ...others] = answers.filter(({ status }) => status === "confirmed").map(({ ledger_payment }) => ledger_payment);
    const refund = unexplained.get(id);
    require(others.length === 0, "refunded more than once", key);
    require(!id || unexplained.delete(id), "refund told wrongly", key);
    if (!refund) continue;
    refunded.set(remittance, refund);
    const back = [firms[request.firm].account.address, firms[sender].account.address, request.payee_asset, receivedFor(request)];
    require(refund.effect === effectOf([back]), "refunded another amount", key);
    const told = (name, type) => firms[name].events.filter((event) => event.type === type && event.data.ledger_payment === refund.id).map(({ data }) => data.refund_of);
    const links = [told(sender, "refund.received"), told(request.firm, "payment.confirmed")];
    require(isDeepStrictEqual(links, [[remittance.heard.find(({ status }) => status).id], [reference]]), "refund not linked at both firms", key);
  }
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
