// A payout's file is paid as its writer meant it. One that can be read in two ways is refused with its line, and pays nothing.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { sendCsv, untilItIs } from "./payouts.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

let site, firm;

before(async () => {
  site = await Site.open();
  firm = new Firm(site, await startNetwork(site, { charter: { ledger_ms: 0 } }), "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("acme", {}, { USD: "100000" }), ...["ana", "ben", "cy"].map((id) => firm.addCustomer(id))]);
});
after(() => site?.close());

const order = async (csv, key) => (await sendCsv(firm, "from=acme&asset=USD", csv, { key })).body;

for (const [what, csv, cause] of [
  ["a point between thousands", "to;amount\r\nben;950\r\nana;1.200\r\ncy;25.000\r\n", /^line 3: the point in 1.200 .* write 1200 or 1.20\. Also bad: line 4$/],
  ["such a point between commas", "to,amount\nana,25.000\n", /^line 2: the point in 25.000/],
  ["such a point in the least that is received", "to;amount;payee_asset;min_received\nana;10;KES;2.000\n", /^line 2: the point in 2.000/],
  ["a comma in an amount before an empty cell", "to,amount,note\nana,1,200.00,\nben,12,50,\n", /^line 2: 1,200.00 may be one amount.* Also bad: line 3$/],
  ["a comma in an amount that ends its line", "to,amount,note\nben,950,January\nana,1,200.00\n", /^line 3: 1,200.00 may be one amount/],
  ["a comma in an amount with its currency", "to,amount,note\nana,1, 200 USD,\n", /^line 2: 1,200 USD may be one amount/],
  ["a comma in an amount whose currency ends its line", "to,amount,note\nana,1,200.00 USD\nben,1,200.-\ncy,12,50 $\n", /^line 2: .* Also bad: line 3, 4$/],
  ["a comma in an amount that makes up for a missing note", "to,note,amount\nana,1,200.00\nben,12,50\ncy,$1,200\nana,USD 1,200.00\n", /^line 2: 1,200.00 may be one amount.* Also bad: line 3, 4, 5$/],
  ["such an amount after a sign or any spelling of its currency", "to,note,amount\nana,US$1,200.00\nben,usd 1,200.00\ncy,-1,200.00\nana,USh. 1,200\n", /^line 2: US\$1,200.00 may be one amount.* Also bad: line 3, 4, 5$/],
  ["a comma in a note before an empty cell", "to,amount,note,reference\nana,5.00,May,r1\nben,5.00,May, June,\n", /^line 3: it has 5 cells and line 2 has 4/],
  ["ditto marks in the last column", 'to,amount,note\nana,10,January\nben,20,"\ncy,30,"\n', /^line 3: .* ditto mark/],
  ["ditto marks in the first column", 'note;to;amount\r\nJanuary;ana;10\r\n";ben;20\r\n";cy;30\r\n', /^line 3: .* ditto mark/],
]) {
  test(`a file with ${what} is refused, and leaves its key unused`, async () => {
    const key = what.replaceAll(" ", "-");
    const { code, message } = await order(csv, key);
    assert.equal(code, "bad_request");
    assert.match(message, cause);
    assert.equal((await order("to,amount\nana,7\n", key)).amount, "7.00");
  });
}

test("a file that has only one reading is paid", async () => {
  for (const csv of [
    "to,amount,note,,\nana,1200,May,,\nben,12.50,,,\n",
    "to,amount\nana,1200,\nben,12.5,\n",
    'to,amount,reference\nana,1200,"17"\nben,12.50,18\n',
    "to,amount,reference,note\nana,1200,20270041,\nben,12.5000,,\n",
    "to,amount,note\nana,1200,160 hours\nben,12.50,2 hours\n",
    'to,note,amount\nana,"1",200.00\nben,week 1,900.00\nana,20270041,100.00\nben,17,12.50\n',
    "to,reference,amount\nana,r1,200.00\nben,#2,900.00\nana,May 1,100.00\nben,US$,12.50\n",
    "to;amount;reference\nana;1200;17\nben;12.50;18\n",
    'to,amount,note\nana,1200.000,"May, June\n"\nben,12.50,""\n',
  ]) {
    const payout = await order(csv);
    assert.equal(payout.amount, "1212.50", `${csv}: ${payout.message}`);
    assert.equal((await untilItIs(firm, payout, "completed")).paid_amount, "1212.50");
  }
});

test("a key that has ordered a payout gives it for a doubtful file with the same rows", async () => {
  const { id } = await order("to;amount\nana;1.20\n", "kept");
  assert.equal((await order("to;amount\nana;1.200\n", "kept")).id, id);
});

knownBug(1543, test)("an amount that a comma splits after the name of any currency is refused", { timeout: 120_000 }, async () => {
  assert.equal((await order("to,note,amount\nana,Rs 1,200.00\n")).code, "bad_request");
});

const PLAIN_NOTES = [["Unit 4", "200.00"], ["UK 1", "300.00"], ["+254700000001", "50"], ["INV–12", "500.00"]];
const withNotes = (write) => ["to,note,amount", ...PLAIN_NOTES.map(([note, amount]) => `ana,${write(note)},${amount}`), ""].join("\n");

test("a note that resembles the start of an amount is paid if it has quotes", { timeout: 120_000 }, async () => {
  assert.equal((await order(withNotes((note) => `"${note}"`))).amount, "1050.00");
});

knownBug(1641, test)("a note such as `Unit 4` needs no quotes before an amount", { timeout: 120_000 }, async () => {
  const { amount, message } = await order(withNotes((note) => note));
  assert.equal(amount, "1050.00", message);
});
