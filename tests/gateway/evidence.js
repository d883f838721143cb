// What a campaign's check reads: the ledger and the accounts from a node, and the books through their documented views.

import { openWork } from "./open_work.js";

/** In the order of the devnet's genesis. Both have two decimals. */
export const ASSETS = ["USD", "KES"];
export const RATES = { "USD/KES": "129.25", "KES/USD": "0.0077" };

export const unitsOf = (amount) => Math.round(Number(amount) * 100);
export const add = (totals, key, units) => totals.set(key, (totals.get(key) ?? 0) + units);
export const isFinal = (body) => !body.retry && body.status !== "pending";

/** What some moves, each `[from, to, asset, units]`, do to each owner's balance of each asset. Equal effects give equal texts. */
export function effectOf(moves) {
  const nets = new Map();
  for (const [from, to, asset, units] of moves) add(add(nets, `${from} ${asset}`, -units), `${to} ${asset}`, units);
  return [...nets].filter(([, units]) => units).map((net) => net.join(" ")).sort().join();
}

export function receivedFor({ amount, asset, payee_asset }) {
  const [whole, fraction = ""] = (RATES[`${asset}/${payee_asset}`] ?? "1").split(".");
  return Number((BigInt(unitsOf(amount)) * BigInt(whole + fraction)) / 10n ** BigInt(fraction.length));
}

/** Every payment, append and settled transfer, the outputs that they left unspent, and the ledgers in whose bytes `secrets` shows. */
async function readLedger(url, secrets) {
  const get = async (path) => (await fetch(url + path)).json();
  const [unspent, ledger, leaks, tip] = [new Map(), [], [], (await get("/v1/ledgers/latest")).header.sequence];
  for (let sequence = 1; sequence <= tip; sequence++) {
    for (let from = 0, page; from !== null; from = page.next) {
      page = await get(`/v1/ledgers/${sequence}/payments?from=${from}&limit=1000`);
      for (const { id, inputs, outputs, transfer, action } of page.payments) {
        for (const output of outputs) unspent.set(output.number, output);
        for (const number of inputs) unspent.delete(number);
        const effect = transfer && effectOf(transfer.moves.map(({ from, to, asset, amount }) => [from, to, ASSETS[asset], Number(amount)]));
        ledger.push({ id, ledger: sequence, outputs, effect, author: action?.account });
      }
    }
    const raw = await fetch(`${url}/v1/ledgers/${sequence}/raw`);
    if (!raw.ok) throw new Error(`no bytes of ledger ${sequence}`);
    if (secrets.test(Buffer.from(await raw.arrayBuffer()).toString("latin1"))) leaks.push(sequence);
  }
  return { ledger, leaks, unspent: [...unspent.values()], accounts: (await get("/v1/accounts")).accounts };
}

export async function readBooks(firm) {
  const { query } = firm.database;
  return {
    balances: await query("SELECT customer, asset, amount, held FROM balances"),
    history: await query("SELECT customer, asset, amount, ledger, ledger_payment FROM history"),
    positions: await query("SELECT firm, asset, SUM(net) AS net FROM net_positions GROUP BY firm, asset"),
    reconciliation: await firm.reconcile(),
  };
}

export async function gatherEvidence({ network, firms, partner, payments }, { remittances, payouts, sales, tries, setbacks }) {
  const found = await readLedger(network.nodes[0].api, /remittance \d|Customer \d|treasury|invoice \d|\+\d{9}/);
  const ofFirm = async (firm) => {
    const { name, customers, database, receiver: { events, faults } } = firm;
    const owners = new Map((await database.query("SELECT id, address FROM addresses")).map(({ id, address }) => [address, id]));
    const account = found.accounts.find(({ sponsor }) => sponsor === name);
    return [name, { account, customers, owners, events: [...events.values()], faults, open: await openWork(firm), books: await readBooks(firm) }];
  };
  const liar = { name: partner.name, address: partner.address, thefts: partner.thefts };
  return { remittances, payments, payouts, sales, tries, setbacks, liar, ...found, firms: Object.fromEntries(await Promise.all(firms.map(ofFirm))) };
}
