// A back end repeats a remittance at a twin, while the gateway that has initiated its transfer has got no answer to its offer.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { beneficiaryOf, frontOf, gate, outcome } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { cloneOf } from "./setbacks.js";

// Needs a calm disk: a twin that shows no life for 1.5 s counts as gone, and a reply is told from one that waited 10 s.

let site, north, south, east, toEast;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  north = new Firm(site, network, "north", await startPostgres(site, "north"), { gateways: 2 });
  east = new Firm(site, network, "east", sqliteFile(site, "east"));
  south = new Firm(site, network, "south", sqliteFile(site, "south"));
  toEast = await frontOf(site, east);
  await Promise.all([north.setUp([toEast]), south.setUp([toEast]), east.setUp([north, south])]);
  await Promise.all([...[north, south].map((firm) => firm.addCustomer("ann", {}, { USD: "10" })), east.addCustomer("bea", { name: "Bea" })]);
});
after(() => site?.close());

const ORDER = { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD" };
const remit = async (key, gateway, firm = north) => (await firm.send("POST", "/v1/remittances", ORDER, { key, gateway })).body;
const shown = async (key, firm) => (await firm.call("GET", `/v1/payments?search=${key}`, undefined, { gateway: firm.gateways.length - 1 })).payments[0];

/** Sends it to the first gateway, and holds its offer up until `release`. */
async function leaveOpen(t, key, firm = north) {
  const [offered, released] = [gate(), gate()];
  t.after(released.open);
  t.mock.method(toEast, "handle", (envelope, passOn) => {
    if (!envelope.message.includes("private")) return passOn();
    toEast.handle.mock.restore();
    offered.open();
    return released.then(passOn);
  });
  const first = remit(key, 0, firm).catch(() => {});
  await offered;
  return { first, release: released.open, open: await eventually("its transfer is open", () => shown(key, firm)) };
}

test("a repeat at a twin cancels no transfer of a gateway that runs", async (t) => {
  const { first, release, open } = await leaveOpen(t, "slow");
  const repeat = remit("slow", 1);
  await sleep(3_000);
  release();
  assert.deepEqual([await first, await repeat].map((it) => [outcome(it), it.ledger_payment]), Array.from({ length: 2 }, () => ["confirmed", open.ledger_payment]));
});

test("nor does a repeat at a copy on another database, which cannot see whether that gateway runs", async (t) => {
  const copy = await cloneOf(south, "copy");
  t.after(() => copy.gateways[0].kill());
  copy.gateways[0].start();
  await copy.ready();
  const { first, release, open } = await leaveOpen(t, "far", south);
  const repeat = remit("far", 0, copy);
  await sleep(3_000);
  release();
  assert.deepEqual([await first, await repeat].map((it) => [outcome(it), it.ledger_payment]), Array.from({ length: 2 }, () => ["confirmed", open.ledger_payment]));
});

for (const signal of ["SIGSTOP", "SIGKILL"]) {
  test(`a repeat at a twin is paid once, without the 10 s of a silent partner, after ${signal}`, async (t) => {
    await north.ready();
    const [[gateway], earlier] = [north.gateways, await north.balances("ann")];
    const { first, release, open } = await leaveOpen(t, signal);
    gateway.signal(signal);
    const [began, paid] = [Date.now(), await remit(signal, 1)];
    const tookMs = Date.now() - began;
    t.diagnostic(`it took ${tookMs} ms`);
    release();
    if (signal === "SIGSTOP") gateway.signal("SIGCONT");
    assert.deepEqual([outcome(paid), beneficiaryOf(paid), paid.ledger_payment === open.ledger_payment], ["confirmed", "Bea", false]);
    assert.ok(tookMs < 8_000, `it took ${tookMs} ms`);
    await first;
    const { balances } = await north.call("GET", "/v1/customers/ann/balances", undefined, { gateway: 1 });
    assert.equal(earlier.USD - balances.find((it) => it.asset === "USD").amount, 1);
  });
}
