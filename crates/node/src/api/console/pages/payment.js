// One payment: how it stands and, once it is confirmed, what it did.

import { get, getFor, network } from "../api.js";
import { h } from "../dom.js";
import { addressLink, asOf, badge, card, code, count, facts, heading, ledgerLink, list, moment, money } from "../parts.js";
import { columns, note, paymentLink, plural, reference, save, sentence, table } from "../parts.js";
import { numberOf, SEARCHED } from "./ledger.js";

export const live = true;

const TONES = { confirmed: "good", rejected: "bad", expired: "bad", pending: "warn", try_later: "warn", unknown: "plain" };

export async function show({ status, id }) {
  const answer = await get(`/v1/payments/${id}`);
  const sequence = answer.status === "unknown" ? await numberOf(answer.id) : undefined;
  if (sequence !== undefined) return location.replace(`#/ledger/${sequence}`);
  const top = heading("Payment", h("p", {}, code(answer.id)));
  const state = ["Status", badge(TONES[answer.status], answer.status.replace("_", " "))];
  if (answer.status !== "confirmed") {
    const other = answer.status === "unknown" && note(`Nor is it the hash of one of the last ${count(SEARCHED)} ledgers. Find an older one by its number.`);
    return [top, card("How it stands", facts(state, ["Meaning", meaning(answer)]), other, answer.as_of != null && asOf(answer.as_of))];
  }
  const [{ assets }, { payment, spent, close_time_ms }] = await Promise.all([
    network(status),
    getFor(`${id} ${status.index?.serving}`, `/v1/payments/${id}/details`),
  ]);
  const supply = ({ asset, issued, redeemed }) => money(BigInt(issued) - BigInt(redeemed), assets[asset]);
  const order = ({ asset, owner, frozen }) => [frozen ? "froze " : "thawed ", assets[asset]?.code, " of ", addressLink(owner), " "];
  return [
    top,
    payment.action ? card("What the account did", actionFacts(payment.action)) : card("Who paid whom", transfersTable(transfers(payment, spent), assets)),
    card(
      "How it stands",
      facts(
        state,
        ["Ledger", ledgerLink(answer.ledger), `, closed ${moment(close_time_ms)}`],
        payment.transfer && ["Initiated by", addressLink(payment.transfer.initiator), " in ", paymentLink(payment.transfer.append)],
        payment.signers.length > 0 && ["Signed by", payment.signers.map((signer) => [addressLink(signer), " "])],
        payment.supply_changes.length > 0 && ["Changed the supply by", list(payment.supply_changes.map(supply))],
        payment.freezes?.length > 0 && ["The issuer", payment.freezes.map(order)],
        payment.reference && ["Reference", reference(payment.reference)],
      ),
      h("form", { "data-form": "receipt", class: "fields" }, h("button", {}, "Download a receipt"), h("output")),
    ),
    payment.inputs.length > 0
      ? columns(card("Inputs", inputsTable(payment, spent, assets)), card("Outputs", outputsTable(payment, spent, assets)))
      : payment.outputs.length > 0 && card("Outputs", outputsTable(payment, spent, assets)),
  ];
}

const ACTS = { open: "was opened", append: "added to its log", rekey: "replaced its key" };

const actionFacts = ({ account, kind, steps, record_bytes }) =>
  facts(
    ["Account", addressLink(account), ` ${ACTS[kind]}`],
    kind === "append" && ["Steps of transfers", count(steps)],
    kind === "append" && ["Its own records", plural(record_bytes, "byte")],
  );

/** Who put in each asset: the owners of its inputs. Without an index, all that is known is that they signed. */
function payersOf(asset, payment, spent) {
  const owners = spent?.filter(({ output }) => output.asset === asset).map(({ output }) => output.owner);
  return [...new Set(owners?.length ? owners : payment.signers)];
}

/** An output is change if it goes back to the only one who put that asset in. */
function isChange({ owner, asset }, payment, spent) {
  const payers = payersOf(asset, payment, spent);
  return payers.length === 1 && payers[0] === owner;
}

/** What each payee got of each asset, without change. */
function transfers(payment, spent) {
  if (payment.transfer) return payment.transfer.moves.map((move, key) => ({ ...move, key, from: [move.from] }));
  const byPayee = new Map();
  for (const { owner, asset, amount } of payment.outputs.filter((output) => !isChange(output, payment, spent))) {
    const key = `${owner} ${asset}`;
    const total = (byPayee.get(key)?.amount ?? 0n) + BigInt(amount);
    byPayee.set(key, { key, from: payersOf(asset, payment, spent), to: owner, asset, amount: total });
  }
  return [...byPayee.values()];
}

const transfersTable = (rows, assets) =>
  table(rows, {
    key: (row) => row.key,
    empty: "Nobody else: all that it made went back to its signer.",
    columns: [
      ["From and to", (row) => [row.from.map((payer) => [addressLink(payer), " "]), "paid ", addressLink(row.to)]],
      ["Amount", (row) => h("strong", {}, money(row.amount, assets[row.asset])), "number"],
    ],
  });

function inputsTable(payment, spent, assets) {
  if (!spent) return note(`It spent ${plural(payment.inputs.length, "output")}. Only a node with indexes knows what they were.`);
  return table(spent, {
    key: ({ output }) => output.number,
    columns: [
      ["Number", ({ output }) => count(output.number), "spare"],
      ["Owner", ({ output }) => addressLink(output.owner), "spare"],
      ["Made by", ({ created_by }) => (created_by ? paymentLink(created_by) : "the genesis")],
      ["Amount", ({ output }) => money(output.amount, assets[output.asset]), "number"],
    ],
  });
}

const outputsTable = (payment, spent, assets) =>
  table(payment.outputs, {
    key: (output) => output.number,
    empty: "None: it redeemed all that it spent.",
    columns: [
      ["Number", (output) => count(output.number), "spare"],
      ["Owner", (output) => [addressLink(output.owner), " ", isChange(output, payment, spent) && badge("plain", "change")]],
      ["Amount", (output) => money(output.amount, assets[output.asset]), "number"],
    ],
  });

function meaning({ status, message, watchers }) {
  if (message) return sentence(message);
  if (status === "pending") return "This node has accepted it, and it should be in a ledger soon.";
  if (status === "expired") return "No ledger took it in time, and none will.";
  if (watchers.length === 0) return "This node knows of no ledger that took it. One still may, so do not pay again yet.";
  return `This node knows only recent payments. These know all: ${list(watchers)}.`;
}

export const forms = {
  async receipt(id) {
    const { receipt } = await get(`/v1/payments/${id}/receipt`);
    save(`receipt-${id.slice(0, 8)}.json`, new Blob([JSON.stringify(receipt, null, 2)]));
    return `Saved, with ${receipt.seals.length} seals. Check it with: trellis wallet verify FILE`;
  },
};
