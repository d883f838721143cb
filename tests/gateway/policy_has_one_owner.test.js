// What the newest gateway.toml says is what counts, whatever is reloaded in a stall, at a twin, or from a master copy.

import assert from "node:assert/strict";
import { appendFile, readFile, utimes, writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

const RELOADED = /reloaded gateway.toml/;
/** A gateway says this as soon as it has read its file. */
const READ = /reloaded the partner certificate/;
let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

const create = (folder, options, name = "south") => new Firm(site, network, name, sqliteFile(site, folder), { folder, ...options });
const read = (file) => readFile(file, "utf8");
const edit = async (file, old, replacement) => writeFile(file, (await read(file)).replace(old, replacement));
const tableOf = (name) => new RegExp(`\\[\\[token]]\nname = "${name}"\n.*\n.*\n`);
const statusWith = async (firm, token, gateway) => (await firm.send("GET", "/v1/payments", undefined, { token, gateway })).status;
const restart = (gateway) => gateway.kill().then(() => gateway.start());

/** Returns a function that waits for a line which the gateway logs from now on. */
async function watch({ log }) {
  const { length } = await read(log);
  return (line) => eventually(`the log says ${line}`, async () => (await read(log)).slice(length).match(line));
}

async function reload(gateway, line) {
  const said = await watch(gateway);
  await gateway.signal("SIGHUP");
  await said(line);
  return said;
}

/** Until the gateway has begun to record the edit. */
async function reloadInStall(gateway) {
  const text = await read(gateway.config);
  const said = await reload(gateway, READ);
  await eventually("it has written to its file", async () => (await read(gateway.config)) !== text);
  return said;
}

async function inStall(work) {
  const signalAll = (name) => Promise.all(network.nodes.map((node) => node.signal(name)));
  await signalAll("SIGSTOP");
  return work().finally(() => signalAll("SIGCONT"));
}

test("a rule that is taken back during a stall does not stay in force", async () => {
  const firm = create("taken-back", { compliance: 'approval_above = { USD = "50" }' });
  const [gateway] = firm.gateways;
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "5000" }), firm.addCustomer("bea")]);
  const said = await inStall(async () => {
    await edit(firm.config, '"50"', '"50000"');
    await reloadInStall(gateway);
    await edit(firm.config, '"50000"', '"50"');
    return reload(gateway, READ);
  });
  await said(RELOADED);
  await firm.addCustomer("cy");
  const { body } = await firm.send("POST", "/v1/payments", { from: "ann", to: "bea", amount: "4000", asset: "USD" }, { key: "large" });
  assert.equal(body.code, "held");
});

test("a twin whose edit was overtaken does not undo a revocation when it starts again", async () => {
  const firm = create("overtaken", { gateways: 2 });
  const [first, twin] = firm.gateways;
  await firm.setUp([]);
  await edit(first.config, tableOf("no-desk"), "");
  await appendFile(first.config, '\n[compliance]\ncustomer_daily_limits = { USD = "100" }\n');
  await trellis("gateway", "token", twin.config, "reports", "read");
  const logs = await inStall(async () => [await reloadInStall(first), await reload(twin, READ)]);
  const outcomes = await Promise.all(logs.map((said) => said(/reloaded gateway.toml|stay as they were/)));
  const losers = firm.gateways.filter((_, place) => !RELOADED.test(outcomes[place][0]));
  assert.equal(losers.length, 1);
  const said = await watch(losers[0]);
  await restart(losers[0]);
  await said(/may be an older file/);
});

test("a token that one reload removed is not brought back by the next one's failure", async () => {
  const firm = create("failed");
  const [gateway] = firm.gateways;
  await firm.setUp([]);
  const many = Array.from({ length: 1_500 }, (_, number) => `[[token]]\nname = "token-${number}"\nsha256 = "${String(number).padStart(64, "0")}"\nscopes = ["read"]\n`);
  const said = await inStall(async () => {
    // The removal has to wait behind this edit.
    await edit(firm.config, tableOf("no-pay"), "");
    await reloadInStall(gateway);
    await edit(firm.config, tableOf("no-desk"), "");
    await reload(gateway, READ);
    await appendFile(firm.config, many.join(""));
    return reload(gateway, READ);
  });
  await said(/delete some tokens/);
  await firm.addCustomer("ann");
  assert.equal(await statusWith(firm, firm.tokensWithout.desk), 401);
});

test("a partner that a reload has added is paid at once, a twin whose file lacks it waits, and a master copy with an older revision strikes it", async () => {
  const [firm, east] = [create("master", { gateways: 2 }), create("partner", {}, "east")];
  await firm.configure([]);
  const [[gateway], master] = [firm.gateways, await read(firm.config)];
  for (const it of firm.gateways) it.start();
  await Promise.all([firm.ready(), east.setUp([firm])]);
  await Promise.all([firm.addCustomer("ann", { name: "Ann" }, { USD: "5" }), east.addCustomer("bea")]);
  await edit(firm.config, "[remittances.partners]\n", `$&east = ["${east.gateways[0].partnerUrl}"]\n`);
  await reload(gateway, RELOADED);
  const remittance = { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD" };
  assert.equal((await firm.send("POST", "/v1/remittances", remittance, { key: "early", gateway: 1 })).body.code, "partner_unavailable");
  assert.equal((await firm.settle("/v1/remittances", remittance, { key: "early" })).status, "confirmed");

  await writeFile(firm.config, master);
  await reload(gateway, RELOADED);
  assert.equal((await east.send("GET", "/v1/firms/south/payees/ann")).body.masked_name, undefined);
  assert.equal((await firm.settle("/v1/remittances", remittance)).code, "unknown_firm");
});

test("a reload revokes a token at every twin, although a tool has fixed the file's revision and its time", async () => {
  const firm = create("timeless", { gateways: 2 });
  await firm.configure([]);
  const without = (await read(firm.config)).replace(tableOf("no-desk"), "");
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  await writeFile(firm.config, without);
  await utimes(firm.config, 1, 1);
  await reload(firm.gateways[0], /reloaded gateway.toml|stay as they were/);
  assert.equal(await statusWith(firm, firm.tokensWithout.desk, 1), 401);
});

knownBug(1145, test)("so does a restart", async () => {
  const firm = create("timeless-restart", { gateways: 2 }, "west");
  await firm.configure([]);
  const without = await read(firm.config);
  await restart(firm.gateways[0]);
  await eventually("it has recorded its file", async () => (await statusWith(firm, firm.token, 0)) === 200);
  const added = (await trellis("gateway", "token", firm.config, "added", "read")).trim();
  await edit(firm.gateways[1].config, "[[token]]", `${(await read(firm.config)).match(tableOf("added"))[0]}\n[[token]]`);
  await reload(firm.gateways[0], RELOADED);
  await restart(firm.gateways[1]);
  await firm.ready();
  await writeFile(firm.config, without);
  await utimes(firm.config, 1, 1);
  await restart(firm.gateways[0]);
  await firm.ready();
  assert.equal(await statusWith(firm, added, 1), 401);
});

test("a twin that has not yet got the ledger of a revocation shows that token nothing", async () => {
  const firm = create("lagging", { gateways: 2 });
  const [[first, twin], watcher] = [firm.gateways, network.nodes.find(({ name }) => name === "north-w1")];
  await firm.configure([]);
  await edit(twin.config, /^nodes = \[[^\]]*]/m, `nodes = ["${watcher.api}"]`);
  for (const gateway of firm.gateways) gateway.start();
  await firm.ready();
  await watcher.signal("SIGSTOP");
  try {
    await edit(first.config, tableOf("no-desk"), "");
    await reload(first, RELOADED);
    assert.notEqual(await statusWith(firm, firm.tokensWithout.desk, 1), 200);
  } finally {
    await watcher.signal("SIGCONT");
  }
});

test("a reload refuses a renamed token, and logs no secret of a line that has a slip", async () => {
  const firm = create("slips");
  const [gateway] = firm.gateways;
  await firm.setUp([]);
  const [good, { secret }] = [await read(firm.config), firm.receiver];
  for (const text of [good.replace(`"${secret}"`, secret), `node-token = "${secret}"\n${good}`, `allow_plain_http = "${secret}"\n${good}`]) {
    await writeFile(firm.config, text);
    await reload(gateway, /TOML parse error at line \d+/);
  }
  assert.ok(!(await read(gateway.log)).includes(secret));
  await writeFile(firm.config, good.replace('"no-desk"', '"approver"'));
  await reload(gateway, /cannot be renamed/);
});

test("`gateway token` writes no name that would keep the file from being recorded", async () => {
  const firm = create("names");
  await firm.configure([]);
  const before = await read(firm.config);
  for (const name of ["", "carol\r", "c".repeat(257)]) await assert.rejects(trellis("gateway", "token", firm.config, name, "read"), /cannot be a token's name/);
  assert.equal(await read(firm.config), before);
});

test("commands are in the audit log, even with a file from before [compliance]", async () => {
  const firm = create("audited", { gateways: 2 });
  await firm.setUp([]);
  await appendFile(firm.config, "\n[compliance]\n");
  await reload(firm.gateways[0], RELOADED);
  await Promise.all(firm.gateways.map((gateway) => gateway.kill()));
  for (const command of ["alarms", "rebuild"]) await trellis("gateway", command, firm.gateways[1].config);
  const logged = await firm.database.query("SELECT detail FROM audit WHERE action = 'ran a command' ORDER BY sequence");
  assert.deepEqual(logged.map(({ detail }) => JSON.parse(detail).command.split(" ")[1]), ["alarms", "rebuild"]);
});

test("a desk that a reload has struck declines no refund", async () => {
  const desk = { remittances: 'desk_customer = "desk"\ndefault_desk = "east"' };
  const firms = [create("sender", { remittances: 'default_desk = "west"' }, "north"), create("payee", desk, "east"), create("desk", desk, "west")];
  const [north, east, west] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all([north.addCustomer("ann", { name: "Ann" }, { USD: "100" }), east.addCustomer("bea")]);
  for (const firm of [east, west]) {
    await firm.addCustomer("desk", {}, { USD: "100000", KES: "100000" });
    for (const [pair, rate] of [["USD/KES", "100"], ["KES/USD", "0.0098"]]) await firm.call("PUT", `/v1/rates/${pair}`, { rate });
  }
  await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bea", amount: "100", asset: "USD", payee_asset: "KES" });
  const { reference } = await east.receiver.expect("remittance.received", () => true);
  await edit(north.config, /^west = .*\n/m, "");
  await reload(north.gateways[0], RELOADED);
  await west.call("PUT", "/v1/rates/KES/USD", { rate: "1" });
  const { body } = await east.send("POST", `/v1/remittances/${reference}/refund`, { payee_asset: "USD" }, { key: "refund" });
  assert.ok(body.retry, JSON.stringify(body));
});
