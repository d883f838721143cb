// An account of version 1 works until its admin lets it move to version 2, and keeps every answer across that move.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { whileStopped } from "./setbacks.js";

let site, network, north, east;

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const abroad = (amount) => ({ ...usd("ann", "eve", amount), firm: "east", details: { note: "rent" } });
const records = async (firm) => (await trellis("gateway", "records", firm.config)).split("\n").filter(Boolean).flatMap((line) => JSON.parse(line).record ?? []);
const decisionOf = (all, key) => all.map((it) => it.deal?.order ?? it.refusal ?? it.shortfall).find((it) => it?.key.text === key);
const isShort = (hash) => hash.endsWith("00".repeat(20));

async function certifyAsLogged(firm) {
  const [, word] = await eventually("it names the admin's step", async () => (await readFile(firm.gateways[0].log, "utf8")).match(/version 1 of the records.*--gateway-key (\w+)/s));
  await firm.certify(word);
}

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { recordsVersion: 1 });
  east = new Firm(site, network, "east", sqliteFile(site, "east"));
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann Ames" }, { USD: "100" }), north.addCustomer("bea"), east.addCustomer("eve", { name: "Eve Ek" }, { USD: "10" })]);
});
after(() => site?.close());

test("keys from both sides of the move get their old answers after it, and after a rebuild", async () => {
  const orders = [["/v1/payments", usd("ann", "bea", "1")], ["/v1/payments", usd("bea", "ann", "50")], ["/v1/remittances", abroad("2")]];
  const send = (time) => Promise.all(orders.map(([path, body], place) => north.settle(path, body, { key: `${time}-${place}` })));
  const answers = { before: await send("before") };
  await assert.rejects(trellis("gateway", "rotate", north.config), ({ stderr }) => /trellis gateway certify/.test(stderr));
  await certifyAsLogged(north);
  assert.match(await trellis("gateway", "rotate", north.config), /newest version of the records/);
  answers.after = await send("after");
  for (const all of Object.values(answers)) assert.deepEqual(all.map((it) => it.status ?? it.code), ["confirmed", "insufficient_funds", "confirmed"]);
  const all = await records(north);
  assert.deepEqual(["before-0", "after-0"].map((key) => isShort(decisionOf(all, key).key.request)), [false, true]);
  assert.deepEqual(all.flatMap((it) => it.shortfall?.key.text ?? []), ["after-1"]);

  // The refused orders could pay by now.
  await north.settle("/v1/payments", usd("ann", "bea", "60"));
  async function assertOldAnswers() {
    for (const [time, given] of Object.entries(answers)) {
      assert.deepEqual(await send(time), given);
      for (const [place, [path, body]] of orders.entries()) {
        assert.equal((await north.settle(path, { ...body, amount: "3" }, { key: `${time}-${place}` })).code, "key_reused");
      }
    }
    assert.deepEqual([await north.balances("ann"), await north.balances("bea")], [{ USD: "34.00" }, { USD: "62.00" }]);
  }
  await assertOldAnswers();
  await whileStopped(north, () => trellis("gateway", "rebuild", north.config));
  await north.ready();
  await assertOldAnswers();

  const file = join(site.folder, "north.view.json");
  await trellis("gateway", "view-key", north.config, "--out", file);
  const { books } = JSON.parse(await trellis("audit", network.nodes[0].api, "--view-key", file, "--json"));
  assert.deepEqual([books.balances, books.alarms], [{ ann: { USD: "34.00" }, bea: { USD: "62.00" } }, []]);
  for (const [paid] of Object.values(answers)) assert.ok((await north.call("GET", `/v1/payments/${paid.id}/receipt`)).record);
});

test("a gateway that starts with the admin's certificate moves by itself, and can still change its seed", async () => {
  const firm = new Firm(site, network, "south", sqliteFile(site, "south"), { recordsVersion: 1 });
  await firm.setUp([]);
  await firm.addCustomer("sam", {}, { USD: "5" });
  await certifyAsLogged(firm);
  await whileStopped(firm, async () => {});
  await eventually("the account has moved", async () => (await firm.account()).serial === 1);
  await firm.changeSeed();
  assert.equal((await firm.settle("/v1/payments", usd("sam", "sam", "1"))).status, "confirmed");
  assert.equal((await firm.call("GET", "/v1/status")).seed, 1);
});

test("each firm's hash of a remittance's details is short, and tied to that remittance", async () => {
  const sent = await north.settle("/v1/remittances", abroad("1"), { key: "tied" });
  await east.receiver.expect("remittance.received", ({ amount }) => amount === "1.00");
  const { credit } = (await records(east)).findLast((it) => it.deal?.credit).deal;
  const ends = [decisionOf(await records(north), "tied"), credit].map(({ details }) => details.slice(24));
  assert.deepEqual(ends, [sent.id.slice("pay_".length), sent.ledger_payment.slice(0, 32)].map((id) => `${id}00000000`));
});
