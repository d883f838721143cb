// Holds a campaign's record against the ledger and the books. It shares no code with the gateway, and a restore excuses nothing
// but the loss of personal details.
//
// The ledger shows what moved between firms, and the answers say whose money that was. From those two it works out every entry of
// every customer's history, which the books must then have, and no other.

import { isDeepStrictEqual } from "node:util";

import { checkPayouts, summarizePayouts } from "./campaign_payouts.js";
import { checkSales, enterSales, isOfSale, summarizeSales } from "./campaign_merchants.js";
import { ASSETS, add, effectOf, isFinal, receivedFor, unitsOf } from "./evidence.js";
import { checkFreezes } from "./freezes.js";
import { checkHoldsAndRefunds, summarizeHolds } from "./holds.js";
import { differsOnlyInDetails } from "./setbacks.js";

/** Faults may make remittances expire. A run in which most do would show little. */
const LEAST_CONFIRMED = 0.9;

const append = (lists, key, item) => lists.get(key)?.push(item) ?? lists.set(key, [item]);
const wentBack = ({ setbacks }, name) => setbacks.some(({ firm }) => firm === name);
const exchanges = ({ asset, payee_asset }) => asset !== payee_asset;

/** A transfer is initiated before the payee's firm hears of it, so it can lapse before that firm has refused it. The same order
 * must then be refused under a new key, once the faults have ended. */
export const lapsedUnrefused = ({ request, heard, mustFail }) =>
  heard.find(isFinal)?.status === "expired" && mustFail !== undefined && (["closed", "nobody"].includes(request.to) || mustFail === "payee_changed");

/** Returns a line for each broken promise. */
export function check(evidence) {
  const violations = [];
  const require = (holds, rule, about) => void (holds || violations.push(`${rule}: ${about}`));
  const unexplained = new Map(evidence.ledger.filter(({ effect }) => effect).map((transfer) => [transfer.id, transfer]));
  checkThefts(evidence, require);
  checkAnswers(evidence, require);
  checkFreezes(evidence, require);
  checkPayouts(evidence, require);
  const paid = checkRemittances(evidence, unexplained, require);
  const refunded = checkHoldsAndRefunds(evidence, paid, unexplained, require);
  checkSales(evidence, unexplained, require);
  const asked = new Map(evidence.remittances.map((remittance) => [agreed(evidence, remittance), remittance]));
  for (const { id, effect } of unexplained.values()) {
    const remittance = asked.get(effect);
    require(false, !remittance ? "paid but never asked for" : paid.has(remittance) ? "paid more than once" : "paid but not confirmed", `${id} ${remittance?.key}`);
  }
  for (const sequence of evidence.leaks) require(false, "details on the ledger", sequence);
  for (const name of Object.keys(evidence.firms)) {
    const entries = entriesOf(evidence, name, paid, refunded);
    checkWebhooks(evidence, name, paid, entries, require);
    checkBooks(evidence, name, entries, require);
    for (const work of evidence.firms[name].open) require(false, "left open", `${name} ${work}`);
  }
  return violations;
}

/** The lying partner never makes a fair trade, so the cent that it began with is all that it may ever have. */
function checkThefts({ liar, ledger, unspent, accounts }, require) {
  const applied = new Set(ledger.map(({ id }) => id));
  for (const { kind, id } of liar.thefts) require(!applied.has(id), "robbed", `${kind} ${id}`);
  const account = accounts.find(({ sponsor }) => sponsor === liar.name);
  const outputs = unspent.filter(({ owner }) => owner === liar.address && owner !== account.address);
  const holdings = [...account.balances, ...outputs].filter(({ amount }) => amount !== "0").map(({ asset, amount }) => [asset, amount]);
  require(isDeepStrictEqual(holdings, [[0, "1"]]), "robbed", `the liar holds ${holdings}`);
}

function checkAnswers(evidence, require) {
  const { remittances, payments, ledger, firms } = evidence;
  const applied = new Map(ledger.map((payment) => [payment.id, payment]));
  for (const { key, sender, request, heard, mustFail, mayFail, inCalm, wasForgotten } of [...remittances, ...payments]) {
    const [answer, ...others] = heard.filter(isFinal);
    const isSame = wentBack(evidence, sender) && wasForgotten ? differsOnlyInDetails : isDeepStrictEqual;
    require(answer !== undefined, "no final answer", key);
    if (!answer) continue;
    for (const other of others) require(isSame(other, answer), "final answers differ", `${key} in ${Object.keys(answer).filter((field) => !isDeepStrictEqual(other[field], answer[field]))}`);
    require(heard.every((other) => other.status !== "pending" || other.ledger_payment === answer.ledger_payment), "decided twice", key);
    const lapsedFirst = lapsedUnrefused({ request, heard, mustFail });
    require(!lapsedFirst || inCalm === mustFail, "never refused", `${key} ${inCalm}`);
    require(answer.code === mustFail || lapsedFirst || (answer.code === mayFail && !mustFail), "refused wrongly, or not refused", `${key} ${answer.code ?? answer.status}`);
    if (answer.status !== "confirmed") continue;
    const found = applied.get(answer.ledger_payment);
    require(found?.ledger === answer.ledger && (request.firm ? found.effect : found.author === firms[sender].account.address), "confirmed but not paid", key);
  }
}

/** What a remittance must do to the firms' accounts. */
function agreed({ firms }, { sender, request }) {
  const [from, to] = [sender, request.firm].map((name) => firms[name].account.address);
  const through = exchanges(request) ? Object.values(firms).find(({ customers }) => customers.has("desk")).account.address : to;
  return effectOf([[from, through, request.asset, unitsOf(request.amount)], [through, to, request.payee_asset, receivedFor(request)]]);
}

/** Returns the settled transfer of each confirmed remittance, and takes it out of `unexplained`. */
function checkRemittances(evidence, unexplained, require) {
  const paid = new Map();
  for (const remittance of evidence.remittances) {
    const { key, request, heard } = remittance;
    const answer = heard.find(isFinal);
    if (answer?.status !== "confirmed") continue;
    const transfer = unexplained.get(answer.ledger_payment);
    require(unexplained.delete(answer.ledger_payment), "confirmed but not paid", key);
    if (!transfer) continue;
    paid.set(remittance, transfer);
    require(transfer.effect === agreed(evidence, remittance), "moved other amounts than agreed", key);
    require(unitsOf(answer.received_amount) === receivedFor(request), "told another amount", key);
  }
  const valid = evidence.remittances.filter(({ mustFail, isTrap, isRow }) => !mustFail && !isTrap && !isRow);
  for (const byToken of [false, true]) {
    const group = valid.filter(({ request }) => "payee_token" in request === byToken);
    const through = group.filter((remittance) => paid.has(remittance)).length;
    require(through >= LEAST_CONFIRMED * group.length, "too few went through", `${through} of ${group.length}`);
  }
  return paid;
}

/** Every entry that the firm's books must have. One with an `event` is a credit, which a webhook must report. */
function entriesOf({ ledger, payments, sales, firms }, name, paid, refunded) {
  const [{ owners, customers }, entries] = [firms[name], []];
  const enter = ({ id, ledger }, customer, asset, units, firm, event) => entries.push({ id, ledger, customer, asset, units, firm, event });
  for (const payment of ledger) {
    for (const { owner, asset, amount } of payment.outputs) if (owners.has(owner)) enter(payment, owners.get(owner), ASSETS[asset], Number(amount), undefined, "deposit.received");
  }
  for (const { request: { from, to, asset, amount }, heard } of payments.filter(({ sender }) => sender === name)) {
    const { status, ledger, ledger_payment: id } = heard.find(isFinal) ?? {};
    if (status !== "confirmed" || from === to) continue;
    enter({ id, ledger }, from, asset, -unitsOf(amount));
    enter({ id, ledger }, to, asset, unitsOf(amount), undefined, "transfer.received");
  }
  enterSales({ sales, firms }, name, enter);
  for (const [remittance, transfer] of paid) {
    const { sender, request, payee } = remittance;
    const [price, received, refund] = [unitsOf(request.amount), receivedFor(request), refunded.get(remittance)];
    if (sender === name) enter(transfer, request.from, request.asset, -price, request.firm);
    if (request.firm === name) enter(transfer, payee, request.payee_asset, received, sender, "remittance.received");
    if (customers.has("desk") && exchanges(request)) {
      enter(transfer, "desk", request.asset, price, sender);
      enter(transfer, "desk", request.payee_asset, -received, sender);
    }
    if (refund && request.firm === name) enter(refund, payee, request.payee_asset, -received, sender);
    if (refund && sender === name) enter(refund, request.from, request.payee_asset, received, request.firm, "refund.received");
  }
  return entries;
}

const total = (rows, keyOf, unitsIn) => rows.reduce((totals, row) => add(totals, keyOf(row), unitsIn(row)), new Map());
const differences = (found, expected) => [...new Set([...found.keys(), ...expected.keys()])].map((key) => [key, found.get(key) ?? 0, expected.get(key) ?? 0]).filter(([, is, should]) => is !== should);

function checkWebhooks(evidence, name, paid, entries, require) {
  const { remittances, payments, ledger, firms } = evidence;
  const { events, faults, customers } = firms[name];
  const MISSING = "webhook missing, wrong or under two ids";
  for (const fault of faults) require(false, "bad webhook", fault);

  const told = total(events.filter(({ type }) => type.endsWith(".received")), ({ type, data }) => `${type} ${data.customer} ${data.asset} ${unitsOf(data.amount)} ${data.ledger_payment}`, () => 1);
  const due = total(entries.filter(({ event }) => event), ({ event, customer, asset, units, id }) => `${event} ${customer} ${asset} ${units} ${id}`, () => 1);
  for (const [credit, is, should] of differences(told, due)) require(false, is > should ? "false credit" : MISSING, `${name} ${credit}`);

  const [arrived, applied] = [new Map(), new Set(ledger.map(({ id }) => id))];
  for (const { type, data } of events.filter(({ type }) => !type.startsWith("review.") && !type.startsWith("payout.") && !isOfSale({ type }))) {
    append(arrived, `${type.split(".")[0]} ${data.kind} ${data.idempotency_key ?? data.ledger_payment}`, { type, data });
    require(applied.has(data.ledger_payment) === (type !== "payment.expired") && type !== "spend.unknown", "false webhook", `${type} ${data.ledger_payment}`);
  }
  const expect = (what, count, test = () => true) => require((arrived.get(what) ?? []).length === count && (count === 0 || test(arrived.get(what)[0])), MISSING, `${name} ${what}`);
  for (const { key, request, heard } of [...remittances, ...payments].filter(({ sender }) => sender === name)) {
    const { status, ledger_payment } = heard.find(isFinal) ?? {};
    expect(`payment ${request.firm ? "remittance" : "payment"} ${key}`, status ? 1 : 0, ({ type, data }) => type === `payment.${status}` && data.ledger_payment === ledger_payment);
  }
  for (const [{ sender, request, mayLoseDetails }, { id }] of paid) {
    if (customers.has("desk") && exchanges(request)) expect(`payment exchange ${id}`, 1);
    const isRight = ({ data: { firm, details } }) => firm === sender && (details.purpose === request.details.purpose || (mayLoseDetails && !details.purpose));
    if (request.firm === name) expect(`remittance remittance_received ${id}`, 1, isRight);
  }
}

function checkBooks({ unspent, firms }, name, entries, require) {
  const { account, customers, owners, books } = firms[name];
  const compare = (rule, found, expected) => {
    for (const [key, is, should] of differences(found, expected)) require(false, rule, `${name} ${key}: ${is} for ${should}`);
  };
  const [amountIn, unitsIn, whose] = [({ amount }) => Number(amount), ({ units }) => units, ({ customer, asset }) => `${customer} ${asset}`];
  compare("balance differs", total(books.balances, whose, amountIn), total(entries, whose, unitsIn));
  compare("history differs", total(books.history, (row) => `${whose(row)} ${row.ledger} ${row.ledger_payment}`, amountIn), total(entries, (entry) => `${whose(entry)} ${entry.ledger} ${entry.id}`, unitsIn));
  compare("money still held", total(books.balances, whose, ({ held }) => held), new Map());
  const withWhom = ({ firm, asset }) => `${firm} ${asset}`;
  compare("position differs", total(books.positions, withWhom, ({ net }) => net), total(entries.filter(({ firm }) => firm), withWhom, unitsIn));

  const unswept = unspent.filter(({ owner }) => owners.has(owner));
  compare("the account differs", total([...account.balances, ...unswept], ({ asset }) => ASSETS[asset], amountIn), total(entries, ({ asset }) => asset, unitsIn));
  for (const { number } of unswept) require(false, "not swept", number);
  for (const row of books.balances) require(row.amount >= 0, "overdrawn", `${name} ${whose(row)}`);
  const { exitCode, customers_checked, differences: found } = books.reconciliation;
  require(exitCode === 0 && customers_checked === customers.size, "reconciliation fails", `${name} ${customers_checked} ${JSON.stringify(found[0])}`);
}

export function summarize({ remittances, payouts, sales, tries, faults, lies, setbacks, seconds }) {
  const [outcomes, retries] = [new Map(), new Map()];
  for (const { heard } of remittances) {
    const answer = heard.find(isFinal);
    add(outcomes, answer?.status ?? answer?.code ?? "none", 1);
    for (const body of heard.filter((body) => !isFinal(body))) add(retries, body.status ?? body.code, 1);
  }
  const suspects = tries.map(({ answer }) => answer.status ?? answer.code).join(" ");
  return { remittances: remittances.length, seconds, faults, lies, setbacks, suspects, holds: summarizeHolds(remittances), payouts: summarizePayouts(payouts), sales: summarizeSales(sales), outcomes: Object.fromEntries(outcomes), retries: Object.fromEntries(retries) };
}
