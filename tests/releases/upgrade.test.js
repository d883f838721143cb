// The upgrade of a gateway's books onto an account is safe whatever is killed, run twice or restored.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { eventually, run, trellis } from "../gateway/processes.js";
import { makeItTheirHome } from "./home.js";
import { assertAnswersOf, awaitUndelivered, editConfig, moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { POSTGRES_DUMP, openNetwork, openSite } from "./world.js";

let site, saved, network, firms, north, east, south, restoreEast;

before(async () => {
  site = await openSite("5c0b2fb9");
  saved = await unpack("5c0b2fb9", site.folder);
  network = await openNetwork(site);
  ({ north, east, south } = firms = await openSavedFirms(site, network, saved));
  restoreEast = await east.database.dump();
});
after(() => site?.close());

const assertSameAnswers = (of, isAsked = () => true) => assertAnswersOf(saved, { network, firms }, (question) => question.firm === of.name && isAsked(question));
const contents = async ({ database: { location } }) =>
  (await (location.startsWith("postgres") ? run("pg_dump", [location]) : run("sqlite3", [location, ".dump"]))).replace(/^\\(un)?restrict .*/gm, "");

/** Kills an upgrade `delayMs` after it has logged that `step`, and says whether it came that far. */
async function killAfter(firm, step, delayMs) {
  const child = spawn(TRELLIS, ["gateway", "upgrade", firm.config]);
  let log = "";
  child.stderr.on("data", (text) => (log += text).includes(step) && setTimeout(() => child.kill("SIGKILL"), delayMs));
  const [code] = await once(child, "close");
  assert.ok(!code, log);
  return log.includes(step);
}

test("under protocol 1 it is refused, and so is any other command, and the books stay as they were", async () => {
  for (const firm of [north, east]) {
    const [settings, books] = [await readFile(firm.config), await contents(firm)];
    await editConfig(firm);
    for (const words of [[firm.config], ["upgrade", firm.config, "--newest-books"]]) await assert.rejects(trellis("gateway", ...words), /needs version 2 of the protocol/);
    await assert.rejects(trellis("gateway", "reconcile", firm.config), /from before gateways had accounts/);
    assert.ok((await contents(firm)) === books);
    await writeFile(firm.config, settings);
  }
  await moveToAccounts(network);
});

test("books in doubt are refused, and stay as they were", async () => {
  for (const firm of [north, east, south]) {
    await prepareUpgrade(firm);
    await makeItTheirHome(firm);
    await firm.database.execute("INSERT INTO alarms VALUES ('Its machine has started again.')");
    const books = await contents(firm);
    await assert.rejects(trellis("gateway", firm.config), /not upgraded:\s+Its machine has started again.\s+If there are no newer/);
    assert.ok((await contents(firm)) === books);
    assert.deepEqual((await firm.account()).balances, []);
    await firm.database.execute("DELETE FROM alarms");
  }
});

test("two at once, which are killed after each step, leave every answer as it was", async (t) => {
  // Each attempt needs a new ledger, and an idle network closes one only every few seconds.
  const paying = setInterval(() => network.issue("alice", "1", "USD").catch(() => {}), 300);
  t.after(() => clearInterval(paying));
  for (const firm of [north, east]) {
    for (const [step, delays] of [["set aside", [0]], ["are swept", [0]], ["has its base", [0, 5, 10, 20, 40, 80]]]) {
      const reached = [];
      for (const delayMs of delays) reached.push(...(await Promise.all([killAfter(firm, step, delayMs), killAfter(firm, step, delayMs)])));
      assert.ok(reached.includes(true), step);
    }
    await Promise.all([upgrade(firm), start(firm)]);
    await assertSameAnswers(firm);
    await awaitUndelivered(firm, saved);
    assert.equal((await firm.reconcile()).exitCode, 0);
    await trellis("gateway", "audit", firm.config);
  }
});

test("a backup from before the upgrade, and empty books, come to the base and to all that was decided since", async () => {
  const restoreNorth = () => north.database.empty().then(() => run("psql", [north.database.location, "-Xq", "-f", join(site.folder, POSTGRES_DUMP)]));
  for (const [firm, restore] of [[north, restoreNorth], [east, restoreEast]]) {
    const since = async () => [await firm.settle("/v1/payments", { from: "ann", to: "gus", amount: "1", asset: "USD" }, { key: "since" }), await firm.balances("ann")];
    const expected = await since();
    await firm.gateways[0].kill();
    await restore();
    await start(firm);
    assert.deepEqual(await since(), expected);
    await assertSameAnswers(firm, ({ key, path }) => key || /bob|cal|eve|fay/.test(path));
    assert.equal((await firm.reconcile()).exitCode, 0);

    await firm.gateways[0].kill();
    await firm.database.empty();
    await start(firm);
    assert.deepEqual(await since(), expected);
    await assertSameAnswers(firm, ({ path }) => /(bob|cal|eve|fay)\/(balances|controls)/.test(path));
    // The base has no history, so a statement from before it would have the wrong opening balance.
    for (const path of ["customers/ann/statement.xml?asset=USD&first_day=2020-01-01&last_day=2099-01-01", "days/2020-01-01/positions"]) {
      assert.match((await firm.send("GET", `/v1/${path}`)).body.message, /lack the history from before the upgrade/);
    }
    for (const { question, answer } of saved.answers.filter(({ question }) => question.firm === firm.name && question.key)) {
      const { body } = await firm.send("POST", question.path, question.body, { key: question.key });
      for (const field of ["id", "status", "ledger", "ledger_payment", "code", "unpaid"]) assert.equal(body[field], answer[field], question.key);
    }
    assert.equal((await firm.reconcile()).exitCode, 0);
  }
});

test("books that have lost a key pay it no second time, and get the deposits that they had not credited", async () => {
  const [{ address }] = await south.database.query("SELECT address FROM customers");
  const { answer: before } = saved.answers.find(({ question }) => question.path === "/v1/customers/desk/balances");
  const [{ id: webhook }] = await south.database.query(`DELETE FROM taken_events WHERE body LIKE '%"amount":"1000.00"%' RETURNING id`);
  await south.database.execute(`
    INSERT INTO deferred SELECT 0, 1, ledger, place, close_time_ms, ledger_payment, '', '' FROM entries WHERE kind = 'deposit' AND amount = '100000';
    DELETE FROM entries WHERE kind = 'deposit' AND amount = '100000';
    DELETE FROM outputs WHERE amount = '100000'`);
  await writeFile(join(south.dir, "last-ledger.decisions"), "1000000");
  await network.wallet("freeze", "mint", address, "KES");
  await network.addAsset("GBP", 2);
  await network.issueAdded(address, "3", "GBP");

  await assert.rejects(upgrade(south), /has seen later books/);
  await upgrade(south, "--newest-books");
  await start(south);
  assert.deepEqual(await south.balances("desk"), { GBP: "3.00", ...Object.fromEntries(before.balances.map(({ asset, amount }) => [asset, amount])) });
  for (const expected of ["3.00", "1000.00"]) await south.receiver.expect("deposit.received", ({ amount }) => amount === expected);
  assert.ok(south.receiver.events.has(webhook), "it has the id that the old program gave it");
  await south.receiver.expect("address.frozen", () => true);
  const { key_prefix } = await south.call("GET", "/v1/status");
  const pay = (key, asset) => south.settle("/v1/payments", { from: "desk", to: "desk", amount: "1", asset }, { key }).then(({ status, code }) => status ?? code);
  assert.deepEqual([await pay("lost", "USD"), await pay(`${key_prefix}1`, "USD"), await pay(`${key_prefix}2`, "KES")], ["stale_key", "confirmed", "frozen"]);
  await eventually("the books match the ledger", async () => (await south.reconcile()).exitCode === 0);
});
