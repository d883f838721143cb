// A payment that no node will look at may yet be applied, so its inputs stay reserved. They must come free once it has an answer.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { after, describe, test } from "node:test";

import { Key } from "../../sdk/dist/src/index.js";
import { Site, startNetwork } from "../gateway/processes.js";
import { fundedKey, order, sdkWallet } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const payee = Key.generate().address;

/** A wallet with one output, whose only node has refused its first payment. `answer` stands in for the node's reply to the next. */
async function afterARefusal(answer) {
  const replies = [[400, { code: "bad_request", retry: false, message: "not today" }], ...(answer ? [[200, { index: 0, answer }]] : [])];
  const front = http.createServer((request, reply) => {
    const [status, json] = (request.method === "POST" && replies.shift()) || [];
    if (status) return reply.writeHead(status).end(`${JSON.stringify(json)}\n`);
    const { method, headers } = request;
    const relayed = http.request(network.nodes[0].api + request.url, { method, headers }, (real) => real.pipe(reply.writeHead(real.statusCode, real.headers)));
    request.pipe(relayed.on("error", () => reply.destroy()));
  });
  const port = site.ports(1);
  await once(front.listen(port, "127.0.0.1").unref(), "listening");
  const { wallet } = await sdkWallet(site, network, await fundedKey(network, "10"), [`http://127.0.0.1:${port}`]);
  await assert.rejects(wallet.pay("first", order(payee, 100n)), { kind: "unavailable" });
  return wallet;
}

describe("a wallet of the SDK whose payment was refused by every node", { timeout: 300_000 }, () => {
  after(() => site.close());

  test("can spend that payment's inputs once it has expired", async () => {
    const wallet = await afterARefusal({ status: "expired" });
    assert.equal((await wallet.pay("first", order(payee, 100n))).status, "expired");
    assert.equal((await wallet.pay("second", order(payee, 1_000n))).status, "confirmed");
  });

  test("sees that payment through before it calls itself short", async () => {
    const wallet = await afterARefusal();
    assert.equal((await wallet.pay("second", order(payee, 900n))).status, "confirmed");
    assert.equal((await wallet.pay("first", order(payee, 100n))).status, "confirmed");
  });
});
