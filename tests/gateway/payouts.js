// What a back end does with payouts.

import { randomUUID } from "node:crypto";

import { http } from "./firms.js";
import { eventually } from "./processes.js";

export function sendCsv(firm, query, csv, { key = randomUUID(), type = "text/csv", timeoutMs } = {}) {
  const headers = { authorization: `Bearer ${firm.token}`, "idempotency-key": key, "content-type": type };
  return http(`${firm.gateways[0].url}/v1/payouts?${query}`, { method: "POST", headers, body: csv, timeoutMs });
}

/** From one gateway after another, until a reply passes the test. */
export function read(firm, path, test = () => true, patienceMs = undefined) {
  let [turn, last] = [0];
  const attempt = async () => test((last = await firm.call("GET", path, undefined, { gateway: turn++ % firm.gateways.length, timeoutMs: 15_000 }))) && last;
  return eventually(`${path} is as it should be`, attempt, patienceMs).catch((cause) => Promise.reject(new Error(`${path} stays ${JSON.stringify(last)}`, { cause })));
}

export const until = (firm, { id }, test, patienceMs) => read(firm, `/v1/payouts/${id}`, test, patienceMs);
export const untilItIs = (firm, payout, wanted, patienceMs) => until(firm, payout, ({ status }) => status === wanted, patienceMs);

/** Until the answer is final. */
export const steer = (firm, { id }, action, { version, ...options } = {}) => firm.settle(`/v1/payouts/${id}/${action}`, { version }, options);

export async function rowsOf(firm, { id }, query = "limit=1000") {
  const rows = [];
  for (let page; page?.next !== null; rows.push(...page.rows)) page = await read(firm, `/v1/payouts/${id}/rows?${query}${page ? `&cursor=${page.next}` : ""}`);
  return rows;
}
