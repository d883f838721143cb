// A campaign's sales. Customers of all firms race for each payment request, captures race for each hold, a cancellation or an expiry
// may join in, and then refunds race for what was paid.

import { setTimeout as sleep } from "node:timers/promises";

import { effectOf, isFinal, unitsOf } from "./evidence.js";
import { eventually } from "./processes.js";
import { differsOnlyInDetails } from "./setbacks.js";

const GAP_MS = 600;
const KINDS = {
  request: { path: "/v1/payment-requests", event: "payment_request", end: "cancel", paid: "paid" },
  hold: { path: "/v1/holds", event: "hold", end: "void", paid: "captured" },
};
const EXCUSES = { sale: ["confirmed", "expired", "already_paid", "no_longer_open", "quote_expired"], refund: ["confirmed", "expired", "wrong_amount"] };

const amountOf = (units) => (units / 100).toFixed(2);
const answerOf = ({ heard }) => heard.find(isFinal) ?? {};
const outcomeOf = (order) => answerOf(order).status ?? answerOf(order).code;
const isConfirmed = (order) => outcomeOf(order) === "confirmed";
const ordersOf = (sales) => sales.flatMap(({ payments, refunds }) => [...payments, ...refunds]);

export const isOfSale = ({ type }) => /^(payment_request|hold)\./.test(type);
export const addMerchants = (firm) => Promise.all(["buyer", "shop"].map((id) => firm.addCustomer(id))).then(() => firm.addCustomer("buyer", {}, { USD: "1000000000" }));

/** An order pays `units` from one `[firm, customer]` to another, who gets `received`. It goes to both of its firm's gateways. */
async function send(firms, order) {
  const { key, path, request, from: [sender] } = order;
  const copy = (gateway) => firms[sender].settle(path, request, { key, gateway, heard: (body) => order.heard.push(body) });
  await Promise.allSettled([0, 1].map(copy));
}

/** All that is random is drawn here, so that a seed gives the same sales however long each takes. */
function plan(number, names, random) {
  const [kind, firm] = [random.pick(["request", "request", "hold"]), random.pick(names)];
  const payers = Array.from({ length: 3 }, () => (kind === "hold" ? firm : random.pick(names)));
  const asset = kind === "request" && random() < 0.3 ? "KES" : "USD";
  const [ending, delayMs] = [random.pick(["", "", "", "by hand", "by time"]), 1_500 * random()];
  return { key: `sale${number}`, kind, firm, payers, asset, units: 5_000_000 + 10 * number, ending, delayMs, heard: [], payments: [], refunds: [] };
}

async function paymentOf(firms, sale, place) {
  const [{ kind, firm, units, asset }, { id, qr }, payer] = [sale, answerOf(sale), sale.payers[place]];
  const order = { key: `${sale.key}-${place}`, from: [payer, "buyer"], to: [firm, "shop"], paid: [asset, units], received: [asset, units], heard: [] };
  if (kind === "hold") return { ...order, paid: [asset, units - place], received: [asset, units - place], path: `/v1/holds/${id}/capture`, request: { amount: amountOf(units - place) } };
  const wanted = { received_amount: amountOf(units), asset: "USD", payee_asset: asset };
  const { quote, amount = amountOf(units) } = asset === "USD" ? {} : await firms[payer].settle("/v1/quotes", wanted);
  return { ...order, paid: ["USD", unitsOf(amount)], path: "/v1/payment-requests/pay", request: { from: "buyer", qr, amount, asset: "USD", quote } };
}

async function sell(firms, sale) {
  const [{ key, kind, units, asset, ending }, firm, { path, end }] = [sale, firms[sale.firm], KINDS[sale.kind]];
  const request = { ...(kind === "hold" && { from: "buyer" }), to: "shop", amount: amountOf(units), asset, reference: `invoice ${units}`, expires_in_s: ending === "by time" ? 1 : 3_600 };
  await send(firms, { key, path, request, from: [sale.firm], heard: sale.heard });
  const { id } = answerOf(sale);
  const finish = () => firm.settle(`${path}/${id}/${end}`, {});
  sale.payments = await Promise.all(sale.payers.map((_, place) => paymentOf(firms, sale, place)));
  if (ending === "by time") await sleep(sale.delayMs);
  const [early] = await Promise.all([ending === "by hand" && finish(), ...sale.payments.map((order) => send(firms, order))]);
  sale.endings = [early, await finish()].filter(Boolean).map(({ status, code }) => code ?? status);
  sale.last = await eventually(`${key} has ended`, () => firm.call("GET", `${path}/${id}`).then((it) => it.status !== "open" && it), 300_000);
  const paid = sale.payments.find(isConfirmed);
  if (!paid || !sale.last.payment) return;
  // The shop's other takings could pay all three, so only the rule on refunds stops the third.
  const part = [asset, Math.floor(0.4 * units)];
  sale.refunds = [0, 1, 2].map((place) => ({ key: `${key}-back-${place}`, from: paid.to, to: paid.from, paid: part, received: part, of: answerOf(paid).id, path: `/v1/incoming/${sale.last.payment.id}/refund`, request: { amount: amountOf(part[1]) }, heard: [] }));
  await Promise.all(sale.refunds.map((order) => send(firms, order)));
}

/** `faultsAreOver` is awaited before every order is sent once more, to books that may have been restored since. */
export async function runSales(world, random, isOver, faultsAreOver) {
  const [firms, sales, work] = [Object.fromEntries(world.firms.map((firm) => [firm.name, firm])), [], []];
  while (!isOver()) {
    const sale = plan(sales.length, Object.keys(firms), random);
    sales.push(sale);
    work.push(sell(firms, sale).catch((error) => (sale.failure = error.message)));
    await sleep(GAP_MS);
  }
  await Promise.allSettled([...work, faultsAreOver]);
  await Promise.all(ordersOf(sales).map((order) => send(firms, order)));
  return sales;
}

/** Takes the transfers of confirmed orders out of `unexplained`. */
export function checkSales({ sales, firms }, unexplained, require) {
  const account = (name) => firms[name].account.address;
  const desk = Object.values(firms).find(({ customers }) => customers.has("desk")).account.address;
  for (const order of ordersOf(sales)) {
    const [{ key, from: [sender], to: [receiver], paid, received, of, heard }, answer] = [order, answerOf(order)];
    require(EXCUSES[of ? "refund" : "sale"].includes(outcomeOf(order)), "refused wrongly, or not refused", `${key} ${outcomeOf(order)}`);
    const other = heard.filter(isFinal).find((it) => !differsOnlyInDetails(it, answer));
    require(!other, "final answers differ", `${key} ${other && JSON.stringify([answer, other])}`);
    if (!isConfirmed(order)) continue;
    const through = paid[0] === received[0] ? account(receiver) : desk;
    const effect = effectOf([[account(sender), through, ...paid], [through, account(receiver), ...received]]);
    require((unexplained.get(answer.ledger_payment)?.effect ?? "") === effect, "moved other amounts than agreed", key);
    unexplained.delete(answer.ledger_payment);
    const links = firms[receiver].events.filter(({ type, data }) => type === "refund.received" && data.ledger_payment === answer.ledger_payment && unitsOf(data.amount) === received[1]);
    require(links.every(({ data }) => data.refund_of === of), "refund not linked at both firms", key);
  }
  for (const sale of sales) checkSale(sale, firms[sale.firm].events, require);
}

function checkSale({ key, kind, heard, payments, refunds, endings, last, failure }, events, require) {
  if (failure) return require(false, "no final answer", `${key} ${failure}`);
  require(heard.filter(isFinal).every(({ id, expires_ms }) => id === last.id && expires_ms === last.expires_ms), "final answers differ", key);
  const [paid, ...more] = payments.filter(isConfirmed);
  require(more.length === 0, "sale paid more than once", key);
  const isPaid = last.status === KINDS[kind].paid;
  const isAsPaid = paid ? last.payment?.ledger === answerOf(paid).ledger && unitsOf(last.payment.amount) === paid.received[1] : !payments.some((it) => outcomeOf(it) === "already_paid");
  require(isPaid === Boolean(paid) && isAsPaid && endings.every((it) => it === (isPaid ? "already_paid" : last.status)), "sale told wrongly", `${key} ${last.status} ${endings}`);
  const told = events.filter((event) => isOfSale(event) && event.data.id === last.id);
  const end = told.find(({ type }) => type === `${KINDS[kind].event}.${last.status}`);
  require(told.length === 2 && end, "webhook missing, wrong or under two ids", key);
  require(!isPaid || !end || Date.parse(end.timestamp) <= last.expires_ms, "sale paid after its expiry", key);
  const returned = refunds.filter(isConfirmed).length;
  require(returned <= 2, "refunds passed the amount", key);
  require(returned === 2 || refunds.every((it) => outcomeOf(it) !== "wrong_amount"), "refused wrongly, or not refused", `a refund of ${key}`);
}

/** Calls `enter` for each entry that the firm's books must have. */
export function enterSales({ sales, firms }, name, enter) {
  for (const order of ordersOf(sales).filter(isConfirmed)) {
    const [{ from, to, paid, received, of }, { ledger, ledger_payment: id }] = [order, answerOf(order)];
    const exchanges = paid[0] !== received[0];
    const [sender, receiver] = from[0] !== to[0] || exchanges ? [from[0], to[0]] : [];
    if (from[0] === name) enter({ id, ledger }, from[1], paid[0], -paid[1], receiver);
    if (to[0] === name) enter({ id, ledger }, to[1], ...received, sender, `${of ? "refund" : sender ? "remittance" : "transfer"}.received`);
    if (!exchanges || !firms[name].customers.has("desk")) continue;
    enter({ id, ledger }, "desk", ...paid, sender);
    enter({ id, ledger }, "desk", received[0], -received[1], sender);
  }
}

export function summarizeSales(sales) {
  const outcomes = [...sales.map(({ kind, last }) => `${kind} ${last?.status}`), ...ordersOf(sales).map((order) => `${order.of ? "refund" : "payment"} ${outcomeOf(order)}`)];
  return Object.fromEntries([...new Set(outcomes)].sort().map((outcome) => [outcome, outcomes.filter((it) => it === outcome).length]));
}

/** For each rule, a way to doctor a record so that it breaks that rule. */
export const SALE_DOCTORS = {
  "sale paid more than once": ({ sales }) => confirmAll(sales.find(({ payments }) => payments.some(isConfirmed)).payments),
  "refunds passed the amount": ({ sales }) => confirmAll(sales.find(({ refunds }) => refunds.some(isConfirmed)).refunds),
  "sale told wrongly": ({ sales }) => (sales.find(({ last }) => last.payment).endings = ["cancelled"]),
  "sale paid after its expiry": ({ sales }) => (sales.find(({ last }) => last.payment).last.expires_ms = 0),
};

function confirmAll(orders) {
  const { heard } = orders.find(isConfirmed);
  for (const order of orders) order.heard = heard;
}
