// A payout's file is paid as its writer meant it. One that can be read in two ways is refused with its line, and pays nothing.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { after, before, test } from "node:test";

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
  ["a row of totals", "to,amount\nana,10\nben,20.50\nTOTAL:,30.50\n", /^line 4: TOTAL: may be a payee or a row of totals/],
  ["curly quotes around a comma", "to,amount,note,reference\nana,10,“Rent, Jan”\n", /^line 2: curly quotes/],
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
    'to,note,amount\nana,"1",200.00\nben,"week 1",900.00\nana,20270041,100.00\nben,17,12.50\n',
    'to,reference,amount\nana,r1,1100.00\nana,"May 1",100.00\nben,US$,12.50\n',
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

test("an amount that a comma splits is refused beside the name of any currency", async () => {
  const starts = ["Rs 1", "Rs.1", "rupees 1", "KSh 1", "Shs 12", "KES 1", "eur 1", "R1", "N 1", "RM1", "₦1", "€ 1", "руб 1", "(Rs 1", "salary Rs 1", "Jan 2027 INR 1"];
  const ends = ["1,200/=", "1,200/-", "1,200 Rs", "1,200KES", "1,200 bonus", "1,200.00 rent", "12,50€", "12,50 euros", "12,5"];
  const split = [...starts.map((it) => `${it},200.00`), "week 1,050.00", "Rs 12,50", "€1.200,50"];
  for (const csv of [...split.map((it) => `to,note,amount\nana,${it}\n`), ...ends.map((it) => `to,amount,note\nana,${it}\n`)]) {
    const { amount, message } = await order(csv);
    assert.match(message ?? `${csv} orders ${amount}`, /^line 2: .* may be one amount/);
  }
});

test("a note that begins with an ordinal, a percentage or a date needs no quotes after an amount", async () => {
  const notes = ["13th month salary", "1st instalment", "01/2027", "50% advance", "100% bonus", "15.01.2027", "01-2027"];
  for (const [each, end] of [[1500, ""], [900, ""], [900, ","]]) {
    const { amount, message } = await order(["to,amount,note", ...notes.map((note) => `ana,${each},${note}${end}`)].join("\r\n"));
    assert.equal(amount, `${each * notes.length}.00`, message);
  }
});

test("a customer who is called Total is paid", async () => {
  await firm.addCustomer("Total");
  assert.equal((await order("to,amount\nana,10\nTotal,25\n")).amount, "35.00");
});

const PLAIN_NOTES = [["Unit 4", "200.00"], ["UK 1", "300.00"], ["+254700000001", "50"], ["INV–12", "500.00"]];
const withNotes = (write) => ["to,note,amount", ...PLAIN_NOTES.map(([note, amount]) => `ana,${write(note)},${amount}`), ""].join("\n");

test("a note that resembles the start of an amount is paid if it has quotes", { timeout: 120_000 }, async () => {
  assert.equal((await order(withNotes((note) => `"${note}"`))).amount, "1050.00");
});

test("without quotes such a note is refused, and the error asks for them", { timeout: 120_000 }, async () => {
  const { message } = await order(withNotes((note) => note));
  assert.match(message, /^line 2: .* put quotes around "Unit 4".* Also bad: line 3, 4, 5$/);
});

test("uploads that state no length, and stall, hold up no other payout", { timeout: 90_000 }, async (t) => {
  const head = ["POST /v1/payouts?from=acme&asset=USD HTTP/1.1", "Host: localhost", `Authorization: Bearer ${firm.token}`, "Idempotency-Key: stalled", "Content-Type: text/csv", "Transfer-Encoding: chunked", "Expect: 100-continue"];
  const stalled = Array.from({ length: 3 }, () => connect(firm.gateways[0].port, "127.0.0.1").setEncoding("utf8"));
  t.after(() => stalled.forEach((socket) => socket.destroy()));
  // The gateway asks for a body once it has room for that. While the first two take all, the third is not asked.
  for (const socket of stalled) socket.write(`${head.join("\r\n")}\r\n\r\n`);
  for (const [reply] of await Promise.all(stalled.map((socket) => once(socket, "data")))) assert.match(reply, /^HTTP\/1.1 100 /);
  const answers = Promise.all(stalled.map((socket) => (socket.write("a\r\nto,amount\n\r\n"), once(socket, "data"))));
  assert.equal((await sendCsv(firm, "from=acme&asset=USD", "to,amount\nben,5\n", { timeoutMs: 60_000 })).body.amount, "5.00");
  for (const [reply] of await answers) assert.match(reply, /^HTTP\/1.1 503 /);
});
