// Times a payout to new payees at three firms, each of its routes, and the waits of other payments before it and beside it.
//
//   node gateway/payout_load.js --rows 50000 --database postgres
//
// One row in 100 that goes to another firm has a stale number, up to 4,000. With --exchange, those rows go through a desk.
// With --payees, fewer people than rows are paid.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Firm } from "./firms.js";
import { sendCsv, steer } from "./payouts.js";
import { Site, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const { values } = parseArgs({ options: { rows: { type: "string", default: "50000" }, payees: { type: "string" }, database: { type: "string", default: "postgres" }, exchange: { type: "boolean" } } });
const [count, each] = [Number(values.rows), Math.ceil(Number(values.payees ?? values.rows) / 3)];
const phoneOf = (firm, number) => `+25${firm}7${String(number).padStart(8, "0")}`;

async function timed(what, work) {
  const [began, result] = [performance.now(), await work()];
  console.log(`${what}: ${((performance.now() - began) / 1_000).toFixed(3)} s`);
  return result;
}

/** Fifty a second of each kind, for as long as `work` takes. */
async function besideOthers(what, firm, work) {
  const [kinds, waits, sent] = [{ payments: {}, remittances: { firm: "east" } }, { payments: [], remittances: [] }, []];
  let isOver = false;
  const done = work().finally(() => (isOver = true));
  for (; !isOver; await sleep(20)) {
    const began = performance.now();
    for (const [kind, more] of Object.entries(kinds)) sent.push(firm.settle(`/v1/${kind}`, { from: "ann", to: "w0", amount: "0.01", asset: "USD", ...more }).then(() => waits[kind].push(performance.now() - began)));
  }
  await Promise.all(sent);
  const at = (all, share) => all.toSorted((left, right) => left - right)[Math.floor(share * all.length)].toFixed(0);
  console.log(`${what}: ${Object.entries(waits).map(([kind, all]) => `${kind} p50 ${at(all, 0.5)} ms, p99 ${at(all, 0.99)} ms`).join("; ")}`);
  return done;
}

const site = await Site.open();
try {
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const open = (name) => (values.database === "sqlite" ? sqliteFile(site, name) : startPostgres(site, `${name}-postgres`, ["shared_buffers=1GB"]));
  const firms = await Promise.all(["north", "east", "south"].map(async (name) => new Firm(site, network, name, await open(name), { remittances: name === "south" ? 'desk_customer = "desk"' : 'default_desk = "south"', batchSize: 500 })));
  const [north, , south] = firms;
  for (const { receiver } of firms) receiver.events.set = () => {};
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all(firms.map((firm, place) => firm.importCustomers(Array.from({ length: each }, (_, number) => `w${number},${phoneOf(place, number)},Worker ${number}`))));
  await Promise.all([north.addCustomer("acme", { name: "Acme" }, { USD: "1000000000" }), north.addCustomer("ann", {}, { USD: "1000000" }), south.addCustomer("desk", {}, { KES: "1000000000000" })]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "129.25" });

  let [stale, cents] = [0, 0];
  const rows = Array.from({ length: count }, (_, number) => {
    const [firm, units] = [number % 3, 1_000 + (number % 9_000)];
    const isStale = firm > 0 && number % 100 === 7 && stale < 4_000;
    [stale, cents] = [stale + isStale, cents + (isStale ? 0 : units)];
    const to = phoneOf(firm, isStale ? each + number : Math.floor(number / 3) % each);
    return { to, amount: (units / 100).toFixed(2), firm: firms[firm].name, payee_asset: values.exchange && firm > 0 ? "KES" : "USD", note: "Salary for January" };
  });
  const [csv, body] = [[Object.keys(rows[0]), ...rows.map(Object.values)].join("\n"), JSON.stringify({ from: "acme", asset: "USD", needs_approval: true, rows })];
  await besideOthers("others, before", north, () => sleep(3_000));
  const payout = await besideOthers("others, beside it", north, () =>
    timed(`${count} rows, from the upload to the last`, async () => {
      let { body: payout } = await timed("POST with CSV", () => sendCsv(north, "from=acme&asset=USD", csv, { timeoutMs: 300_000 }));
      while (payout.status === "running") payout = await north.call("GET", `/v1/payouts/${payout.id}?wait_ms=60000`);
      return payout;
    }),
  );
  assert.deepEqual([payout.status, payout.rows?.failed, payout.paid_amount], ["completed", stale, (cents / 100).toFixed(2)], JSON.stringify(payout));
  assert.equal((await north.balances("acme")).USD, (1e9 - cents / 100).toFixed(2));

  for (const path of ["", ...["", "/rows", `/rows?cursor=${count - 100}`, "/rows?status=failed", "/rows?status=held", "/report.csv"].map((end) => `/${payout.id}${end}`)]) {
    await timed(`GET ${path.replace(payout.id, "{id}") || "the list"}`, () => north.call("GET", `/v1/payouts${path}`, undefined, { timeoutMs: 300_000 }));
  }
  await timed("its page", () => north.call("GET", `/office/payouts/${payout.id}`));
  await timed("retry", () => steer(north, payout, "retry"));
  const second = await timed("POST with JSON", () => north.call("POST", "/v1/payouts", body, { key: "second", timeoutMs: 300_000 }));
  await timed("approve", () => north.call("POST", `/v1/payouts/${second.id}/approve`, undefined, { token: north.tokensWithout.pay }));
  for (const action of ["pause", "resume", "cancel"]) await sleep(Math.min(count / 50, 2_000)).then(() => timed(action, () => steer(north, second, action)));
  console.log(`the payer's gateway: ${readFileSync(`/proc/${north.gateways[0].pid}/status`, "utf8").match(/VmHWM:\s*(.*)/)[1]} at most`);
} finally {
  await site.close();
}
