// One ledger, and the payments that it applied.

import { get, getFor, network } from "../api.js";
import { actions, addressLink, card, code, count, decimal, facts, go, heading, moment, money, note, paymentLink } from "../parts.js";
import { reference, shortCode, table } from "../parts.js";

const PAGE = 25;
/** The API finds no ledger by its hash, so the console looks among this many of the newest. */
export const SEARCHED = 1000;

/** The numbers of the ledgers whose hashes this page has shown. */
const shown = new Map();

/** The number of the ledger with this hash, if it is recent or has been shown. */
export async function numberOf(hash) {
  if (shown.has(hash)) return shown.get(hash);
  const latest = await getFor(hash, "/v1/ledgers/latest");
  if (latest.hash === hash) return latest.header.sequence;
  const from = Math.max(1, latest.header.sequence - SEARCHED + 1);
  // A node may lack its older ledgers.
  const { headers } = await getFor(hash, "/v1/ledgers", { from, limit: SEARCHED }).catch(() => ({ headers: [] }));
  const child = headers.find((header) => header.parent === hash);
  return child && child.sequence - 1;
}

export async function show({ status, id, query }) {
  const [{ assets }, { hash, header }, page, { totals }, effects] = await Promise.all([
    network(status),
    get(`/v1/ledgers/${id}`),
    get(`/v1/ledgers/${id}/payments`, { from: query.from, limit: PAGE }),
    get(`/v1/ledgers/${id}/totals`),
    get(`/v1/ledgers/${id}/effects`, { from: query.effects, limit: PAGE }),
  ]);
  const [{ sequence }, from] = [header, Number(query.from ?? 0)];
  shown.set(hash, sequence);
  if (sequence > 0) shown.set(header.parent, sequence - 1);
  // What goes back to a signer is most likely change, so the first output that does not is the one to show.
  const paid = ({ outputs, signers, transfer }) =>
    transfer ? { ...transfer.moves[0], owner: transfer.moves[0].to } : outputs.find((output) => !signers.includes(output.owner)) ?? outputs[0];
  const ofPaid = (cell) => (payment) => (paid(payment) ? cell(paid(payment)) : "–");
  return [
    heading(
      `Ledger ${count(sequence)}`,
      actions(sequence > 0 && go(`#/ledger/${sequence - 1}`, "Previous"), go(`#/ledger/${sequence + 1}`, "Next")),
    ),
    card(
      "Header",
      facts(
        ["Closed", moment(header.close_time_ms)],
        ["Payments", count(header.confirmed_count)],
        ["Outputs so far", count(header.output_count)],
        ["Hash", code(hash)],
        [sequence ? "Parent" : "Genesis", code(header.parent)],
        ["State", code(header.state)],
        ["Trust map", code(header.trust_map)],
      ),
    ),
    totals.length > 0 && card("Totals", totalsTable(totals, assets)),
    card(
      "Payments",
      page.payments.length > 0 && note(`${count(from + 1)} to ${count(from + page.payments.length)} of ${count(header.confirmed_count)}.`),
      table(page.payments, {
        key: (payment) => payment.id,
        empty: "None.",
        columns: [
          ["Payment", (payment) => paymentLink(payment.id)],
          ["First signer", ({ signers, action, transfer }) => addressLink(transfer?.initiator ?? action?.account ?? signers[0]), "spare"],
          ["First payee", ofPaid((output) => addressLink(output.owner)), "spare"],
          ["Reference", (payment) => reference(payment.reference), "spare"],
          ["Gets", ofPaid((output) => money(output.amount, assets[output.asset])), "number"],
        ],
      }),
      actions(
        from > 0 && go(`#/ledger/${sequence}?from=${Math.max(0, from - PAGE)}`, "Earlier payments"),
        page.next != null && go(`#/ledger/${sequence}?from=${page.next}`, "Later payments"),
      ),
    ),
    effects.effects.length > 0 &&
      card(
        "Accounts",
        effectsTable(effects.effects, assets),
        actions(effects.next != null && go(`#/ledger/${sequence}?effects=${effects.next}`, "Later effects")),
      ),
  ];
}

function totalsTable(totals, assets) {
  const column = (title, field, classes = "number") => [title, (total) => decimal(total[field], assets[total.asset]), classes];
  const any = (field) => totals.some((total) => total[field] !== "0");
  return table(totals, {
    key: (total) => total.asset,
    columns: [
      ["Asset", (total) => assets[total.asset].code],
      column("Paid to others", "paid"),
      column("Change, or between signers", "to_signers", "number spare"),
      any("issued") && column("Issued", "issued"),
      any("redeemed") && column("Redeemed", "redeemed"),
    ].filter(Boolean),
  });
}

function effectsTable(effects, assets) {
  const what = ({ kind, id, outcome, output }) => {
    if (kind === "accepted") return ["Acted by ", paymentLink(id)];
    if (kind === "credited") return `Was paid ${money(output.amount, assets[output.asset])}`;
    if (kind === "expelled") return "Lost its sponsor";
    return ["Transfer ", outcome === "settled" ? paymentLink(id) : shortCode(id), `: ${outcome.replace("_", " ")}`];
  };
  const rows = effects.map((effect, key) => ({ ...effect, key }));
  return table(rows, { key: (row) => row.key, columns: [["Account", (row) => addressLink(row.account)], ["What happened", what]] });
}
