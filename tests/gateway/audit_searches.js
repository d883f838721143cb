// Times searches of a large audit log, on both databases: node gateway/audit_searches.js [ENTRIES]
//
// A real payment's entry is copied by SQL, for 100,000 payees. The one block is older than all of them.

import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork, startPostgres } from "./processes.js";

const ENTRIES = Number(process.argv[2] ?? 1_000_000);
const SEARCHES = ["", "search=ann", "only=decisions", "only=decisions&search=block+maria", "search=block+maria", "search=c-79190", "search=nowhere", "last_day=2020-01-01"];

async function measure(firm, kind) {
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "1" }), firm.addCustomer("shop"), firm.addCustomer("maria", { phone: "+12025550101" })]);
  await firm.call("PUT", "/v1/customers/maria/controls", { blocked: true });
  await firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "1", asset: "USD" });
  const [{ last }] = await firm.database.query("SELECT MAX(sequence) AS last FROM audit");
  await firm.database.execute(`
    INSERT INTO audit SELECT value, time_ms, actor, action, replace(detail, 'shop', 'c-' || (value % 100000)), hash
      FROM generate_series(${Number(last) + 1}, ${ENTRIES}) AS value, (SELECT * FROM audit WHERE action = 'POST /v1/payments' LIMIT 1) AS model;
    ${kind === "SQLite" ? "" : "ANALYZE"}`);
  for (const search of SEARCHES) {
    let [times, page] = [[], ""];
    while (times.length < 3) {
      const began = performance.now();
      page = await firm.call("GET", `/office/audit?${search}`);
      times.push(Math.round(performance.now() - began));
    }
    console.log(kind, search, `found ${page.split('scope="row"').length - 1} in`, times.join(", "), "ms");
  }
}

const site = await Site.open();
try {
  const [network, options] = [await startNetwork(site), { compliance: "# The audit log alone." }];
  await measure(new Firm(site, network, "north", sqliteFile(site, "north"), options), "SQLite");
  await measure(new Firm(site, network, "south", await startPostgres(site, "south-postgres"), options), "PostgreSQL");
} finally {
  await site.close();
}
