// Books that were restored before their upgrade keep every guard that the old program gave them. North's have resumed since
// their restore, and east's have not.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { clearOfMidnight, eventually, trellis } from "../gateway/processes.js";
import { moveToAccounts, openSavedFirms, prepareUpgrade, start, unpack, upgrade } from "./upgrading.js";
import { openNetwork, openSite } from "./world.js";

let site, saved, network, north, east, south, unreleased, oldWrite;

const asked = (firm, key) => saved.answers.find(({ question }) => question.firm === firm.name && question.key === key);
const outcome = ({ status, code }) => status ?? code;
const sendAgain = (firm, key, { path, body } = asked(firm, key).question) => firm.settle(path, body, { key }).then(outcome);
const held = async (firm, amount) => (await firm.call("GET", "/v1/reviews?state=held")).reviews.find(({ proposal }) => proposal.amount === amount);
const awaitNo = (firm, rows) => eventually(`there are no ${rows}`, async () => (await firm.database.query(`SELECT id FROM ${rows}`)).length === 0);

/** Says whether that pays it. */
async function allowTheWaitingPayment(firm) {
  const [before, { id }] = [await firm.balances("bob"), await held(firm, "103.00")];
  await firm.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
  await awaitNo(firm, "review_work");
  return (await firm.balances("bob")).USD !== before.USD;
}

before(async () => {
  await clearOfMidnight(180_000);
  site = await openSite("5c0b2fb9");
  saved = await unpack("5c0b2fb9", site.folder);
  network = await openNetwork(site);
  ({ north, east, south } = await openSavedFirms(site, network, saved));
  await moveToAccounts(network);
  // A backup lacks the customers who came after it.
  const [{ address: forgotten }] = await north.database.query("SELECT address FROM customers WHERE id = 'gus'");
  await network.issue(forgotten, "21", "USD");
  await north.database.execute(`
    DELETE FROM inquiries WHERE customer = 'gus';
    DELETE FROM former_addresses WHERE id = 'gus';
    DELETE FROM customers WHERE id = 'gus';
    UPDATE entries SET kind = 'deposit', firm = NULL WHERE kind = 'refund_received';
    DELETE FROM announcements WHERE refund_of IS NOT NULL;
    UPDATE reviews SET resends = 0 WHERE idempotency_key = 'waiting';
    UPDATE entries SET kind = 'unknown_spend', payment = NULL WHERE kind = 'refund_sent';
    DELETE FROM payments WHERE kind = 'refund'`);

  const { payment } = JSON.parse(await readFile(join(network.dir, "receipt.json")));
  const [{ address }] = await east.database.query("SELECT address FROM customers WHERE id = 'gus'");
  [unreleased] = await east.database.query("SELECT id, body ->> '$.data.id' AS review FROM events WHERE body LIKE '%review.allowed%' AND body ->> '$.data.proposal.amount' = '9.00'");
  await east.database.execute(`
    UPDATE progress SET has_lost = 1, doubted_ledger = 0;
    UPDATE customers SET seed = 0, address = (SELECT address FROM former_addresses WHERE id = 'gus') WHERE id = 'gus';
    DELETE FROM former_addresses WHERE id = 'gus';
    UPDATE entries SET kind = 'unknown_spend', payment = NULL, reference = '', close_time_ms = ${Date.now()} WHERE kind = 'refund_sent' OR amount = '-10100';
    DELETE FROM payments WHERE kind = 'refund';
    DELETE FROM spending;
    INSERT INTO controls (customer, blocked, daily_limits) VALUES ('eve', 0, '{"USD":"7"}');
    UPDATE payments SET status = 'pending', ledger = NULL WHERE idempotency_key = 'to-a-wallet';
    INSERT INTO outbox (id, signed, created_ms, expires_ms) SELECT id, '${payment}', created_ms, expires_ms FROM payments WHERE status = 'pending';
    INSERT INTO withheld (id, outcome) SELECT id, '' FROM outbox UNION SELECT id, '' FROM refusals WHERE code = 'insufficient_funds';
    INSERT INTO withheld (id, outcome) VALUES ('${unreleased.id}', '{"review":"${unreleased.review}","outputs":[]}')`);
  await network.issue(address, "17", "USD");
  for (const firm of [north, east, south]) await prepareUpgrade(firm);
  const child = spawn(TRELLIS, ["gateway", "upgrade", north.config, "--newest-books"]);
  child.stderr.on("data", (text) => text.includes("set aside") && child.kill("SIGKILL"));
  await once(child, "close");
  oldWrite = await north.database.execute("INSERT INTO audit VALUES (1, 0, 'gateway', 'found the log cut short', '{}', '')").then(() => "written", String);
  await Promise.all([north, east].map((firm) => upgrade(firm, "--newest-books").then(() => start(firm))));
});
after(() => site?.close());

test("a payment that was held in a backup may have been made since, so allowing it pays nothing", async () => {
  assert.equal(await allowTheWaitingPayment(east), false);
  assert.equal(await sendAgain(east, "waiting"), "stale_key");
});

test("without a key prefix, such a payment is made only when the back end sends it again", async () => {
  assert.equal(await allowTheWaitingPayment(north), false);
  assert.equal(await sendAgain(north, "waiting"), "confirmed");
});

test("a refund that only the ledger remembers is not made again", async () => {
  assert.equal(outcome(await north.settle(asked(north, "refund").question.path, {})), "already_refunded");
});

test("a key that a backup had decided and not yet answered is not called unpaid", async () => {
  assert.deepEqual([await sendAgain(east, "too-much"), await sendAgain(east, "to-a-wallet")], ["stale_key", "stale_key"]);
  await awaitNo(east, "webhooks WHERE taken_ms IS NULL");
  assert.ok(![...east.receiver.events.values()].some(({ type }) => type === "payment.expired"));
});

test("a credit that the lost books may have refused waits for a person", async () => {
  for (const amount of ["9.00", "17.00"]) assert.equal((await held(east, amount))?.found_again, true, amount);
  await awaitNo(east, "webhooks WHERE taken_ms IS NULL");
  assert.ok(!east.receiver.events.has(unreleased.id));
});

test("money at an address under a seed that the backup had not reached is its customer's", async () => {
  assert.deepEqual(await east.balances("gus"), { USD: "17.00" });
});

test("a customer whom the backup lacks gets its money once, by an import that sweeps", async () => {
  const file = join(site.folder, "customers.csv");
  await writeFile(file, "id\ngus\nbob\n");
  await trellis("gateway", "import", north.config, file);
  await assert.rejects(trellis("gateway", "reconcile", north.config));
  for (let times = 0; times < 2; times++) await trellis("gateway", "import", north.config, file, "--sweep");
  assert.deepEqual(await north.balances("gus"), { USD: "21.00" });
  assert.equal((await north.call("GET", "/v1/status")).key_prefix, "", "bob's old payments are in the base, and gus has made none");
  assert.equal((await north.reconcile()).exitCode, 0);
});

test("what the lost books paid today counts toward the limits of its customer and of every token", async () => {
  const { key_prefix } = await east.call("GET", "/v1/status");
  const pay = async (from, amount, token) => outcome((await east.send("POST", "/v1/payments", { from, to: "bob", amount, asset: "USD" }, { key: key_prefix + from + amount, token })).body);
  assert.deepEqual([await pay("eve", "2"), await pay("ann", "1", east.tokensWithout.desk), await pay("eve", "1")], ["over_limit", "over_limit", "confirmed"]);
});

test("a refund that restored books took for a deposit is not accepted again", async () => {
  const { key_prefix } = await east.call("GET", "/v1/status");
  await east.call("PUT", "/v1/customers/eve/controls", { blocked: false, daily_limits: {} });
  assert.equal(await sendAgain(east, `${key_prefix}funds`, { path: "/v1/payments", body: { from: "ann", to: "eve", amount: "6", asset: "USD" } }), "confirmed");
  const { message } = await east.settle(asked(east, "refund").question.path, {}, { key: `${key_prefix}refund` });
  assert.match(message ?? "it was paid", /has been refunded/);
});

test("an old gateway that was left running can add nothing to the audit log during the upgrade", () => {
  assert.match(oldWrite, /relation "audit" does not exist/);
});

test("without a screening service, a credit waits too, since it may have come during a block that was lost", async () => {
  const [{ address }] = await south.database.query("SELECT address FROM customers");
  await network.issue(address, "19", "USD");
  await appendFile(south.config, "\n[compliance]\n");
  await writeFile(join(south.dir, "last-ledger.decisions"), "1000000");
  await upgrade(south, "--newest-books");
  await start(south);
  assert.equal((await held(south, "19.00"))?.found_again, true);
});
