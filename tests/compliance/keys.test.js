// Keys behind a token, as docs/compliance.md and docs/operating/keys.md describe them. The token is SoftHSM.

import assert from "node:assert/strict";
import { mkdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firm, http } from "../gateway/firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "../gateway/processes.js";

const WRAPPING = "pkcs11:token=vault;object=wrapping";

let site, network, tokens;

before(async () => {
  site = await Site.open();
  tokens = join(site.folder, "tokens");
  await mkdir(tokens);
  await writeFile(`${tokens}.conf`, `directories.tokendir = ${tokens}\n`);
  Object.assign(process.env, { SOFTHSM2_CONF: `${tokens}.conf`, TRELLIS_PIN: "1234", TRELLIS_PKCS11_MODULE: "/usr/lib/softhsm/libsofthsm2.so" });
  await run("softhsm2-util", ["--init-token", "--free", "--label", "vault", "--pin", "1234", "--so-pin", "5678"]);
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
});
after(() => site?.close());

async function wrap(file) {
  const digits = (await readFile(file, "utf8")).trim();
  await trellis("key", "wrap", file, `${file}.wrapped`, "--by", WRAPPING);
  await rename(`${file}.wrapped`, file);
  assert.ok(!(await readFile(file, "utf8")).includes(digits));
}

async function withoutToken(work) {
  await rename(tokens, `${tokens}.away`);
  await mkdir(tokens);
  await work().finally(() => rename(`${tokens}.away`, tokens));
}

test("validators start from wrapped keys, and go on closing ledgers once the token is gone", async () => {
  const fileOf = ({ name }) => join(network.dir, "nodes", name, "node.key");
  for (const node of network.nodes) {
    await node.kill();
    await wrap(fileOf(node));
    await node.start();
  }
  for (const { api, name } of network.nodes) await eventually(`${name} is ready`, async () => (await http(`${api}/ready`)).status === 200);
  const file = fileOf(network.nodes[0]);
  await withoutToken(async () => {
    assert.equal((await network.wallet("pay", "alice", "bob", "1", "USD")).status, "confirmed");
    await assert.rejects(trellis("key", "show", file), /no token called vault is present/);
  });
  const damaged = (await readFile(file, "utf8")).replace(/.\n$/, (last) => (last[0] === "0" ? "1" : "0"));
  await writeFile(`${file}.damaged`, damaged, { mode: 0o600 });
  await assert.rejects(trellis("key", "show", `${file}.damaged`), /did not wrap this secret/);
});

test("programs that log in to one token at the same time all find it", async () => {
  const file = join(site.folder, "shared.key");
  await trellis("key", "new", file);
  await wrap(file);
  const showOften = async () => {
    for (let times = 0; times < 50; times++) await trellis("key", "show", file);
  };
  await Promise.all([showOften(), showOften(), showOften()]);
});

test("a firm moves its customers to a wrapped seed while they pay, and an old address is still credited and swept", async () => {
  const firms = await Promise.all(["north", "east"].map(async (name) => new Firm(site, network, name, await startPostgres(site, `${name}-postgres`), { gateways: 2 })));
  const [north, east] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  const [old] = await Promise.all([north.addCustomer("ann", {}, { USD: "100" }), north.addCustomer("idle", {}, { KES: "7" }), east.addCustomer("bea", {}, { USD: "5" })]);
  const remit = (key) => north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bea", amount: "0.01", asset: "USD" }, { key });
  const first = await remit("first");

  let [isChanged, cents] = [false, 1];
  const paying = (async () => {
    for (; !isChanged; cents++) assert.equal((await remit()).status, "confirmed");
  })();
  await north.changeSeed("--wrapped-by", WRAPPING);
  for (const gateway of [0, 1]) await eventually("it has read the seed", async () => (await north.call("GET", "/v1/status", undefined, { gateway })).seed === 1);
  isChanged = true;
  await paying;
  assert.notEqual((await north.call("GET", "/v1/customers/ann")).address, old);
  assert.deepEqual(await remit("first"), first, "a key from before the change gets its answer");

  await withoutToken(async () => {
    await north.deposit(old, "3", "KES");
    await north.receiver.expect("deposit.received", ({ customer, amount }) => customer === "ann" && amount === "3.00");
    await eventually("all is swept", async () => (await north.call("GET", "/v1/status")).outputs_under_old_seeds === 0);
    await eventually("the old address is empty", async () => (await network.wallet("balance", old)).balances.length === 0);
  });
  assert.deepEqual(await north.balances("ann"), { KES: "3.00", USD: ((10_000 - cents) / 100).toFixed(2) });

  await wrap(join(north.dir, "seed.key"));
  for (const gateway of north.gateways) await gateway.kill().then(() => gateway.start());
  await north.ready();
  assert.equal((await remit()).status, "confirmed");
  assert.equal((await east.settle("/v1/remittances", { from: "bea", firm: "north", to: "ann", amount: "1", asset: "USD" })).status, "confirmed");
  await east.receiver.expect("remittance.received", () => true);
  assert.ok(![...east.receiver.events.values()].some(({ type, data }) => type === "deposit.received" && data.amount === "0.01"));
  for (const firm of firms) assert.equal((await firm.reconcile()).exitCode, 0);
});

test("a start exits with 1 if its token is late, and with 2 if its PIN is wrong, so that only the first is tried again", async () => {
  const firm = new Firm(site, network, "west", sqliteFile(site, "late"), { folder: "late" });
  await firm.configure([]);
  await trellis("join", firm.dir, "--network", network.hash, "--seed", `127.0.0.1:${site.ports(1)}`);
  for (const name of ["seed.key", "node.key"]) await wrap(join(firm.dir, name));
  for (const command of [["gateway", firm.config], ["node", join(firm.dir, "node.toml")]]) {
    await withoutToken(() => assert.rejects(trellis(...command), { code: 1, stderr: /no token called vault/ }));
    await assert.rejects(run(TRELLIS, command, { env: { ...process.env, TRELLIS_PIN: "0000" } }), { code: 2, stderr: /cannot log in/ });
  }
});

test("labels in a key's URI are percent-decoded, and a label with a percent sign is still found as it is", async () => {
  await run("softhsm2-util", ["--init-token", "--free", "--label", "Firm Vault", "--pin", "1234", "--so-pin", "5678"]);
  for (const [made, sought] of [["token=Firm Vault;object=a b", "token=Firm%20Vault;object=a%20b"], ["token=vault;object=c%2520d", "token=vault;object=c%20d"]]) {
    await trellis("key", "new", `pkcs11:${made}`);
    assert.equal(await trellis("key", "show", `pkcs11:${sought}`), await trellis("key", "show", `pkcs11:${made}`));
  }
});
