// A partner's gateway hangs for longer than a payment lasts, and then answers what it had been asked.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

// Needs a calm disk: a transfer that its partner leaves open must be cancelled in the second half of its 8 s.

/** A gateway's payments last half of this. */
const LIFETIME_MS = 16_000;

let site, north, east;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site, { charter: { max_lifetime_ms: LIFETIME_MS } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  east = new Firm(site, network, "east", sqliteFile(site, "east"), { gateways: 2 });
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await north.addCustomer("ann", {}, { USD: "10" });
  await east.addCustomer("bob");
});
after(() => site?.close());

const remit = (options) => north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bob", amount: "1", asset: "USD", payee_asset: "USD" }, options);

test("a remittance is not signed with an expiry that a partner's delay has used up", async () => {
  assert.equal((await remit()).status, "confirmed");
  for (const gateway of east.gateways) gateway.signal("SIGSTOP");
  const answer = remit();
  await sleep(LIFETIME_MS / 2 + 1_000);
  for (const gateway of east.gateways) gateway.signal("SIGCONT");
  assert.equal((await answer).status, "confirmed");
  assert.equal((await north.balances("ann")).USD, "8.00");
});

// A gateway that has stood still turns requests away for a moment. Behind a link that hangs, it answers them.
test("nor does a link that hangs spend a key, even if a quote that the client never saw expires meanwhile", async () => {
  const create = (name, options) => new Firm(site, north.network, name, sqliteFile(site, `${name}-trading`), { folder: `${name}-trading`, ...options });
  const [sender, payee, port] = [create("north", { remittances: 'desk_customer = "desk"\ndefault_desk = "north"' }), create("east"), site.ports(1)];
  let cleared = Promise.resolve();
  const link = createServer((near) => {
    const far = connect(payee.gateways[0].port + 1, "127.0.0.1");
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => other.destroy());
    far.pipe(near.on("data", (bytes) => cleared.then(() => far.write(bytes))));
  });
  await once(link.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => link.close());
  await Promise.all([sender.setUp([sender, { name: "east", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]), payee.setUp([sender])]);
  await Promise.all([...["ann", "bea"].map((id) => sender.addCustomer(id, {}, { USD: "2" })), sender.addCustomer("desk", {}, { KES: "10000" }), payee.addCustomer("bob")]);
  await sender.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
  const remitBoth = async () => {
    const terms = [{ from: "ann", payee_asset: "USD" }, { from: "bea", payee_asset: "KES" }];
    const answers = await Promise.all(terms.map((own) => sender.settle("/v1/remittances", { firm: "east", to: "bob", amount: "1", asset: "USD", ...own })));
    assert.deepEqual(answers.map(({ status, code }) => status ?? code), ["confirmed", "confirmed"]);
  };
  await remitBoth();
  cleared = sleep(LIFETIME_MS / 2 + 1_000);
  await remitBoth();
});

test("an offer that a working link loses is sent again, and its remittance is paid at the first request", async () => {
  const create = (name) => new Firm(site, north.network, name, sqliteFile(site, `${name}-lossy`), { folder: `${name}-lossy` });
  const [sender, payee, port] = [create("north"), create("east"), site.ports(1)];
  let losses = 0;
  const link = createServer((near) => {
    const far = connect(payee.gateways[0].port + 1, "127.0.0.1");
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => other.destroy());
    far.pipe(near.on("data", (bytes) => (losses > 0 && bytes.includes("private") ? (losses--, near.destroy()) : far.write(bytes))));
  });
  await once(link.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => link.close());
  await Promise.all([sender.setUp([{ name: "east", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]), payee.setUp([sender])]);
  await Promise.all([sender.addCustomer("ann", {}, { USD: "2" }), payee.addCustomer("bob")]);
  await sender.call("GET", "/v1/firms/east/payees/bob");
  losses = 1;
  const { body } = await sender.send("POST", "/v1/remittances", { from: "ann", firm: "east", to: "bob", amount: "1", asset: "USD" }, { key: "once" });
  assert.deepEqual([body.status ?? body.code, losses], ["confirmed", 0]);
});

test("if the ledger is quicker than the answer of the payee's firm, every copy of the request still gets the payee's name", async () => {
  const create = (name) => new Firm(site, north.network, name, sqliteFile(site, `${name}-late`), { folder: `${name}-late` });
  const [sender, payee, port] = [create("north"), create("east"), site.ports(1)];
  const link = createServer((near) => {
    const far = connect(payee.gateways[0].port + 1, "127.0.0.1");
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => other.destroy());
    near.pipe(far.on("data", (bytes) => sleep(2_000).then(() => near.write(bytes))));
  });
  await once(link.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => link.close());
  await Promise.all([sender.setUp([{ name: "east", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]), payee.setUp([sender])]);
  await Promise.all([sender.addCustomer("ann", {}, { USD: "2" }), payee.addCustomer("bob", { name: "Bob" })]);
  const send = () => sender.settle("/v1/remittances", { from: "ann", firm: "east", to: "bob", amount: "1", asset: "USD" }, { key: "twice" });
  const [one, other, reported] = await Promise.all([send(), send(), sender.receiver.expect("payment.confirmed", () => true)]);
  assert.match(JSON.stringify(one.ivms101), /Bob/);
  assert.deepEqual([other, reported], [one, one]);
});
