// What docs/gateway.md tells an operator: certifying, editing gateway.toml, restoring and moving the books, serving TLS, and failing over to another node.

import assert from "node:assert/strict";
import { appendFile, chmod, copyFile, readFile, rm, utimes, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

const prepend = async (file, line) => writeFile(file, `${line}\n${await readFile(file, "utf8")}`);

test("from an old backup, or from the seed alone, every balance comes out right", async () => {
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const [[gateway], backup, { location }] = [firm.gateways, join(site.folder, "backup"), firm.database];
  await firm.addCustomer("old", {}, { USD: "10" });
  await firm.database.execute(`VACUUM INTO '${backup}'`);
  await firm.addCustomer("new");
  const { ledger } = await firm.settle("/v1/payments", { from: "old", to: "new", amount: "4", asset: "USD" });

  for (const restore of [() => copyFile(backup, location), () => {}]) {
    await gateway.kill();
    for (const suffix of ["", "-wal", "-shm"]) await rm(location + suffix, { force: true });
    await restore();
    gateway.start();
    await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
    assert.deepEqual([await firm.balances("old"), await firm.balances("new")], [{ USD: "6.00" }, { USD: "4.00" }]);
    assert.equal((await firm.reconcile()).exitCode, 0);
  }
  assert.deepEqual(firm.receiver.faults, []);
});

const edit = async (file, old, replacement) => writeFile(file, (await readFile(file, "utf8")).replace(old, replacement));
const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
const create = (folder, options) => new Firm(site, network, "south", sqliteFile(site, folder), { folder, ...options });
const refusesToStart = (firm, why) => assert.rejects(trellis("gateway", firm.config), ({ code, stderr }) => (assert.match(stderr, why), code === 2));
const statusWith = async (firm, token, gateway) => (await firm.send("GET", "/v1/payments", undefined, { token, gateway })).status;
const tableOf = (name) => new RegExp(`\\[\\[token]]\nname = "${name}"\n.*\n.*\n`);

async function restart(firm) {
  await firm.gateways[0].kill();
  firm.gateways[0].start();
  await firm.ready();
}

test("a gateway that its firm's admin has not certified prints the command for that, and opens no account", async () => {
  const firm = create("uncertified");
  await firm.configure([]);
  for (const spoil of [() => rm(join(firm.dir, "certificate.json")), () => firm.certify(firm.gatewayKey, "west"), () => firm.certify(firm.gatewayKey.slice(0, 64))]) {
    await spoil();
    await refusesToStart(firm, new RegExp(`gateway certify .* --gateway-key ${firm.gatewayKey} `));
  }
  await assert.rejects(firm.certify(firm.gatewayKey.slice(0, -2)), /give all of the word/);
  await firm.certify(firm.gatewayKey);
  assert.equal(await firm.account(), undefined);
  await restart(firm);
  assert.equal((await firm.account()).sponsor, "south");
});

test("an edit of gateway.toml counts at every twin, but for a token that its own file lacks, and an older file brings nothing back", async () => {
  const firm = create("edited", { gateways: 2, compliance: 'customer_daily_limits = { USD = "9" }' });
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), firm.addCustomer("bea")]);
  const older = await readFile(firm.config, "utf8");
  const [revoked, added] = [firm.tokensWithout.desk, (await trellis("gateway", "token", firm.config, "added", "read")).trim()];
  await edit(firm.config, tableOf("no-desk"), "");
  await edit(firm.config, 'USD = "9"', 'USD = "1"');
  const assertEdited = async (gateway, statusOfAdded) => {
    const paid = await firm.settle("/v1/payments", usd("ann", "bea", "2"), { gateway });
    assert.deepEqual([paid.code, await statusWith(firm, revoked, gateway), await statusWith(firm, added, gateway)], ["over_limit", 401, statusOfAdded]);
  };
  await restart(firm);
  await assertEdited(0, 200);
  await assertEdited(1, 401);

  const newest = await readFile(firm.config, "utf8");
  await writeFile(firm.config, older);
  await restart(firm);
  await assertEdited(0, 401);
  await writeFile(firm.config, newest);
  await restart(firm);
  await assertEdited(0, 200);

  await firm.gateways[0].kill();
  await writeFile(firm.config, older.replace(tableOf("no-pay"), ""));
  await refusesToStart(firm, /may be an older file.*`revision = 3`/);
  await writeFile(firm.config, newest.replace(/\[compliance]\n\n.*\n/, ""));
  await refusesToStart(firm, /must keep its \[compliance] section/);
  await writeFile(firm.config, newest.replace(tableOf("added"), ""));
  await restart(firm);
  assert.equal(await statusWith(firm, added), 401);
});

test("a gateway.toml that the gateway cannot write to still adds a token and revokes it, and never brings it back", async () => {
  const firm = create("read-only");
  await firm.configure([]);
  const first = await readFile(firm.config, "utf8");
  const added = (await trellis("gateway", "token", firm.config, "added", "read")).trim();
  const second = await readFile(firm.config, "utf8");
  const install = (text) => rm(firm.config).then(() => writeFile(firm.config, text)).then(() => chmod(firm.config, 0o400));
  for (const [text, expected] of [[first, 401], [second, 200], [first, 401]]) {
    await install(text);
    await restart(firm);
    assert.deepEqual([await statusWith(firm, added), await readFile(firm.config, "utf8")], [expected, text]);
  }
  await firm.gateways[0].kill();
  await install(second);
  await refusesToStart(firm, /may be an older file/);
});

/** A tool writes the first file again, with its `revision`, after a token has been added to it. */
async function withTokenTakenOut(folder) {
  const firm = create(folder);
  await firm.configure([]);
  const first = await readFile(firm.config, "utf8");
  await restart(firm);
  const added = (await trellis("gateway", "token", firm.config, "added", "read")).trim();
  await restart(firm);
  assert.equal(await statusWith(firm, added), 200);
  const withToken = await readFile(firm.config, "utf8");
  await writeFile(firm.config, first);
  return { firm, added, withToken };
}

test("a token is revoked for good by a file that is the same as an earlier one", async () => {
  const { firm, added, withToken } = await withTokenTakenOut("rewritten");
  await restart(firm);
  assert.equal(await statusWith(firm, added), 401);
  await writeFile(firm.config, withToken);
  await restart(firm);
  assert.equal(await statusWith(firm, added), 401);
});

test("a gateway refuses a token that its file lacks, even if nothing tells that file from an older one", async () => {
  const { firm, added } = await withTokenTakenOut("timeless");
  await utimes(firm.config, 1, 1);
  await restart(firm);
  assert.deepEqual([await statusWith(firm, added), await statusWith(firm, firm.token)], [401, 200]);
});

test("a credit is screened although it came before the gateway's first start", async () => {
  const firm = create("screened", { screens: true });
  firm.receiver.screen = () => ({ verdict: "hold" });
  await firm.configure([]);
  await firm.importCustomers(["ann,,"]);
  await firm.deposit(firm.customers.get("ann"), "5", "USD");
  await restart(firm);
  assert.equal((await firm.call("GET", "/v1/customers/ann/balances")).balances[0].under_review, "5.00");
});

test("empty books know of a freeze from before they began, and a change of seed does not end it", async () => {
  const firm = create("frozen");
  await firm.setUp([]);
  await network.wallet("freeze", "mint", await firm.addCustomer("ann"), "KES");
  await firm.gateways[0].kill();
  await firm.database.empty();
  await restart(firm);
  await firm.changeSeed();
  await firm.addCustomer("ann", {}, { KES: "5" });
  assert.equal((await firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "KES" })).code, "frozen");
});

test("books that move to PostgreSQL keep their keys, their history, their names and their audit log, and the file stops paying", async () => {
  const [firm, target] = [create("moved", { compliance: " " }), await startPostgres(site, "moved-postgres")];
  await firm.setUp([]);
  await firm.addCustomer("ann", { phone: "+12025550101", name: "Ann" }, { USD: "10" });
  await firm.importCustomers(Array.from({ length: 2_500 }, (_, number) => `c${number},,`));
  const record = async () => [
    await firm.settle("/v1/payments", usd("ann", "c2499", "1"), { key: "paid" }),
    await firm.settle("/v1/payments", usd("c0", "ann", "1"), { key: "refused" }),
    await firm.call("GET", "/v1/customers/ann"),
    await firm.call("GET", "/v1/customers/+12025550101/history"),
  ];
  const earlier = await record();
  await trellis("gateway", "move", firm.config, target.location);
  assert.equal((await firm.send("POST", "/v1/payments", usd("ann", "c0", "1"), { key: "new" })).body.code, "try_later");
  await assert.rejects(trellis("gateway", "move", firm.config, target.location), /have moved/);
  await firm.gateways[0].kill();
  await refusesToStart(firm, /have moved/);
  const other = create("late");
  await other.configure([]);
  await assert.rejects(trellis("gateway", "move", other.config, target.location), /holds books already/);

  await edit(firm.config, /^database = .*/m, `database = "${target.location}"`);
  await restart(firm);
  assert.deepEqual(await record(), earlier);
  assert.equal((await firm.settle("/v1/payments", usd("ann", "c0", "9"), { key: "new" })).status, "confirmed");
  const { exitCode, customers_checked } = await firm.reconcile();
  assert.deepEqual([exitCode, customers_checked], [0, 2_501]);
  assert.match(await trellis("gateway", "audit", firm.config), /is intact/);
});

test("the API and the partners' port speak TLS, and a partner's certificate is checked", async () => {
  const firm = new Firm(site, network, "east", sqliteFile(site, "east"));
  await firm.setUp([firm]);
  await firm.addCustomer("ida", { name: "Ida" });
  const [[gateway], certificate] = [firm.gateways, join(firm.dir, "tls.pem")];
  const subject = ["-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"];
  await run("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", join(firm.dir, "tls.key"), "-out", certificate, ...subject]);
  await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(gateway.partnerUrl, gateway.partnerUrl.replace("http", "https")));
  await appendFile(firm.config, '[tls]\ncertificate_file = "tls.pem"\nkey_file = "tls.key"\n');

  const lookUpAfterRestart = async () => {
    await gateway.kill();
    gateway.start();
    await eventually("it is ready", () => run("curl", ["-fsS", "--cacert", certificate, `https://127.0.0.1:${gateway.port}/ready`]));
    const words = ["-sS", "--cacert", certificate, "-H", `Authorization: Bearer ${firm.token}`, `https://127.0.0.1:${gateway.port}/v1/firms/east/payees/ida`];
    return JSON.parse(await eventually("it answers", () => run("curl", words)));
  };
  assert.equal((await lookUpAfterRestart()).code, "partner_unavailable");
  await prepend(firm.config, 'ca_file = "tls.pem"');
  assert.deepEqual(await lookUpAfterRestart(), { name: "Ida", masked_name: "I***" });
});

test("it goes on through another node while its first is frozen", async (t) => {
  const firm = new Firm(site, network, "west", sqliteFile(site, "west"));
  await firm.setUp([]);
  await firm.addCustomer("payer", {}, { USD: "1" });
  await firm.addCustomer("payee");
  const frozen = network.nodes.find((node) => node.firm === "west");
  await frozen.signal("SIGSTOP");
  t.after(() => frozen.signal("SIGCONT"));
  assert.equal((await firm.settle("/v1/payments", { from: "payer", to: "payee", amount: "1", asset: "USD" })).status, "confirmed");
});
