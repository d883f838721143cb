// One address: its balances, its history, and its statement for a period.

import { getFor, network, request } from "../api.js";
import { h } from "../dom.js";
import { actions, asOf, badge, card, code, columns, count, decimal, go, heading, ledgerLink, moment, money, note } from "../parts.js";
import { paymentLink, reference, save, table } from "../parts.js";
import { showOne } from "./accounts.js";

export const live = true;

const PAGE = 25;
const DAY_MS = 86_400_000;

export async function show({ status, id, query }) {
  const version = `${status.applied} ${id} ${query.cursor}`;
  // Asking for a page that begins here finds the account, if there is one, with no failed request if there is none.
  const { accounts, as_of } = await getFor(version, "/v1/accounts", { from: id, limit: 1 });
  if (accounts[0]?.address === id.toLowerCase()) return showOne(accounts[0], (await network(status)).assets, as_of);
  const [{ assets }, held, history] = await Promise.all([
    network(status),
    getFor(version, `/v1/addresses/${id}/balances`),
    getFor(version, `/v1/addresses/${id}/history`, { cursor: query.cursor, limit: PAGE }),
  ]);
  const change = ({ asset, spent, received }) => {
    const net = BigInt(received) - BigInt(spent);
    return h("div", { class: net > 0n && "gain" }, net > 0n && "+", money(net, assets[asset]));
  };
  const balances = table(held.balances, {
    key: (balance) => balance.asset,
    empty: "It holds nothing.",
    columns: [
      ["Asset", (balance) => [assets[balance.asset].code, " ", balance.frozen && badge("bad", "frozen")]],
      ["Outputs", (balance) => count(balance.outputs), "number"],
      ["Balance", (balance) => decimal(balance.amount, assets[balance.asset]), "number"],
    ],
  });
  const entries = table(history.entries, {
    key: (entry) => entry.cursor,
    empty: "No payment has touched it.",
    columns: [
      ["Payment", (entry) => (entry.payment ? paymentLink(entry.payment) : "the genesis")],
      ["Ledger", (entry) => ledgerLink(entry.ledger)],
      ["Closed", (entry) => moment(entry.close_time_ms), "spare"],
      ["Reference", (entry) => reference(entry.reference), "spare"],
      ["Change", (entry) => entry.movements.map(change), "number"],
    ],
  });
  const pages = actions(
    query.cursor && go(`#/address/${id}`, "Newest"),
    history.more && go(`#/address/${id}?cursor=${history.entries.at(-1).cursor}`, "Older"),
  );
  const frozen = held.balances.some((balance) => balance.frozen) && note("It cannot spend what is frozen until that asset's issuer thaws it.");
  return [
    heading("Address", h("p", {}, code(id))),
    columns(card("Balances", balances, frozen, asOf(held.as_of)), card("Statement", statementForm())),
    card("History", entries, pages),
  ];
}

function statementForm() {
  const day = (words, name) => h("label", {}, words, h("input", { type: "date", name, min: "1970-01-01" }));
  const fields = [day("First day", "first"), day("Last day", "last"), h("button", {}, "Download CSV"), h("output")];
  return [note("Days are in UTC. Leave them empty for all time."), h("form", { "data-form": "statement", class: "fields" }, fields)];
}

export const forms = {
  async statement(id, { first, last }) {
    if (first && last && Date.parse(first) > Date.parse(last)) return "The first day is after the last. Nothing was saved.";
    const period = { from_ms: first ? Date.parse(first) : null, to_ms: last ? Date.parse(last) + DAY_MS : null };
    const reply = await request(`/v1/addresses/${id}/statement`, period);
    save(`statement-${id.slice(-8)}.csv`, await reply.blob());
    return `Saved, as of ledger ${reply.headers.get("trellis-as-of")}.`;
  },
};
