// One payment: how it stands and, once it is confirmed, what it did.

import { get, getFor, network } from "../api.js";
import { h } from "../dom.js";
import { addressLink, asOf, badge, card, code, count, facts, heading, ledgerLink, list, moment, money } from "../parts.js";
import { reference, save, sentence, table } from "../parts.js";

export const live = true;

const TONES = { confirmed: "good", rejected: "bad", expired: "bad", pending: "warn", try_later: "warn", unknown: "plain" };

export async function show({ status, id }) {
  const answer = await get(`/v1/payments/${id}`);
  const top = heading("Payment", h("p", {}, code(answer.id)));
  const state = ["Status", badge(TONES[answer.status], answer.status.replace("_", " "))];
  if (answer.status !== "confirmed") {
    return [top, card("How it stands", facts(state, ["Meaning", meaning(answer)]), answer.as_of != null && asOf(answer.as_of))];
  }
  const [{ assets }, { payment, close_time_ms }] = await Promise.all([
    network(status),
    getFor(id, `/v1/payments/${id}/details`),
  ]);
  const supply = ({ asset, issued, redeemed }) => money(BigInt(issued) - BigInt(redeemed), assets[asset]);
  return [
    top,
    card(
      "How it stands",
      facts(
        state,
        ["Ledger", ledgerLink(answer.ledger), `, closed ${moment(close_time_ms)}`],
        ["Signed by", payment.signers.map((signer) => [addressLink(signer), " "])],
        ["Spent outputs", payment.inputs.map(count).join(" · ")],
        payment.supply_changes.length > 0 && ["Changed the supply by", list(payment.supply_changes.map(supply))],
        payment.reference && ["Reference", reference(payment.reference)],
      ),
      h("form", { "data-form": "receipt", class: "fields" }, h("button", {}, "Download a receipt"), h("output")),
    ),
    card(
      "Outputs",
      table(payment.outputs, {
        key: (output) => output.number,
        empty: "None: it redeemed all that it spent.",
        columns: [
          ["Number", (output) => count(output.number), "spare"],
          ["Owner", (output) => addressLink(output.owner)],
          ["Amount", (output) => money(output.amount, assets[output.asset]), "number"],
        ],
      }),
    ),
  ];
}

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
