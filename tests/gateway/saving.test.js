// A gateway answers from a ledger before its database has saved it. Here a trigger makes that last for as long as a test likes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { LIES, LyingNode } from "./lying_node.js";
import { Site, eventually, startNetwork, startPostgres } from "./processes.js";
import { keepPaying } from "./steady_load.js";

const SLOW_ENTRIES = `CREATE TABLE hindrance ();
  CREATE FUNCTION hinder() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN WHILE EXISTS (SELECT FROM hindrance) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END $$;
  CREATE TRIGGER hindered BEFORE INSERT ON posted_entries EXECUTE FUNCTION hinder();
  INSERT INTO hindrance DEFAULT VALUES`;

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** Twins, of which the second knows only the node `liar`. */
async function open(t, folder) {
  const firm = new Firm(site, network, "north", await startPostgres(site, `${folder}-books`), { folder, gateways: 2 });
  t.after(() => Promise.all(firm.gateways.map((gateway) => gateway.kill())));
  const [liar, { config }] = [await LyingNode.before(site, network.nodes[0]), firm.gateways[1]];
  await firm.configure([]);
  await writeFile(config, (await readFile(config, "utf8")).replace(/^nodes = \[[^\]]*\]/m, `nodes = ["${liar.url}"]`));
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  await Promise.all([firm.addCustomer("eve", {}, { USD: "10" }), firm.addCustomer("bea")]);
  const pay = (from, to, key, options) => firm.send("POST", "/v1/payments", { from, to, amount: "10", asset: "USD" }, { key, ...options }).then(({ body }) => body);
  const entries = async (kind) => (await firm.database.query(`SELECT 1 FROM history WHERE kind = '${kind}'`)).length;
  return { firm, liar, pay, entries, hinder: () => firm.database.execute(SLOW_ENTRIES), release: () => firm.database.execute("DELETE FROM hindrance") };
}

test("payments go on while a deposit to many customers is being saved, and a crash meanwhile loses neither (bug 184)", async (t) => {
  const { firm, pay, entries, hinder, release } = await open(t, "payroll");
  const staff = Array.from({ length: 2_000 }, (_, number) => `c${number}`);
  await firm.importCustomers(staff.map((id) => `${id},,`));
  const payer = new DirectPayer(network.nodes[0].api, network.hash, randomBytes(32).toString("hex"));
  await network.issue(payer.address, "2000", "USD");
  const funds = await eventually("the payer has its money", async () => (await http(`${network.nodes[0].api}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
  await hinder();
  await payer.share(funds.number, staff.map((id) => bech32m.decodeToBytes(firm.customers.get(id)).bytes), 100n);

  const answers = [await pay("eve", "bea", "there"), await pay("bea", "c7", "onward", { gateway: 1 })];
  assert.deepEqual(answers.map(({ status, code }) => status ?? code), ["confirmed", "confirmed"]);
  assert.deepEqual(await firm.balances("c7"), { USD: "11.00" });

  await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
  await release();
  assert.equal(await entries("payment"), 0);
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  assert.deepEqual([await pay("eve", "bea", "there"), await pay("bea", "c7", "onward")], answers);
  assert.deepEqual([await entries("payment"), await entries("deposit")], [2, staff.length + 1]);
});

test("webhooks wait for no save, and are the same once their ledger is saved", async (t) => {
  const { firm, pay, hinder, release } = await open(t, "news");
  const { receiver } = firm;
  await hinder();
  const payment = await pay("eve", "bea", "there");
  assert.deepEqual(await receiver.expect("payment.confirmed", () => true), payment);
  await receiver.expect("transfer.received", () => true);

  await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
  await release();
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  const { entries } = await firm.call("GET", "/v1/customers/bea/history");
  assert.deepEqual([[await receiver.expect("transfer.received", () => true)], receiver.faults], [entries, []]);
});

test("no twin answers or refuses from before a payment that the other has confirmed and not saved", async (t) => {
  const { firm, liar, pay, hinder, release } = await open(t, "blind");
  await hinder();
  liar.lie = LIES["forged seals"];
  const { id, status } = await pay("eve", "bea", "there");
  assert.equal(status, "confirmed");

  const read = async ([gateway, path]) => (await firm.send("GET", path, undefined, { gateway })).body;
  const reads = [[0, "/v1/customers/bea/history"], [1, "/v1/customers/bea/history"], [1, "/v1/customers/bea/balances"], [1, `/v1/payments/${id}`]];
  for (const reply of await Promise.all([...reads.map(read), pay("bea", "eve", "back", { gateway: 1 })])) assert.equal(reply.code, "try_later", JSON.stringify(reply));
  await release();
  assert.equal((await firm.settle("/v1/payments", { from: "bea", to: "eve", amount: "10", asset: "USD" }, { key: "back", gateway: 1 })).status, "confirmed");
});

test("a twin that learns of ledgers only from the other's saves pays beside it, and neither loses an append", async (t) => {
  const { firm, liar } = await open(t, "late");
  liar.lie = LIES["forged seals"];
  const { paid, end } = await keepPaying(firm, [...Array(32).fill(0), 1]);
  await eventually("the late one has paid often", () => paid[1] >= 30).finally(end);
  for (const gateway of [0, 1]) assert.match(await firm.call("GET", "/metrics", undefined, { gateway }), /appends_given_up_total 0$/m);
});

test("a twin that gets no ledgers denies no confirmed payment when the database goes back", async (t) => {
  const { firm, liar, pay } = await open(t, "setback");
  const restore = await firm.database.dump();
  liar.lie = LIES["forged seals"];
  const { id } = await pay("eve", "bea", "there");
  await firm.call("GET", `/v1/payments/${id}`);
  await restore();
  assert.notEqual((await firm.send("GET", `/v1/payments/${id}`, undefined, { gateway: 1 })).body.code, "not_found");
});
