// Times the merchants' routes on large books: node gateway/merchant_routes.js [CUSTOMERS] [SQLite]
//
// The customers are imported. As many requests, holds, credits and refusals are then copied from real ones by SQL, over ten days.
// One shop has a tenth of them. Each line gives the median and the worst of five tries. Last comes a load of whole sales.

import assert from "node:assert/strict";

import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const [COUNT, DAY_MS, TRIES, SALES, AT_ONCE] = [Number(process.argv[2] ?? 1_000_000), 86_400_000, 5, 5_000, 500];
const start = (Math.floor(Date.now() / DAY_MS) - 10) * DAY_MS;
const day = new Date(start + 5 * DAY_MS).toISOString().slice(0, 10);
const dollar = { amount: "1", asset: "USD" };

async function enlarge({ database }, kind) {
  const either = (postgres, sqlite) => (kind === "SQLite" ? sqlite : postgres);
  const copies = (salt) => `(SELECT value, ${either(`md5('${salt}' || value)`, `lower(hex(substr(sha3('${salt}' || value), 1, 16)))`)} AS copy,
    ${either("encode(('r' || value)::bytea, 'hex')", "lower(hex('r' || value))")} AS text, ${start} + value * ${Math.floor((10 * DAY_MS) / COUNT)} AS time_ms,
    CASE WHEN value % 10 = 0 THEN 'shop' ELSE 'c-' || (value * 7919 % ${COUNT}) END AS who
    FROM ${either(`generate_series(1::bigint, ${COUNT}) AS value`, `generate_series(1, ${COUNT})`)}) AS copies`;
  for (const prefix of ["req_", "hold_"]) {
    await database.execute(`INSERT INTO posted_intents (id, body, kind, payer, payee, reference, status, created_ms, expires_ms)
      SELECT copy, body, kind, payer, who, text, status, time_ms, time_ms FROM ${copies(prefix)}, (SELECT * FROM posted_intents WHERE kind = '${prefix}' LIMIT 1) AS model`);
  }
  await database.execute(`INSERT INTO posted_entries (customer, ledger, place, close_time_ms, asset, amount, kind, ledger_payment, payment, counterparty, reference)
    SELECT who, value / 1000, value % 1000 + 100000, time_ms, asset, amount, kind, ledger_payment, payment, counterparty, text
    FROM ${copies("")}, (SELECT * FROM posted_entries WHERE kind = 'transfer_received' LIMIT 1) AS model`);
  await database.execute(`INSERT INTO posted_refusals (id, body, customer, reference, code, refused_ms)
    SELECT copy, body, who, text, code, time_ms FROM ${copies("")}, (SELECT * FROM posted_refusals LIMIT 1) AS model; ${either("ANALYZE", "")}`);
}

async function measure(firm, kind) {
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1000000" }), firm.addCustomer("shop")]);
  for (let made = 0; made < COUNT; made += 100_000) await firm.importCustomers(Array.from({ length: Math.min(COUNT - made, 100_000) }, (_, place) => `c-${made + place},,`));
  let keys = 0;
  const post = (path, body = {}) => firm.call("POST", `/v1/${path}`, body, { key: `k${keys++}` });
  const ask = () => post("payment-requests", { to: "shop", ...dollar, reference: `invoice ${keys}` });
  const pay = ({ qr }) => post("payment-requests/pay", { from: "ann", qr, ...dollar });
  const hold = () => post("holds", { from: "ann", to: "shop", ...dollar });
  await Promise.all([ask().then(pay), hold().then(({ id }) => post(`holds/${id}/capture`)), firm.settle("/v1/payments", { from: "c-7", to: "shop", ...dollar })]);
  await firm.call("GET", "/v1/refusals");
  await firm.gateways[0].kill();
  await enlarge(firm, kind);
  firm.gateways[0].start();
  await firm.ready();

  const time = async (name, work, prepare = () => {}) => {
    const times = [];
    while (times.length < TRIES) {
      const [given, began] = [await prepare(), performance.now()];
      await work(given);
      times.push(performance.now() - began);
    }
    times.sort((left, right) => left - right);
    console.log(kind, name, times[TRIES >> 1].toFixed(1), times.at(-1).toFixed(1), "ms");
  };
  await time("make a request", ask);
  await time("read it", ({ id }) => firm.call("GET", `/v1/payment-requests/${id}`), ask);
  await time("scan it", ({ qr }) => firm.call("GET", `/v1/payment-requests/scan?qr=${qr}`), ask);
  await time("pay it", pay, ask);
  await time("cancel it", ({ id }) => post(`payment-requests/${id}/cancel`), ask);
  await time("refund a part", ({ id }) => post(`incoming/${id}/refund`, { amount: "0.5" }), () => ask().then(pay));
  await time("place a hold", hold);
  await time("read it", ({ id }) => firm.call("GET", `/v1/holds/${id}`), hold);
  for (const end of ["capture", "void"]) await time(`${end} it`, ({ id }) => post(`holds/${id}/${end}`), hold);
  const lists = {
    "payment-requests": ["to", "status=expired", "to=shop&status=expired", "to=c-7&status=paid"],
    holds: ["to", "status=expired", "from=ann&to=c-7", "from=c-7&to=shop"],
    incoming: ["customer", "firm=east", "customer=shop&firm=east", `customer=shop&last_day=${day}`],
    refusals: ["customer", "key=k1", "code=blocked", "customer=c-7&code=insufficient_funds"],
  };
  for (const [list, [whose, ...more]] of Object.entries(lists)) {
    for (const query of ["", `${whose}=shop`, `${whose}=c-7`, "reference=r10", `${whose}=shop&reference=r10`, `last_day=${day}`, ...more]) await time(`${list}?${query}`, () => firm.call("GET", `/v1/${list}?${query}`));
  }

  let [left, began] = [SALES, performance.now()];
  await Promise.all(Array.from({ length: AT_ONCE }, async () => {
    while (left-- > 0) assert.equal((await pay(await ask())).status, "confirmed");
  }));
  console.log(kind, "requests made and paid", Math.round((1_000 * SALES) / (performance.now() - began)), "a second");
  await firm.gateways[0].kill();
  await firm.database.empty();
}

const site = await Site.open();
try {
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const kind = process.argv[3] ?? "PostgreSQL";
  await measure(new Firm(site, network, "north", kind === "SQLite" ? sqliteFile(site, "north") : await startPostgres(site, "north-postgres")), kind);
} finally {
  await site.close();
}
