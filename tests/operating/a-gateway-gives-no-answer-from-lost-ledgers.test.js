// docs/gateway/running.md: after a restart of the network that gave up ledgers, a gateway is paused until its books are rebuilt.
// Here the firms that stay come back with old disks.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { describe, test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

async function changeTheMap(it) {
  const admin = (await it.ok("key new d/next.key")).trim();
  await it.propose("d", `--rotate-admin ${admin} --key d/next.key`);
}

async function loseLedgersAndRebuild(t, meanwhile) {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  await Promise.all([gateway.addCustomer("shop"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  const kept = await gateway.pay("kept", "maria", "shop", "1");
  const restart = await backUp(it);
  await meanwhile?.(it);
  const lost = await gateway.pay("lost", "maria", "shop", "2");
  await gateway.addCustomer("late");
  const { ledger } = await it.pay(100);
  await eventually("the books have every ledger", async () => (await gateway.call("/v1/status")).ledger >= ledger);
  assert.deepEqual([kept.status, lost.status, await gateway.balance()], ["confirmed", "confirmed", "7.00"]);

  await restart({
    async meanwhile() {
      const { ledger } = await it.pay();
      for (const name of STAYING) await eventually(`${name} is on the new chain`, async () => (await it.info(name)).applied >= ledger);
      assert.equal((await gateway.call("/v1/customers/maria/balances")).code, "try_later", "also without the restart's file");
    },
  });
  const answersNothing = async () => {
    const reads = [`/v1/payments/${lost.id}`, "/v1/customers/late", "/v1/customers/maria/balances", "/v1/customers/shop/history"];
    const orders = [gateway.order("lost", "maria", "shop", "2"), gateway.order("new", "shop", "maria", "3")];
    for (const reply of await Promise.all([...reads.map((route) => gateway.call(route)), ...orders])) {
      assert.equal(reply.retry, true, JSON.stringify(reply));
    }
  };
  await eventually("the gateway listens", async () => (await gateway.call("/ready")).code);
  await answersNothing();
  while ((await it.pay()).ledger <= lost.ledger);
  await eventually("the gateway is paused", async () => (await gateway.call("/ready")).code === "paused");
  assert.match(it.log("gateway"), /trellis gateway rebuild/);
  assert.ok((await it.info("a-1")).applied < ledger, "the new chain must still be the shorter one");
  await answersNothing();

  await it.stop("gateway");
  const listed = (await it.ok("gateway rebuild gw/gateway.toml")).trim().split("\n").map((line) => JSON.parse(line));
  assert.deepEqual(listed.map(({ payment, customer }) => payment ?? customer.id), [lost.id, "late"]);
  it.start("gateway");
  assert.deepEqual([await gateway.pay("kept", "maria", "shop", "1"), await gateway.balance()], [kept, "9.00"]);
  assert.deepEqual([(await gateway.pay("lost", "maria", "shop", "2")).status, await gateway.balance()], ["confirmed", "7.00"]);
}

async function loseOnlyUnsavedLedgers(t) {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  await Promise.all([gateway.addCustomer("shop"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  assert.equal((await gateway.pay("kept", "maria", "shop", "1")).status, "confirmed");
  const execute = (sql) => execFileSync("sqlite3", ["-cmd", ".timeout 30000", it.path("gw/books.sqlite"), sql]);
  execute("CREATE TRIGGER held BEFORE UPDATE ON posted_head BEGIN SELECT RAISE(ABORT, 'not yet'); END");
  const restart = await backUp(it);
  await gateway.deposit(5);
  const promised = () => Number(execFileSync("sqlite3", ["-cmd", ".timeout 30000", it.path("gw/books.sqlite-promise"), "SELECT close_time_ms FROM promise"]));
  const since = Date.now();
  await gateway.deposit(5);
  await eventually("it has promised a ledger that it cannot save", () => promised() > since);
  await it.kill("gateway");
  execute("DROP TRIGGER held");

  await restart({ meanwhile: () => it.start("gateway") });
  await eventually("the gateway is paused", async () => (await gateway.call("/ready")).code === "paused");
  await it.stop("gateway");
  assert.match((await it.run("gateway rebuild gw/gateway.toml")).all, /answered from ledgers \d+ to \d+, and never saved them/);
  it.start("gateway");
  assert.deepEqual([(await gateway.pay("new", "maria", "shop", "2")).status, await gateway.balance()], ["confirmed", "7.00"]);
}

describe("a gateway whose ledgers were given up stops, lists what is lost, and pays again once rebuilt", { concurrency: true }, () => {
  test("if they held only payments", (t) => loseLedgersAndRebuild(t));
  test("if they changed the trust map", (t) => loseLedgersAndRebuild(t, changeTheMap));
  test("if it had died before it saved any of them", loseOnlyUnsavedLedgers);
});
