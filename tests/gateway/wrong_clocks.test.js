// A gateway whose clock is a little wrong gives the same final answers as any other.

import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { slowClock } from "../slow_clock.js";
import { Firm } from "./firms.js";
import { outcome, relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS, cloneOf } from "./setbacks.js";

/** These bugs show only if two steps fit into the clock's error. One round that shows them ends the test. */
const ROUNDS = 20;
/** For this long a copy's node is out of reach, unless the copy answers sooner. */
const LAG_MS = 1_500;

let site, network, north;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  await north.setUp([]);
  await Promise.all([north.addCustomer("ann", {}, { USD: "1000" }), north.addCustomer("shop")]);
});
after(() => site?.close());

/** For a firm whose gateway is yet to start. */
async function setClockBack(t, { gateways: [gateway] }, seconds, options) {
  const annex = await Site.open();
  t.after(() => gateway.kill().then(() => annex.close()));
  gateway.options.env = { ...process.env, ...(await slowClock(annex, seconds, options)) };
}

test("a copy that lags and has a slow clock denies no hold that has been answered", { timeout: 600_000 }, async (t) => {
  const link = await relayTo(site, network.nodes[0].api);
  const copy = await cloneOf(north, "copy", [link.url]);
  await setClockBack(t, copy, 4);
  copy.gateways[0].start();
  const hold = () => north.settle("/v1/holds", { from: "ann", to: "shop", amount: "1", asset: "USD" });
  for (let round = 0; round < ROUNDS; round++) {
    const { id: earlier } = await hold();
    await eventually("the copy has a new ledger", () => copy.call("GET", `/v1/holds/${earlier}`));
    const release = link.hold();
    const { id } = await hold();
    const capture = copy.send("POST", `/v1/holds/${id}/capture`, {}, { key: id });
    // In the first round it gets no ledger for as long as it may wait.
    await (round === 0 ? capture : Promise.race([capture, sleep(LAG_MS)])).finally(release);
    const { body } = await capture;
    assert.notEqual(body.code, "not_found");
  }
});

test("a fast clock at the payee's firm declines no held remittance to a payee who has not changed (bug 1704)", { timeout: 600_000 }, async (t) => {
  const east = new Firm(site, network, "east", sqliteFile(site, "east"), { compliance: 'approval_above = { USD = "1" }' });
  const south = new Firm(site, network, "south", sqliteFile(site, "south"));
  await setClockBack(t, south, -3);
  await Promise.all([east.setUp([south]), south.setUp([east])]);
  await east.addCustomer("eve", {}, { USD: "1000" });
  for (let round = 0; round < ROUNDS; round++) {
    const [key, phone] = [`pat-${round}`, `+${254_700_000_001 + round}`];
    const order = ["/v1/remittances", { from: "eve", firm: "south", to: phone, amount: "2", asset: "USD" }, { key }];
    await eventually("the payee has its number", () => south.addCustomer(key, { phone }));
    await eventually("it is held", async () => (await east.send("POST", ...order)).body.code === "held");
    const { id } = await east.receiver.expect("review.held", (it) => it.idempotency_key === key);
    await eventually("it is allowed", () => east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay }));
    assert.equal(outcome(await east.settle(...order)), "confirmed");
  }

  await t.test("nor does it pay a number's next holder", async () => {
    const order = ["/v1/remittances", { from: "eve", firm: "south", to: "+254700000001", amount: "2", asset: "USD" }, { key: "moved" }];
    await eventually("it is held", async () => (await east.send("POST", ...order)).body.code === "held");
    const { id } = await east.receiver.expect("review.held", (it) => it.idempotency_key === "moved");
    await eventually("the number has moved", () => south.addCustomer("pat-0", { phone: null }).then(() => south.addCustomer("next", { phone: order[1].to })));
    await eventually("it is allowed", () => east.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: east.tokensWithout.pay }));
    assert.equal(outcome(await east.settle(...order)), "declined");
  });
});

test("a clock that is two months ahead for a while deletes nothing from the spare copy (bug 2400)", { timeout: 600_000 }, async (t) => {
  const [west, step] = [new Firm(site, network, "west", sqliteFile(site, "west"), { keepsSpare: true }), join(site.folder, "step")];
  await setClockBack(t, west, -60 * 86_400, { onceThereIs: step });
  await west.setUp([]);
  const restore = await SETBACKS["a backup"](west);
  for (const id of ["ann", "bea", "cy"]) await west.addCustomer(id, { name: id });
  await writeFile(step, "");
  // A gateway notes that it runs once a second, as often as it prunes its copy.
  const seenMs = async () => (await west.database.query("SELECT MAX(seen_ms) AS ms FROM spares"))[0].ms;
  const firstMs = await eventually("its clock is ahead", () => seenMs().then((ms) => ms > Date.now() + 86_400_000 && ms));
  await eventually("it has had time to prune", async () => (await seenMs()) > firstMs + 2_500);
  await rm(step).then(restore).then(() => west.ready());
  assert.equal((await west.call("GET", "/v1/customers/ann")).name, "ann");
});
