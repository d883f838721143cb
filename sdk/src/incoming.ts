// Reading an address's history from a cursor, across restarts.
//
// A node's cursor is a ledger's number and a place in it. After an unproved restart, the numbers of the ledgers that it gave up
// stand for others. So these cursors also have the ledger's close time, which rises along every chain and across a restart.

import type { HistoryEntry } from "./api.js";
import type { Node } from "./nodes.js";

const PAGE = 1_000;
const LAST_PLACE = 2 ** 32 - 1;

interface Page {
  entries: HistoryEntry[];
  more: boolean;
}

const withTime = (entry: HistoryEntry) => ({ ...entry, cursor: `${entry.cursor}-${entry.close_time_ms}` });

/** The next entries, oldest first. A cursor with no time is taken to be of the node's chain. */
export async function historyAfter(node: Node, address: string, cursor?: string): Promise<HistoryEntry[]> {
  const read = (order: string, after?: string) =>
    node.get<Page>(`/v1/addresses/${address}/history?order=${order}&limit=${PAGE}${after ? `&cursor=${after}` : ""}`);
  const [, ledger, place, timeMs] = (cursor?.match(/^(\d+)-(\d+)-(\d+)$/) ?? []).map(Number);
  if (ledger === undefined || place === undefined || timeMs === undefined) {
    return (await read("oldest", cursor)).entries.map(withTime);
  }
  const before = place ? `${ledger}-${place - 1}` : ledger ? `${ledger - 1}-${LAST_PLACE}` : undefined;
  const [first, ...rest] = (await read("oldest", before)).entries.map(withTime);
  if (first?.cursor === cursor) return rest;

  // The node lacks that entry: it lags, or one of the two chains was given up.
  let later: HistoryEntry[] = [];
  for (let last: string | undefined; ; last = later.at(-1)!.cursor) {
    const { entries, more } = await read("newest", last);
    const fresh = entries.filter((it) => it.close_time_ms > timeMs);
    later = [...later, ...fresh].slice(-PAGE);
    if (!more || fresh.length === 0 || fresh.length < entries.length) return later.reverse().map(withTime);
  }
}
