// Pays through a gateway, and then through a node, with nothing but the clients generated from their documents.

import assert from "node:assert/strict";

import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import createClient from "openapi-fetch";

import type * as Gateway from "./generated/gateway.js";
import type * as Node from "./generated/node.js";

const [gatewayUrl, nodeUrl, network, seed, address] = process.argv.slice(2);
const gateway = createClient<Gateway.paths>({ baseUrl: gatewayUrl, headers: { authorization: "Bearer devnet" } });
const node = createClient<Node.paths>({ baseUrl: nodeUrl });
const query = { wait_ms: 60_000 };

const pay = (amount: string) =>
  gateway.POST("/v1/payments", {
    params: { header: { "Idempotency-Key": `typescript-${amount}` }, query },
    body: { from: "maria", to: address, amount, asset: "USD" },
  });
assert.equal((await pay("1000000")).error?.code, "insufficient_funds");
const block = (blocked: boolean) => gateway.PUT("/v1/customers/{customer}/controls", { params: { path: { customer: "maria" } }, body: { blocked } });
await block(true);
assert.equal((await pay("1")).error?.code, "blocked");
await block(false);
assert.deepEqual((await gateway.GET("/v1/reviews", { params: { query: { state: "held" } } })).data?.reviews, []);
assert.equal((await pay("3.50")).data?.status, "confirmed");

const { data: found } = await gateway.GET("/v1/payments", { params: { query: { search: "typescript-3.50", status: "confirmed" } } });
assert.deepEqual(found?.payments.map(({ amount }) => amount), ["3.50"]);

// The key that was paid now pays itself, as docs/protocol.md has it.
let held: Node.components["schemas"]["OutputInfo"] | undefined;
while (!held) held = (await node.GET("/v1/addresses/{address}/outputs", { params: { path: { address } } })).data?.outputs[0];
const expiryMs = (await node.GET("/v1/ledgers/latest")).data!.header.close_time_ms + 30_000;
const [secret, u64] = [Buffer.from(seed, "hex"), (number: number | string) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer)];
const owner = ed25519.getPublicKey(secret);
const output = [owner, u64(held.asset).subarray(0, 2), u64(held.amount)];
const body = Buffer.concat([Buffer.from([1, 1, 1, 0, 1, 0]), u64(expiryMs), u64(held.number), ...output, owner]);
const id = blake3(Buffer.concat([Buffer.from(network, "hex"), body]), { key: Buffer.from("trellis/payment".padEnd(32, "\0")) });
const payment = Buffer.concat([body, ed25519.sign(id, secret)]).toString("base64");

const { data: answer } = await node.POST("/v1/payments", { params: { query }, body: { payment } });
// The type narrows by `status`, so that `ledger` is known to be there.
if (answer?.status !== "confirmed") throw new Error(JSON.stringify(answer));
console.log(`confirmed in ledger ${answer.ledger}`);
