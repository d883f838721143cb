// A partner that keeps within its share announces remittances for over two minutes, and then pays them all at once.

import assert from "node:assert/strict";
import { randomBytes, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { blake3 } from "@noble/hashes/blake3.js";
import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { Site, eventually, startNetwork, startPostgres, trellis } from "./processes.js";

/** How far ahead an announcement may expire. The default of 150 s is enough for the attack, but only on a machine that keeps up with the share. */
const LIFETIME_MS = 1_800_000;
/** Long ones count as eight requests, so the default shares at a firm's two gateways take this many in 136 s at best. */
const REMITTANCES = 34_000;

const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (number) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer);
const text = (string) => bytes(u64(Buffer.byteLength(string)).subarray(0, 4), string);
const digest = (domain, ...parts) => Buffer.from(blake3(bytes(...parts), { key: Buffer.from(`trellis/${domain}`.padEnd(32, "\0")) }));

async function goesOnAfter(t, details) {
  const site = await Site.open();
  t.after(() => site.close());
  // A partner's own validator could put them all in one ledger. This honest one spreads them over a few.
  const network = await startNetwork(site, { charter: { ledger_ms: 3_000, max_lifetime_ms: LIFETIME_MS } });
  const firm = new Firm(site, network, "north", await startPostgres(site, "north-postgres"), { gateways: 2 });
  await firm.setUp([{ name: "west", gateways: [] }]);
  const [[gateway, twin], payee] = [firm.gateways, bech32m.decodeToBytes(await firm.addCustomer("payee")).bytes];
  await firm.addCustomer("ann", {}, { USD: "10" });

  // West has one key, for its gateway and its cents.
  const node = network.nodes.find(({ firm }) => firm === "west").api;
  const [west, file, hash] = [new DirectPayer(node, network.hash, randomBytes(32).toString("hex")), join(site.folder, "west.json"), Buffer.from(network.hash, "hex")];
  await trellis("gateway", "certify", "--network", network.hash, "--firm", "west", "--gateway-key", west.owner.toString("hex"), "--key", join(network.dir, "admin/west.key"), "--out", file);
  const certificate = JSON.parse(await readFile(file));
  await network.issue(west.address, `${REMITTANCES / 100}`, "USD");
  const funds = await eventually("west has its money", async () => (await http(`${node}/v1/addresses/${west.address}/outputs`)).body.outputs[0]);
  const cents = await west.share(funds.number, Array(REMITTANCES).fill(west.owner), 1n);
  const ask = async ({ partnerUrl }, request) => {
    const [message, sent_ms] = [JSON.stringify(request), Date.now()];
    const signature = sign(null, digest("gateway-message", hash, text("west"), [0], text("north"), u64(sent_ms), text(message)), west.key).toString("hex");
    return JSON.parse((await http(`${partnerUrl}/partner/v1`, { method: "POST", body: { certificate, sent_ms, message, signature } })).body.message);
  };

  const [expires_ms, payments] = [Date.now() + LIFETIME_MS - 1_000, []];
  const announceSome = async (to) => {
    await ask(to, "key");
    while (cents.length) {
      const [cent, received] = [cents.pop(), { asset: 0, units: 1 }];
      const announce = { nonce: randomBytes(32).toString("hex"), payer: west.address, payee: "payee", received, originator: null, beneficiary: null, details, expires_ms };
      assert.ok((await ask(to, { announce })).Ok);
      const reference = digest("remittance", text("west"), text(JSON.stringify(announce))).subarray(0, 16);
      const body = bytes([1, 1, 1, 0, 1, 16], u64(expires_ms), u64(cent), payee, [0, 0], u64(1), west.owner, reference);
      payments.push(bytes(body, sign(null, digest("payment", hash, body), west.key)));
    }
  };
  await Promise.all(Array.from({ length: 32 }, (_, place) => announceSome(firm.gateways[place % 2])));
  // This only spares the test's machine the memory of a second gateway that tries the same.
  await twin.kill();

  const tip = async () => (await http(`${node}/v1/ledgers/latest`)).body.header;
  const { sequence } = await tip();
  await eventually("a ledger has just closed", async () => (await tip()).sequence > sequence);
  assert.equal(payments.length, REMITTANCES);
  const parts = Array.from({ length: Math.ceil(payments.length / 4_000) }, (_, part) => Buffer.concat(payments.slice(4_000 * part, 4_000 * (part + 1))));
  const submit = (body) => fetch(`${node}/v1/submissions?wait_ms=15000`, { method: "POST", headers: { "content-type": "application/octet-stream" }, body });
  const lines = (await Promise.all(parts.map(async (body) => (await submit(body)).text()))).join("").trim().split("\n");
  const paidIn = {};
  for (const { answer } of lines.map((line) => JSON.parse(line))) paidIn[answer.ledger ?? answer.status] = (paidIn[answer.ledger ?? answer.status] ?? 0) + 1;
  t.diagnostic(`${payments.length} were announced, and paid in the ledgers ${JSON.stringify(paidIn)}`);

  const [last, paidMs, ledger] = [(await tip()).sequence, Date.now(), async () => (await firm.call("GET", "/v1/status")).ledger];
  const hasGoneOn = await eventually("the books have gone on", async () => (await ledger()) >= last || (await sleep(500)), 300_000).catch(() => false);
  t.diagnostic(`the gateway's memory peaked at ${Math.round((await readFile(`/proc/${gateway.pid}/status`, "utf8")).match(/VmHWM:\s+(\d+)/)[1] / 1024)} MiB, and the wait for the books was ${Date.now() - paidMs} ms`);
  const complaints = (await readFile(gateway.log, "utf8")).split("\n").filter((line) => line.includes("stopped following"));
  assert.ok(hasGoneOn, `after five minutes the books are still at ledger ${await ledger()} of ${(await tip()).sequence}, and have failed ${complaints.length} times: ${complaints.at(-1)}`);
  assert.deepEqual((await firm.receiver.expect("remittance.received", () => true)).details, details);
  assert.equal((await firm.settle("/v1/payments", { from: "ann", to: "payee", amount: "1", asset: "USD" })).status, "confirmed");
}

test("the books go on after a ledger with many remittances", (t) => goesOnAfter(t, { purpose: "school fees" }));

/** Sixteen details of 243 characters, with names as long. JSON doubles each quotation mark whenever it is nested. */
const LONG_DETAILS = Object.fromEntries([..."abcdefghijklmnop"].map((letter) => [letter.padEnd(243, '"'), "".padEnd(243, '"')]));
test("the books go on after a ledger with many remittances whose details are long", (t) => goesOnAfter(t, LONG_DETAILS));
