// SIGHUP reloads tokens and certificates, a bad file changes nothing, and a start that may succeed later says so by its exit code.

import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile, readFile, rename, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firm } from "./firms.js";
import { Process, Site, eventually, run, sqliteFile, startNetwork, trellis } from "./processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

const create = (folder, options) => new Firm(site, network, "south", sqliteFile(site, folder), { folder, ...options });
const edit = async (file, old, replacement) => writeFile(file, (await readFile(file, "utf8")).replace(old, replacement));
const tableOf = (name) => new RegExp(`\\[\\[token]]\nname = "${name}"\n.*\n.*\n`);
const statusWith = async (firm, token, gateway) => (await firm.send("GET", "/v1/payments", undefined, { token, gateway })).status;
const daysLeft = (metrics, labels = "") => Math.round((metrics.match(`\ntrellis\\w*_expiry_timestamp_seconds${labels} (\\d+)`)[1] - Date.now() / 1_000) / 86_400);

/** Waits for a new line in the log. */
async function reload(program, line) {
  const before = (await readFile(program.log, "utf8")).length;
  await program.signal("SIGHUP");
  await eventually(`the log says ${line}`, async () => line.test((await readFile(program.log, "utf8")).slice(before)));
}

test("a reload adds a token, revokes one at every twin and tightens a limit, and is in the audit log", async () => {
  const firm = create("tokens", { gateways: 2, compliance: 'customer_daily_limits = { USD = "9" }' });
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "10" }), firm.addCustomer("bea")]);
  const older = await readFile(firm.config, "utf8");
  const added = (await trellis("gateway", "token", firm.config, "added", "read")).trim();
  await edit(firm.config, tableOf("no-desk"), "");
  await edit(firm.config, 'USD = "9"', 'USD = "1"');
  await edit(firm.config, "/events", "/other-events");
  await reload(firm.gateways[0], /`webhook` has changed, and takes a restart[^]*reloaded gateway.toml/);
  for (const gateway of [0, 1]) {
    const paid = await firm.settle("/v1/payments", { from: "ann", to: "bea", amount: "2", asset: "USD" }, { gateway });
    assert.deepEqual([paid.code, await statusWith(firm, firm.tokensWithout.desk, gateway)], ["over_limit", 401]);
  }
  assert.equal(await statusWith(firm, added), 200);
  assert.match(JSON.stringify(await firm.call("GET", "/v1/audit")), /reloaded/);

  await writeFile(firm.config, older);
  await reload(firm.gateways[0], /is an older file/);
  assert.equal(await statusWith(firm, firm.tokensWithout.desk), 401);
});

test("a reload names what is wrong with gateway.toml, and keeps the tokens as they were", async () => {
  const firm = create("mistakes", { compliance: 'customer_daily_limits = { USD = "9" }' });
  await firm.setUp([]);
  const good = (await readFile(firm.config, "utf8")).replace(tableOf("no-desk"), "");
  const many = Array.from({ length: 1_500 }, (_, number) => `[[token]]\nname = "token-${number}"\nsha256 = "${String(number).padStart(64, "0")}"\nscopes = ["read"]\n`);
  const state = async () => [await statusWith(firm, firm.tokensWithout.desk), (await firm.call("GET", "/metrics")).match(/reload_failed (\d)/)[1]];
  for (const [text, cause] of [
    [`${good}[[token`, "TOML parse error at line"],
    ["", "TOML parse error"],
    [good.replace('"9"', '"nine"'), "in .compliance"],
    [good.replace("USD =", "UDS ="), "UDS"],
    [good.replace(/\[compliance][^]*/, ""), "must keep its .compliance"],
    [good.replace("revision = 1", "revision = 0").replace('"9"', '"99"'), "set `revision = 2`"],
    [`${good}screening_url = "${firm.receiver.url}/screen"`, "takes a restart"],
    [good + many.join(""), "delete some tokens"],
  ]) {
    await writeFile(firm.config, text);
    await reload(firm.gateways[0], new RegExp(`stay as they were: .*${cause}`));
    assert.deepEqual(await state(), [200, "1"], cause);
  }
  await writeFile(firm.config, good);
  await reload(firm.gateways[0], /reloaded gateway.toml/);
  assert.deepEqual(await state(), [401, "0"]);
});

test("a gateway whose partner certificate has expired is not ready until it reloads a good one", async () => {
  const firm = create("expired");
  const [[gateway], file] = [firm.gateways, join(firm.dir, "certificate.json")];
  const certify = (days, by = "south") =>
    trellis("gateway", "certify", "--network", network.hash, "--firm", "south", "--gateway-key", firm.gatewayKey, "--key", join(network.dir, `admin/${by}.key`), "--days", days, "--out", file);
  const asker = new Firm(site, network, "east", sqliteFile(site, "asker"));
  await Promise.all([firm.configure([asker]), asker.setUp([firm])]);
  await certify(0);
  gateway.start();
  await eventually("it says why it is not ready", async () => /certificate has expired/.test((await firm.send("GET", "/ready")).body.message));
  await firm.addCustomer("ida", { name: "Ida" });
  const lookUp = () => asker.call("GET", "/v1/firms/south/payees/ida");
  await assert.rejects(lookUp(), /partner_unavailable/);

  await certify(30);
  await reload(gateway, /reloaded the partner certificate/);
  await certify(60, "west");
  await edit(firm.config, tableOf("no-desk"), "");
  await reload(gateway, /partner certificate stays as it was: .*not signed by the admin key[^]*reloaded gateway.toml/);
  await firm.ready();
  await eventually("its partner believes it", lookUp);
  assert.deepEqual([daysLeft(await firm.call("GET", "/metrics"), '{certificate="partner"}'), await statusWith(firm, firm.tokensWithout.desk)], [30, 401]);
});

async function makeCertificate(folder, days) {
  const subject = ["-subj", `/CN=for ${days} days`, "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"];
  await run("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", "-days", days, "-keyout", join(folder, "tls.key"), "-out", join(folder, "tls.pem"), ...subject]);
  await writeFile(join(folder, `${days}.pem`), await readFile(join(folder, "tls.pem")));
}

/** The program has started with a certificate for 10 days. The next one's year, after 2049, has another encoding. */
async function assertRenewsTls(program, folder, url, token, labels) {
  const shows = (days) =>
    eventually(`it shows the certificate for ${days} days`, async () => {
      const metrics = await run("curl", ["-fsS", "--cacert", join(folder, `${days}.pem`), ...(token ? ["--oauth2-bearer", token] : []), `${url.replace("http", "https")}/metrics`]);
      return daysLeft(metrics, labels) === days;
    });
  await shows(10);
  await makeCertificate(folder, 20_000);
  await reload(program, /reloaded the (TLS|API's) certificate/);
  await shows(20_000);
  await rename(join(folder, "10.pem"), join(folder, "tls.pem"));
  await reload(program, /certificate stays as it was: .*tls.pem.*not for the key/);
  await writeFile(join(folder, "tls.pem"), "");
  await reload(program, /certificate stays as it was: .*tls.pem.*no chain/);
  await shows(20_000);
}

test("a gateway takes a new TLS certificate, and keeps it in place of a bad one", async () => {
  const firm = create("tls");
  await firm.configure([]);
  await makeCertificate(firm.dir, 10);
  await appendFile(firm.config, '[tls]\ncertificate_file = "tls.pem"\nkey_file = "tls.key"\n');
  const [gateway] = firm.gateways;
  gateway.start();
  await assertRenewsTls(gateway, firm.dir, gateway.url, firm.token, '{certificate="tls"}');
  await run("curl", ["-sS", "--cacert", join(firm.dir, "20000.pem"), gateway.partnerUrl.replace("http", "https")]);
});

test("a gateway and a node whose ports are busy exit with 1, so that they are started again", async () => {
  const [firm, node] = [create("busy"), network.nodes.find(({ firm }) => firm === "west")];
  await firm.configure([]);
  await node.kill();
  for (const [port, ...command] of [[firm.gateways[0].port, "gateway", firm.config], [new URL(node.api).port, "node", join(network.dir, "nodes", node.name, "node.toml")]]) {
    const holder = createServer((socket) => socket.destroy()).listen(port, "127.0.0.1");
    await once(holder, "listening");
    const { code, stderr } = await trellis(...command).catch((error) => error).finally(() => holder.close());
    assert.match(stderr, /cannot listen on/);
    assert.equal(code, 1);
  }
  await node.start();
});

test("a node takes a new TLS certificate, and keeps it in place of a bad one", async () => {
  const watcher = network.nodes.find(({ name }) => name === "north-w1");
  const folder = join(network.dir, "nodes", watcher.name);
  await watcher.kill();
  await makeCertificate(folder, 10);
  await edit(join(folder, "node.toml"), /^\[api]$/m, '[api]\ncertificate_file = "tls.pem"\ncertificate_key_file = "tls.key"');
  const node = new Process(site, "watcher", TRELLIS, ["node", join(folder, "node.toml")]);
  node.start();
  await assertRenewsTls(node, folder, watcher.api);
});
