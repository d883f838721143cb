// An amount that a comma has split is refused with its line.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { sendCsv } from "./payouts.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

let site, firm;

before(async () => {
  site = await Site.open();
  firm = new Firm(site, await startNetwork(site, { charter: { ledger_ms: 0 } }), "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("acme", {}, { USD: "100000" }), firm.addCustomer("ana")]);
});
after(() => site?.close());

const ENDS = ["1,200/- only", "1,200/= rent", "1,200/month", "1,200pm", "1,200(rent)", "1,200*", "1,200USDT", "12,50 rent", "12,50 USDT", "1200,50 Miete"];
const STARTS = ["Salary:Rs 1,200.00", "Salary-Rs.1,200.00", "K.Sh 1,200.00", "S/ 1,200.00", "Q1,200.00", "US 1,200.00", "USDT 1,200.00", "USDC 1,200", "pay 1,200.00", "'1,200.00", "1'200,50", "1\u00a0200,50", "1\u202f200,50"];

for (const [columns, cells] of [...ENDS.map((it) => ["to,amount,note", it]), ...STARTS.map((it) => ["to,note,amount", it])]) {
  test(`${columns} refuses ana,${cells}`, async () => {
    const { amount, message } = (await sendCsv(firm, "from=acme&asset=USD", `${columns}\nana,${cells}\n`)).body;
    assert.match(message ?? `it orders ${amount}`, /^line 2: .* may be one amount/);
  });
}
