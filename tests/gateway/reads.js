// Times a gateway's reads on large books, on both databases: node gateway/reads.js [ROWS]
//
// A real payment's rows are copied ROWS times by SQL, over ten days and 100,000 customers. One shop has a tenth of them.
// Webhooks are timed on real events.

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const [ROWS, DAY_MS, PAYMENTS] = [Number(process.argv[2] ?? 1_000_000), 86_400_000, 10_000];
const start = (Math.floor(Date.now() / DAY_MS) - 10) * DAY_MS;
const day = (number) => new Date(start + number * DAY_MS).toISOString().slice(0, 10);

async function enlarge({ database }, kind) {
  const id = kind === "SQLite" ? "lower(hex(substr(sha3(value), 1, 16)))" : "md5(value::text)";
  const numbers = kind === "SQLite" ? `generate_series(1, ${ROWS})` : `generate_series(1::bigint, ${ROWS}) AS value`;
  const copies = `(SELECT value, ${id} AS copy, ${start} + value * ${Math.floor((10 * DAY_MS) / ROWS)} AS time_ms,
    CASE WHEN value % 10 = 0 THEN 'shop' ELSE 'c-' || (value * 7919 % 100000) END AS who FROM ${numbers}) AS copies`;
  await database.execute(`
    INSERT INTO posted_entries (customer, ledger, place, close_time_ms, asset, amount, kind, ledger_payment, payment, counterparty, firm, reference)
      SELECT who, value / 1000, value % 1000 + 1000, time_ms, asset, amount, kind, ledger_payment, copy, counterparty, CASE WHEN value % 3 = 0 THEN 'east' END, reference
      FROM ${copies}, (SELECT * FROM posted_entries WHERE kind = 'payment' LIMIT 1) AS model;
    INSERT INTO posted_answers (id, body, changed, customer, created_ms, status)
      SELECT copy, body, changed, who, time_ms, status FROM ${copies}, (SELECT * FROM posted_answers LIMIT 1) AS model;
    INSERT INTO posted_balances (id, body, customer, asset, amount, held)
      SELECT copy || ' 0', body, copy, asset, '0', '0' FROM ${copies}, (SELECT * FROM posted_balances LIMIT 1) AS model;
    ${kind === "SQLite" ? "" : "ANALYZE"}`);
}

async function measure(firm, kind) {
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1000000" }), firm.addCustomer("shop"), firm.addCustomer("c-7919")]);
  const pay = () => firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "1", asset: "USD" });
  await pay();
  await enlarge(firm, kind);
  for (const path of [
    "status",
    "customers/shop/balances",
    "customers/shop/history",
    "customers/shop/history?cursor=100-0-0",
    `customers/c-7919/statement.xml?asset=USD&first_day=${day(0)}&last_day=${day(9)}`,
    `customers/shop/statement.xml?asset=USD&first_day=${day(5)}&last_day=${day(5)}`,
    "payments",
    "payments?customer=shop",
    "payments?customer=c-7919&search=ann",
    "payments?status=expired",
    "payments?search=some-key",
    "payments?search=ann",
    `days/${day(5)}/positions`,
    `days/${day(5)}/reconciliation`,
  ]) {
    const times = [];
    while (times.length < 3) {
      const began = performance.now();
      await firm.call("GET", `/v1/${path}`);
      times.push((performance.now() - began).toFixed(1));
    }
    console.log(kind, path, times.join(", "), "ms");
  }
  for (let made = 0; made < PAYMENTS; made += 500) await Promise.all(Array.from({ length: 500 }, pay));
  const allTaken = () => eventually("all are taken", async () => (await firm.call("GET", "/v1/status")).pending_webhooks === 0);
  await allTaken();
  const began = performance.now();
  const { count } = await firm.call("POST", "/v1/webhooks/replay", { since_ms: 0 });
  await allTaken();
  console.log(kind, "webhooks replayed", Math.round((1_000 * count) / (performance.now() - began)), "a second");
}

const site = await Site.open();
try {
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  await measure(new Firm(site, network, "north", sqliteFile(site, "north")), "SQLite");
  await measure(new Firm(site, network, "south", await startPostgres(site, "south-postgres")), "PostgreSQL");
} finally {
  await site.close();
}
