// The settlement accounts: all of them, or one.

import { getFor, network } from "../api.js";
import { h } from "../dom.js";
import { actions, asOf, badge, card, code, columns, count, decimal, facts, go, heading, list, money, note, table } from "../parts.js";

export const live = true;

const PAGE = 50;

export async function show({ status, query }) {
  const [{ assets }, page] = await Promise.all([
    network(status),
    getFor(`${status.applied} ${query.from}`, "/v1/accounts", { from: query.from, limit: PAGE }),
  ]);
  const accounts = table(page.accounts, {
    key: (account) => account.address,
    empty: "No firm has opened one.",
    columns: [
      ["Account", (account) => h("a", { href: `#/address/${account.address}` }, account.name)],
      ["Sponsor", sponsor],
      ["Appends", (account) => count(account.basis.count), "number spare"],
      ["Holds", (account) => account.balances.map(({ asset, amount }) => h("div", {}, money(amount, assets[asset]))), "number"],
    ],
  });
  const pages = actions(query.from && go("#/accounts", "First"), page.next && go(`#/accounts?from=${page.next}`, "More"));
  return [heading("Accounts"), card("Settlement accounts", accounts, pages, asOf(page.as_of))];
}

const sponsor = (account) => [account.sponsor, " ", account.expelled && badge("bad", "expelled")];

/** The page of an address that is an account's. Its URLs are its holder's word, so they are text and not links. */
export function showOne(account, assets, sequence) {
  const about = facts(
    ["Sponsor", sponsor(account)],
    ["Key", code(account.key)],
    ["Key replaced", `${count(account.serial)} times`],
    ["Partners reach it at", list(account.urls)],
    ["Appends", count(account.basis.count)],
    ["Open entries", count(account.open_entries)],
  );
  const balances = table(account.balances, {
    key: (balance) => balance.asset,
    empty: "It holds nothing.",
    columns: [
      ["Asset", (balance) => [assets[balance.asset].code, " ", balance.frozen && badge("bad", "frozen")]],
      ["Balance", (balance) => decimal(balance.amount, assets[balance.asset]), "number"],
    ],
  });
  return [
    heading(`Account ${account.name}`, h("p", {}, code(account.address))),
    columns(card("Balances", balances, asOf(sequence)), card("About it", about)),
    note("Nodes keep no history by account. Each ledger lists what it did to accounts."),
  ];
}
