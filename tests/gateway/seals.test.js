// A gateway believes only what seals prove. Here its only node is behind a proxy that lies, and the trust map changes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";

let site, network, firm;
/** Each may replace a reply's body. `lies` counts those that did. */
let [liar, lies] = [{}, 0];

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { max_lifetime_ms: 16_000 } });
  const port = site.ports(1);
  const proxy = createServer((request, reply) => relay(request, reply).catch(() => reply.destroy()));
  await once(proxy.listen(port, "127.0.0.1").unref(), "listening");
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [`http://127.0.0.1:${port}`] });
  await firm.setUp([]);
});
after(() => site?.close());

async function relay(request, reply) {
  const route = request.url.split("?")[0].split("/").at(-1);
  const [body, abort] = [request.method === "POST" ? await buffer(request) : undefined, new AbortController()];
  reply.on("close", () => abort.abort());
  if (liar.instead?.[route]) return lies++, reply.end(liar.instead[route]());
  const headers = body && { "content-type": request.headers["content-type"] };
  const real = await fetch(network.nodes[0].api + request.url, { method: request.method, body, headers, signal: abort.signal });
  reply.writeHead(real.status, { "content-type": real.headers.get("content-type") });
  if (route === "stream") for await (const chunk of real.body) reply.write(chunk);
  const bytes = Buffer.from(await real.arrayBuffer());
  const told = (real.ok && liar[route]?.(bytes)) || bytes;
  lies += told !== bytes;
  reply.end(told);
}

/** `change` gets the seals and the early seals in one list. */
const withSeals = (change) => (bytes) => {
  const { seals, early_seals = [], ...rest } = JSON.parse(bytes);
  const told = change([...early_seals.map((seal) => ({ ...seal, isEarly: true })), ...seals]);
  const those = (early) => told.filter(({ isEarly = false }) => isEarly === early).map(({ signer, signature }) => ({ signer, signature }));
  return JSON.stringify({ ...rest, seals: those(false), early_seals: those(true) });
};
const LIARS = {
  "too few seals": { seals: withSeals((seals) => seals.slice(0, 2)) },
  "one seal many times": { seals: withSeals((seals) => seals.map(() => seals[0])) },
  "forged seals": { seals: withSeals((seals) => seals.map((seal) => ({ ...seal, signature: seals[0].signature }))) },
  "early seals as seals, and seals as early ones": { seals: withSeals((seals) => seals.map((seal) => ({ ...seal, isEarly: !seal.isEarly }))) },
  "a body that pays more": {
    raw(bytes) {
      const place = bytes.indexOf(Buffer.from(new BigUint64Array([123_456n]).buffer));
      return place >= 0 && Buffer.from(bytes).fill(1, place + 3, place + 4);
    },
  },
};

for (const [number, [name, lying]] of Object.entries(LIARS).entries()) {
  test(`a deposit shown with ${name} is not credited until the node tells the truth`, async () => {
    const address = await firm.addCustomer(`c${number}`);
    liar = lying;
    const { ledger } = await firm.deposit(address, "1234.56", "USD");
    lies = 0;
    await eventually("the gateway has heard the lie again and again", () => lies >= (lying.seals ? 100 : 5));
    // True seals show the gateway that its books are behind, so it then gives no balance at all.
    const { body } = await firm.send("GET", `/v1/customers/c${number}/balances`);
    assert.deepEqual(body.balances ?? body.code, lying.seals ? [] : "try_later");
    assert.ok((await firm.call("GET", "/v1/status")).ledger < ledger);
    liar = {};
    assert.equal(await eventually("it is credited", async () => (await firm.balances(`c${number}`)).USD), "1234.56");
  });
}

test("a ledger takes the gateway one request for its proof", async () => {
  const [address, asked] = [await firm.addCustomer("counted"), []];
  liar = { seals: (bytes) => void asked.push(JSON.parse(bytes).header.sequence) };
  while (new Set(asked).size < 30) await firm.deposit(address, "0.01", "USD");
  liar = {};
  assert.ok(asked.length < 45, `it asked for ${asked}`);
});

test("a node holds a request for a proof until the ledger has closed and a quorum has signed it", async () => {
  const [address, { api }] = [await firm.addCustomer("awaited"), network.nodes[0]];
  const next = (await (await fetch(`${api}/v1/ledgers/latest`)).json()).header.sequence + 2;
  const ask = async (sequence, query) => (await fetch(`${api}/v1/ledgers/${sequence}/seals?${query}`)).json();
  assert.equal((await ask(next + 1_000, "firm=north&wait_ms=50")).code, "not_yet");
  const asked = ask(next, "firm=north&wait_ms=60000");
  while ((await firm.deposit(address, "0.01", "USD")).ledger < next);
  const { header, seals, early_seals = [] } = await asked;
  assert.equal(header.sequence, next);
  assert.ok(new Set([...seals, ...early_seals].map(({ signer }) => signer)).size >= 3);
  assert.equal((await ask(next, "")).early_seals, undefined);
});

test("a node's word that a payment is confirmed counts for nothing, and its key pays once when the node passes payments on again", async () => {
  await firm.addCustomer("payer", {}, { USD: "5" });
  await firm.addCustomer("payee");
  await eventually("the deposit is swept", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
  const answer = { id: "00".repeat(32), as_of: 1, status: "confirmed", ledger: 1, first_output: 0 };
  liar = { instead: { submissions: () => `${JSON.stringify({ index: 0, answer })}\n` } };
  const request = { from: "payer", to: "payee", amount: "5", asset: "USD" };
  const send = () => firm.send("POST", "/v1/payments", request, { key: "swallowed" });
  const isGivenUp = async () => /appends_given_up_total [1-9]/.test(await firm.call("GET", "/metrics"));
  do assert.equal((await send()).body.code, "try_later");
  while (!(await isGivenUp()));
  assert.deepEqual([await firm.balances("payer"), await firm.balances("payee")], [{ USD: "5.00" }, {}]);
  liar = {};
  assert.equal((await firm.settle("/v1/payments", request, { key: "swallowed" })).status, "confirmed");
  assert.equal((await firm.settle("/v1/payments", request)).code, "insufficient_funds");
  assert.deepEqual(await firm.balances("payee"), { USD: "5.00" });
});

test("it follows a change of the trust map, also across a restart", async () => {
  const mapNow = async () => (await (await fetch(`${network.nodes[0].api}/v1/ledgers/latest`)).json()).header.trust_map;
  const [before, admin] = [await mapNow(), join(network.dir, "admin/north.key")];
  const nextFile = join(network.dir, "admin/next.key");
  const next = (await trellis("key", "new", nextFile)).trim();
  await trellis("trust", "propose", "--node", network.nodes[0].api, "--firm", "north", "--key", admin, "--key", nextFile, "--rotate-admin", next);
  assert.notEqual(await mapNow(), before);
  await firm.addCustomer("after-change", {}, { USD: "1" });
  await firm.gateways[0].kill();
  await firm.certify(firm.gatewayKey, "next");
  firm.gateways[0].start();
  await firm.ready();
  await firm.addCustomer("after-restart", {}, { USD: "1" });
  assert.equal((await firm.reconcile()).exitCode, 0);
});
