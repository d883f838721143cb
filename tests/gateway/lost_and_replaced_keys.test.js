// What a firm's account and certificate come to when a seed is lost, or an admin key is misused or replaced.

import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { slowClock } from "../slow_clock.js";
import { knownBug } from "../known_bugs.js";
import { Firm, http } from "./firms.js";
import { LyingNode } from "./lying_node.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { accountSecret } from "./seeds.js";

const DAY_S = 86_400;
let site, network, west, successor, near, far;

const inSite = (name) => join(site.folder, name);
const admin = (firm) => join(network.dir, "admin", `${firm}.key`);
const account = (...words) => trellis("account", ...words, "--node", network.nodes[0].api);
const refusal = (command) => command.then(assert.fail, ({ stderr }) => stderr);

before(async () => {
  site = await Site.open();
  Object.assign(process.env, await slowClock(site, -31 * DAY_S, { onceThereIs: inSite("a-month-later") }));
  network = await startNetwork(site);
  [near, far] = await Promise.all([0, 0].map((place) => LyingNode.before(site, network.nodes[place])));
  west = new Firm(site, network, "west", sqliteFile(site, "west"));
  successor = new Firm(site, network, "heir.north", sqliteFile(site, "heir.north"), { nodes: [near.url, far.url] });
  await Promise.all([west.setUp([]), successor.setUp([west])]);
});
after(() => site?.close());

test("a sponsor cannot open a gateway's address for a key of its own", async () => {
  const [folder, key] = [inSite("unopened"), inSite("admins-own.key")];
  const said = await trellis("gateway", "init", folder, "--network", network.hash, "--firm", "east", "--node", network.nodes[0].api);
  const word = said.match(/--gateway-key (\w+)/)[1].slice(0, -64) + (await trellis("key", "new", key)).trim();
  await trellis("gateway", "certify", "--network", network.hash, "--firm", "east", "--gateway-key", word, "--key", admin("east"), "--out", inSite("own.json"));
  const mandate = { network: network.hash, ...JSON.parse(await readFile(inSite("own.json"))).account };
  await writeFile(inSite("mandate.json"), JSON.stringify(mandate));
  assert.match(await refusal(account("open", inSite("mandate.json"), "--key", key)), /keeps that address for another/);
});

test("`wind-up` does not call the account of a robbed firm settled", async () => {
  const robbed = new Firm(site, network, "south", sqliteFile(site, "south"));
  await robbed.setUp([]);
  await Promise.all([robbed.addCustomer("ann", {}, { USD: "100" }), robbed.addCustomer("bea")]);
  await eventually("the money is in the account", async () => (await robbed.account()).balances.length === 1);
  await robbed.gateways[0].kill();
  const thief = (await network.wallet("new", "thief")).address;
  await writeFile(inSite("stolen.key"), accountSecret(robbed.dir), { mode: 0o600 });
  await account("empty", (await robbed.account()).address, "--to", thief, "--key", inSite("stolen.key"));
  await writeFile(inSite("claims.csv"), `id,address\nbea,${thief}`);
  await trellis("gateway", "token", robbed.config, "liquidator", "pay");
  assert.match(await refusal(trellis("gateway", "wind-up", robbed.config, inSite("claims.csv"), "--token", "liquidator")), /still owed 100.00 USD/);
});

test("a gateway whose certificate a new admin key has revoked fails /ready until it is certified again", async () => {
  const [{ url }] = successor.gateways;
  const next = (await trellis("key", "new", admin("next"))).trim();
  await trellis("trust", "propose", "--node", network.nodes[0].api, "--firm", "north", "--rotate-admin", next, "--key", admin("north"), "--key", admin("next"));
  await eventually("/ready names the cause", async () => /not signed by the admin key/.test((await http(`${url}/ready`)).body.message));
  await successor.certify(successor.gatewayKey, "next");
  successor.gateways[0].signal("SIGHUP");
  await successor.ready();
});

test("30 days after its notice, a quorum of admins frees the money of a firm whose only seed is lost, and not of one that runs", async () => {
  await west.addCustomer("ann", {}, { USD: "100", KES: "7" });
  await successor.addCustomer("estate");
  await eventually("the money is in the account", async () => (await west.account()).balances.length === 2);
  await west.gateways[0].kill();
  await rm(join(west.dir, "seed.key"));

  const [key, file] = [inSite("new.key"), inSite("recovery.json")];
  const holder = ["--holder", (await trellis("key", "new", key)).trim()];
  const [lost, running] = [(await west.account()).address, (await successor.account()).address];
  const draft = (address, by, firms, ...more) => account("recovery", "draft", address, "--firms", firms, "--delay-minutes", "0", "--key", admin(by), "--out", file, ...more);
  // North's admin key is "next" by now.
  async function pass(address, by, ...more) {
    await draft(address, by, "west,north,east", ...more);
    assert.match(await refusal(account("recovery", "send", file)), /yet to sign/);
    for (const signer of [...["west", "next", "east"].map(admin), ...(more.length > 0 ? [key] : [])]) {
      const shown = await trellis("account", "recovery", "sign", file, "--key", signer);
      assert.ok(shown.includes(address) && shown.includes(more.length > 0 ? holder[1] : "gives notice"), shown);
    }
    return account("recovery", "send", file);
  }
  assert.match(await refusal(draft(lost, "west", "west")), /quorum/);
  for (const more of [[], holder]) assert.match(await refusal(draft(lost, "next", "north,east,south", ...more)), /sponsors the account/);
  await pass(lost, "west");
  await pass(running, "next");
  assert.match(await refusal(pass(lost, "west", ...holder)), /needs a notice/);
  const noticed = (await successor.account()).basis.count;
  await eventually("the running gateway has raised an alarm", async () => (await successor.call("GET", "/v1/status")).alarms > 0);

  // Its quickest node shows the accounts as they were (bug 1343).
  const stale = JSON.stringify((await http(`${network.nodes[0].api}/v1/sealed-accounts?firm=north`)).body);
  [near.lie, far.lie] = [() => stale, () => sleep(1_000)].map((lie) => ({ "sealed-accounts": lie }));
  await writeFile(inSite("a-month-later"), "");
  await eventually("the running gateway has objected", async () => (await successor.account()).basis.count > noticed);
  near.lie = far.lie = {};
  await eventually("a month has passed", async () => (await http(`${network.nodes[0].api}/v1/network`)).body.close_time_ms > Date.now() + 30 * DAY_S * 1_000);
  assert.match(await refusal(pass(running, "next", ...holder)), /needs a notice/);
  assert.match(await pass(lost, "west", ...holder), /^Ledger \d+ gives ALL THE MONEY/);

  const empty = () => account("empty", lost, "--to", successor.customers.get("estate"), "--key", key);
  assert.match(await empty(), /paid 100.00 USD\npaid 7.00 KES/);
  assert.match(await empty(), /holds nothing/);
  await eventually("the successor has it", async () => Object.keys(await successor.balances("estate")).length === 2);
  assert.deepEqual(await successor.balances("estate"), { USD: "100.00", KES: "7.00" });
});

knownBug(1350, test)("an account whose gateway has objected shows no open notice", async () => {
  assert.equal((await successor.account()).open_entries, 0);
});
