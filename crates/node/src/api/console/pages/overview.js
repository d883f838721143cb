// Live ledgers, the rate and the wait, the supplies, and who is up.

import { getFor, network, trustMap } from "../api.js";
import { h, svg } from "../dom.js";
import { firmsOf, graph } from "../graph.js";
import { addressLink, card, clock, columns, condition, count, decimal, heading, ledgerLink, list, note } from "../parts.js";
import { plural, seconds, shortCode, stack, table, tiles } from "../parts.js";

export const live = true;

const CHARTED = 60;
const LISTED = 8;
/** The rate is taken over this many ledgers. */
const RATED = 10;

export async function show({ status }) {
  // The genesis closed whenever it was written, so it would spoil any rate.
  const from = Math.max(1, status.applied - CHARTED + 1);
  const [about, map, { headers }] = await Promise.all([
    network(status),
    trustMap(status),
    getFor(status.applied, "/v1/ledgers", { from, limit: CHARTED }),
  ]);
  const firms = firmsOf(map, status);
  const [validators, absent] = ["validators", "absent"].map((field) => firms.flatMap((firm) => firm[field]));
  const { tip, wait } = status;
  const isStalled = condition(status)[1] === "stalled";
  return [
    heading(about.name, note(`${plural(firms.length, "firm")} · protocol ${about.charter.protocol} · network `, shortCode(about.network))),
    isStalled && stall(status.slot),
    tiles(
      ["Ledger", ledgerLink(tip.sequence), `closed at ${clock(tip.close_time_ms)} UTC`],
      ["Payments / s", ...(isStalled ? ["0", "no ledger is closing"] : rate(headers.slice(-RATED - 1)))],
      wait
        ? ["Median wait", seconds(wait.p50_ms), `p99 ${seconds(wait.p99_ms)}, of the last ${count(wait.payments)} sent here`]
        : ["Median wait", "–", "no payment was sent here yet"],
      [
        "Validators up",
        `${validators.length - absent.length} of ${validators.length}`,
        absent.length === 0 ? "all keep up" : `missing ${list(absent.slice(0, 4))}${absent.length > 4 ? " and more" : ""}`,
      ],
    ),
    columns(
      card("Ledgers", chart(headers), ledgers(headers)),
      card("Who trusts whom", graph(firms, firms.find((firm) => firm.name === status.firm) ?? firms[0])),
    ),
    stack(card("Supply", supplies(about.assets))),
  ];
}

const stall = ({ open_ms, waiting_for }) =>
  h("p", { class: "alarm" }, `The next ledger is ${seconds(open_ms)} overdue. This node is waiting for: ${list(waiting_for)}.`);

function rate([first, ...rest]) {
  if (rest.length === 0) return ["–", "too few ledgers yet"];
  const spanMs = rest.at(-1).close_time_ms - first.close_time_ms;
  const perSecond = (1000 * rest.reduce((sum, header) => sum + header.confirmed_count, 0)) / spanMs;
  return [perSecond < 10 ? perSecond.toFixed(1) : count(Math.round(perSecond)), `a ledger every ${seconds(spanMs / rest.length)}`];
}

function chart(headers) {
  const most = Math.max(0, ...headers.map((header) => header.confirmed_count));
  const slots = Math.max(CHARTED / 3, headers.length);
  const bar = ({ sequence, confirmed_count }, index) => {
    const height = 2 + (98 * confirmed_count) / Math.max(1, most);
    const shape = { x: 10 * (slots - headers.length + index) + 1, y: 100 - height, width: 8, height };
    return svg("rect", shape, svg("title", {}, `Ledger ${sequence}: ${plural(confirmed_count, "payment")}`));
  };
  const words = `Payments in each of the last ${plural(headers.length, "ledger")}; the fullest has ${count(most)}.`;
  const frame = { class: "chart", viewBox: `0 0 ${10 * slots} 100`, preserveAspectRatio: "none", role: "img" };
  return [note(words), svg("svg", { ...frame, "aria-label": words }, headers.map(bar))];
}

function ledgers(headers) {
  const gap = (header) => header.close_time_ms - headers.find((it) => it.sequence === header.sequence - 1)?.close_time_ms;
  return table(headers.slice(-LISTED).reverse(), {
    key: (header) => header.sequence,
    empty: "No ledger has closed yet.",
    columns: [
      ["Ledger", (header) => ledgerLink(header.sequence)],
      ["Closed (UTC)", (header) => clock(header.close_time_ms)],
      ["After", (header) => (gap(header) ? seconds(gap(header)) : "–"), "number"],
      ["Payments", (header) => count(header.confirmed_count), "number"],
    ],
  });
}

const signers = ({ need, keys }) => [keys.length > 1 && `${need} of `, keys.map((key) => [addressLink(key), " "])];

const supplies = (assets) =>
  table(assets, {
    key: (asset) => asset.id,
    empty: "The network has no assets.",
    columns: [
      ["Asset", (asset) => (asset.freezable ? `${asset.code} (freezable)` : asset.code)],
      ["Issuer", (asset) => signers(asset.issuer), "spare"],
      ["In circulation", (asset) => decimal(asset.supply, asset), "number"],
    ],
  });
