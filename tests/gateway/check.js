// Holds a campaign's record against the ledger. It reads the ledger from a node, and the books through their documented
// views and their table of outputs. It shares no code with the gateway.

import { isDeepStrictEqual } from "node:util";

import { SUSPECT, checkFreezesAndSeeds } from "./freezes.js";
import { checkHoldsAndRefunds, isRefund, summarizeHolds } from "./holds.js";

export const RATES = { "USD/KES": "129.25", "KES/USD": "0.0077" };
/** In the order of the devnet's genesis. Both have two decimals. */
const ASSETS = ["USD", "KES"];
/** Faults may make remittances expire. A run in which most do would show little. */
const LEAST_CONFIRMED = 0.9;

const unitsOf = (amount) => Number(amount.replace(".", ""));
const add = (totals, key, units) => totals.set(key, (totals.get(key) ?? 0) + units);
const append = (lists, key, item) => lists.get(key)?.push(item) ?? lists.set(key, [item]);
export const isFinal = (body) => !body.retry && body.status !== "pending";

/** Every applied payment, with what it did to each address's balance of each asset, and the outputs that they left unspent.
 * `renamed` gives the present address for each old one of a customer. */
async function readLedger(url, renamed, issuer) {
  const present = (address) => renamed.get(address) ?? address;
  const get = async (path) => (await fetch(url + path)).json();
  const [outputs, payments, tip] = [new Map(), [], (await get("/v1/ledgers/latest")).header.sequence];
  for (let ledger = 1; ledger <= tip; ledger++) {
    for (let from = 0, page; from !== null; from = page.next) {
      page = await get(`/v1/ledgers/${ledger}/payments?from=${from}&limit=1000`);
      for (const { id, inputs, outputs: made, signers, reference, freezes = [] } of page.payments) {
        const created = made.map(({ owner, ...rest }) => ({ ...rest, owner: present(owner), real: owner, isAtOldAddress: renamed.has(owner) }));
        const nets = new Map();
        for (const output of created) outputs.set(output.number, output);
        // An input from the genesis is no customer's.
        const spent = inputs.map((number) => outputs.get(number)).filter(Boolean);
        for (const number of inputs) outputs.delete(number);
        for (const [list, sign] of [[created, 1], [spent, -1]]) {
          for (const { owner, asset, amount } of list) add(nets, `${owner} ${ASSETS[asset]}`, sign * Number(amount));
        }
        const spenders = spent.map(({ real, asset }) => `${real} ${asset}`);
        // A sweep from a customer's old address to its new one, or an issuer's order, whose balances all stay as they were.
        const isSweep = signers.length === 2 && renamed.get(signers[0]) === signers[1] && !reference && made.every(({ owner }) => owner === signers[1]);
        const isOrder = freezes.length > 0 && signers.every((signer) => present(signer) === issuer);
        const isKept = (isSweep || isOrder) && [...nets.values()].every((units) => units === 0);
        payments.push({ id, ledger, signer: present(signers[0]), spenders, freezes, isKept, reference, nets, inputs, outputs: created });
      }
    }
  }
  return { ledger: payments, unspent: [...outputs.values()] };
}

export async function readBooks(firm) {
  const { query } = firm.database;
  return {
    balances: await query("SELECT customer, asset, amount, held FROM balances"),
    history: await query("SELECT customer, asset, amount, ledger, ledger_payment, firm FROM history"),
    outputs: await query("SELECT number, customer, asset, amount, review FROM outputs"),
    positions: await query("SELECT firm, asset, SUM(net) AS net FROM net_positions GROUP BY firm, asset"),
    reconciliation: await firm.reconcile(),
  };
}

export async function gatherEvidence({ network, firms, partner }, { remittances, tries, restores }) {
  const renamed = new Map();
  for (const { database, customers } of firms) {
    for (const { id, address } of await database.query("SELECT id, address FROM addresses")) if (address !== customers.get(id)) renamed.set(address, customers.get(id));
  }
  const ofFirm = async (firm) => {
    const { events, faults } = firm.receiver;
    return [firm.name, { customers: firm.customers, events: [...events.values()], faults, books: await readBooks(firm) }];
  };
  const liar = { address: partner.address, thefts: partner.thefts };
  return { remittances, tries, restores, liar, ...(await readLedger(network.nodes[0].api, renamed, firms[0].customers.get("issuer"))), firms: Object.fromEntries(await Promise.all(firms.map(ofFirm))) };
}

/** Returns a line for each broken promise. */
export function check(evidence) {
  const violations = [];
  const require = (holds, rule, about) => void (holds || violations.push(`${rule}: ${about}`));
  checkThefts(evidence, require);
  checkFreezesAndSeeds(evidence, require);
  const paid = checkRemittances(evidence, require);
  const refunded = checkHoldsAndRefunds(evidence, paid, require);
  for (const name of Object.keys(evidence.firms)) {
    checkWebhooks(evidence, name, paid, require);
    checkBooks(evidence, name, paid, refunded, require);
  }
  return violations;
}

/** Restored books know what such a ledger paid, but may have forgotten why. Nothing else is excused by a restore. */
const mayBeForgotten = (restores, name, ledger) => restores.some(({ firm, after, until }) => firm === name && after < ledger && ledger <= until);

/** The lying partner never makes a fair trade, so the cent that it began with is all that it may ever have. */
function checkThefts({ liar, ledger, unspent }, require) {
  const applied = new Set(ledger.map(({ id }) => id));
  for (const { kind, id } of liar.thefts) require(!applied.has(id), "robbed", `${kind} ${id}`);
  const holdings = unspent.filter(({ owner }) => owner === liar.address).map(({ asset, amount }) => [asset, amount]);
  require(isDeepStrictEqual(holdings, [[0, "1"]]), "robbed", `the liar holds ${holdings}`);
}

function receivedFor({ amount, asset, payee_asset }) {
  const [whole, fraction = ""] = (RATES[`${asset}/${payee_asset}`] ?? "1").split(".");
  return Number((BigInt(unitsOf(amount)) * BigInt(whole + fraction)) / 10n ** BigInt(fraction.length));
}

/** Returns the ledger's payment for each remittance that has one. */
function checkRemittances({ remittances, ledger, firms }, require) {
  const desk = Object.values(firms).map(({ customers }) => customers.get("desk")).find(Boolean);
  const senders = new Set(Object.values(firms).flatMap(({ customers }) => [...customers].filter(([id]) => id !== "treasury" && id !== SUSPECT).map(([, address]) => address)));
  const [byDebit, paid] = [new Map(), new Map()];
  for (const payment of ledger.filter((payment) => senders.has(payment.signer) && !payment.isKept && !isRefund(payment))) {
    const debits = ASSETS.map((asset) => `${payment.signer} ${asset}`).filter((account) => payment.nets.get(account) < 0);
    append(byDebit, debits.map((account) => `${account} ${-payment.nets.get(account)}`).join(), payment);
  }
  for (const remittance of remittances) {
    const { key, sender, request, heard, mustFail } = remittance;
    const account = `${firms[sender].customers.get(request.from)} ${request.asset}`;
    const [debit, finals] = [`${account} ${unitsOf(request.amount)}`, heard.filter(isFinal)];
    const [payment, ...others] = byDebit.get(debit) ?? [];
    byDebit.delete(debit);
    const [answer] = finals;
    require(others.length === 0, "paid more than once", key);
    require(answer !== undefined || remittance.isGivenUp, "no final answer", key);
    require(finals.every((other) => isDeepStrictEqual(other, answer)), "final answers differ", key);
    require(heard.every((other) => other.status !== "pending" || other.ledger_payment === (answer ?? heard.find(({ status }) => status)).ledger_payment), "signed twice", key);
    require(!answer || answer.code === mustFail || (answer.code === "quote_expired" && !mustFail), "refused wrongly, or not refused", `${key} ${answer?.code}`);
    if (answer?.status === "confirmed") require(payment?.id === answer.ledger_payment && payment.ledger === answer.ledger, "confirmed but not paid", key);
    else if (answer || mustFail) require(payment === undefined, "paid but not confirmed", key);
    if (!payment) continue;
    paid.set(remittance, payment);
    const [price, received] = [unitsOf(request.amount), receivedFor(request)];
    const expected = new Map([[account, -price], [`${firms[request.firm].customers.get(remittance.payee)} ${request.payee_asset}`, received]]);
    if (request.asset !== request.payee_asset) expected.set(`${desk} ${request.asset}`, price).set(`${desk} ${request.payee_asset}`, -received);
    require(isDeepStrictEqual(payment.nets, expected), "moved other amounts than agreed", key);
    require(answer?.status !== "confirmed" || unitsOf(answer.received_amount) === received, "told another amount", key);
    require(payment.reference.length === 32 && !/remit|Custom/.test(Buffer.from(payment.reference, "hex").toString("latin1")), "details on the ledger", key);
  }
  for (const [{ id }] of byDebit.values()) require(false, "paid but never asked for", id);
  const valid = remittances.filter(({ mustFail, isTrap, isGivenUp }) => !mustFail && !isTrap && !isGivenUp);
  const through = valid.filter((remittance) => paid.has(remittance)).length;
  require(through >= LEAST_CONFIRMED * valid.length, "too few went through", `${through} of ${valid.length}`);
  return paid;
}

function checkWebhooks({ remittances, restores, ledger, firms }, name, paid, require) {
  const { events, faults, customers } = firms[name];
  for (const fault of faults) require(false, "bad webhook", fault);
  const [arrived, applied] = [new Map(), new Map(ledger.map(({ id, nets }) => [id, nets]))];
  for (const { type, data } of events.filter(({ type }) => !type.startsWith("review."))) {
    append(arrived, `${type} ${data.kind} ${data.ledger_payment}`, data);
    if (type.endsWith(".received")) {
      append(arrived, `credit ${data.customer} ${data.ledger_payment}`, data);
      // A customer's change, or the price that a desk got, is no credit.
      const nets = ASSETS.map((asset) => applied.get(data.ledger_payment)?.get(`${customers.get(data.customer)} ${asset}`) ?? 0);
      require(nets.every((units) => units >= 0) && nets[ASSETS.indexOf(data.asset)] === unitsOf(data.amount), "false credit", `${type} ${data.ledger_payment}`);
    }
    const isPossible = type !== "spend.unknown" || mayBeForgotten(restores, name, data.ledger);
    require(applied.has(data.ledger_payment) === (type !== "payment.expired") && isPossible, "false webhook", `${type} ${data.ledger_payment}`);
  }
  // A restore may lose an event, but never excuses a second one.
  for (const [what, found] of arrived) require(!what.startsWith("payment.") || found.length === 1, "webhook missing, wrong or under two ids", `${name} ${what}`);
  const expect = (what, test = () => true) => {
    const found = arrived.get(what) ?? [];
    require(found.length === 1 && test(found[0]), "webhook missing, wrong or under two ids", `${name} ${what}`);
  };
  for (const remittance of remittances) {
    const { key, sender, request, payee, heard } = remittance;
    const [answer, payment] = [heard.find(isFinal), paid.get(remittance)];
    const isHazy = payment && mayBeForgotten(restores, name, payment.ledger);
    const isLost = remittance.isGivenUp && (isHazy || !payment);
    if (sender === name && answer?.status && !isLost) expect(`payment.${answer.status} remittance ${answer.ledger_payment}`, (data) => data.idempotency_key === key);
    if (payment && !isHazy && customers.has("desk") && request.asset !== request.payee_asset) expect(`payment.confirmed exchange ${payment.id}`);
    if (payment && request.firm === name) expect(`credit ${payee} ${payment.id}`, ({ amount }) => unitsOf(amount) === receivedFor(request));
    if (payment && !isHazy && request.firm === name) {
      const isRight = ({ customer, firm, amount, details }) =>
        customer === payee && firm === sender && unitsOf(amount) === receivedFor(request) && details.purpose === request.details.purpose;
      expect(`remittance.received remittance_received ${payment.id}`, isRight);
    }
  }
}

function checkBooks({ ledger, unspent, restores, firms }, name, paid, refunded, require) {
  const { customers, books } = firms[name];
  const compare = (rule, found, expected) => {
    for (const key of new Set([...found.keys(), ...expected.keys()])) {
      require((found.get(key) ?? 0) === (expected.get(key) ?? 0), rule, `${name} ${key}: ${found.get(key)} for ${expected.get(key)}`);
    }
  };
  const [ours, balances, entries] = [new Set(customers.values()), new Map(), new Map()];
  for (const { id, ledger: sequence, nets } of ledger) {
    for (const [account, units] of [...nets].filter(([account]) => ours.has(account.split(" ")[0]))) {
      add(balances, account, units);
      add(entries, `${account} ${sequence} ${id}`, units);
    }
  }
  const total = (rows, keyOf, field) => rows.reduce((totals, row) => add(totals, keyOf(row), row[field]), new Map());
  const accountOf = ({ customer, asset }) => `${customers.get(customer)} ${asset}`;
  compare("balance differs", total(books.balances, accountOf, "amount"), balances);
  compare("history differs", total(books.history, (row) => `${accountOf(row)} ${row.ledger} ${row.ledger_payment}`, "amount"), entries);
  compare("money still held", total(books.balances, accountOf, "held"), new Map());

  const inBooks = books.outputs.map(({ number, customer, asset, amount }) => [`${number} ${customers.get(customer)} ${asset}`, String(amount)]);
  const onLedger = unspent.filter(({ owner }) => ours.has(owner)).map(({ number, owner, asset, amount }) => [`${number} ${owner} ${asset}`, amount]);
  compare("outputs differ", new Map(inBooks), new Map(onLedger));

  // Restored books may have forgotten the other firm, but may not name a wrong one.
  const nameless = new Set(books.history.filter(({ firm }) => !firm).map(({ customer, ledger_payment }) => `${customer} ${ledger_payment}`));
  const positions = new Map();
  for (const [{ sender, request, payee }, payment] of paid) {
    const counts = (customer) => !(mayBeForgotten(restores, name, payment.ledger) && nameless.has(`${customer} ${payment.id}`));
    const [price, received] = [unitsOf(request.amount), receivedFor(request)];
    if (sender === name && counts(request.from)) add(positions, `${request.firm} ${request.asset}`, -price);
    if (request.firm === name && counts(payee)) add(positions, `${sender} ${request.payee_asset}`, received);
    if (customers.has("desk") && counts("desk") && request.asset !== request.payee_asset) add(add(positions, `${sender} ${request.asset}`, price), `${sender} ${request.payee_asset}`, -received);
  }
  for (const { sender, request } of refunded.keys()) {
    if (sender === name) add(positions, `${request.firm} ${request.payee_asset}`, receivedFor(request));
    if (request.firm === name) add(positions, `${sender} ${request.payee_asset}`, -receivedFor(request));
  }
  compare("position differs", total(books.positions, ({ firm, asset }) => `${firm} ${asset}`, "net"), positions);
  const { exitCode, customers_checked, differences } = books.reconciliation;
  require(exitCode === 0 && customers_checked === customers.size, "reconciliation fails", `${name} ${JSON.stringify(differences[0])}`);
}

export function summarize({ remittances, tries, faults, lies, restores, seconds }) {
  const [outcomes, retries] = [new Map(), new Map()];
  for (const { heard } of remittances) {
    const answer = heard.find(isFinal);
    add(outcomes, answer?.status ?? answer?.code ?? "none", 1);
    for (const body of heard.filter((body) => !isFinal(body))) add(retries, body.status ?? body.code, 1);
  }
  return { remittances: remittances.length, seconds, faults, lies, restores, suspects: tries.map(({ answer }) => answer.status ?? answer.code).join(" "), holds: summarizeHolds(remittances), outcomes: Object.fromEntries(outcomes), retries: Object.fromEntries(retries) };
}
