// A node that is put back from a snapshot does not know what it has shown. So wallets tell it, and tell each node only its own word.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import { after, describe, test } from "node:test";

import { Network } from "../../sdk/dist/src/index.js";
import { Site, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const [node] = network.nodes;

/** A front for reads. Once `isRestored`, it is a node at ledger 1 that shows no money. Given a `tip`, it claims that ledger. */
async function front(protocol) {
  const it = { isRestored: false, tip: undefined, isDown: false, url: `http://127.0.0.1:${site.ports(1)}` };
  const relay = async (request, reply) => {
    const json = (status, body) => reply.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
    if (it.isDown || (it.isRestored && Number(request.headers["trellis-min-ledger"]) > 1)) {
      return json(503, { code: "try_later", retry: true, message: "it is behind" });
    }
    const real = await fetch(node.api + request.url);
    if (it.isRestored && request.url.includes("/balances")) return json(200, { as_of: 1, balances: [] });
    if (it.isRestored && ["/v1/network", "/v1/ledgers/latest"].includes(request.url)) return json(200, { ...(await real.json()), as_of: 1 });
    const headers = { "content-type": real.headers.get("content-type"), "trellis-tip": it.tip ?? real.headers.get("trellis-tip") ?? 0 };
    reply.writeHead(real.status, headers).end(Buffer.from(await real.arrayBuffer()));
  };
  const server = protocol.createServer((request, reply) => relay(request, reply).catch(() => reply.destroy()));
  await once(server.listen(new URL(it.url).port, "127.0.0.1").unref(), "listening");
  return it;
}

/** Each gives a function that reads a balance in cents, as a new run of the program. */
const READERS = {
  "the SDK": [
    http,
    async (nodes, address) => {
      let lastLedgers;
      return async () => {
        const connection = await Network.connect({ network: network.hash, nodes, firm: "north", lastLedgers });
        const balance = await connection.balance(address, 0).finally(() => connection.close());
        lastLedgers = connection.lastLedgers;
        return Number(balance);
      };
    },
  ],
  "`trellis wallet`": [
    http2,
    async (nodes, address) => {
      const wallet = await commandLineWallet(site, network, nodes);
      return async () => 100 * Number(JSON.parse((await wallet("balance", address, "--json")).out).balances[0]?.amount ?? 0);
    },
  ],
};

describe("the last ledger that a wallet saw", { timeout: 300_000 }, () => {
  after(() => site.close());

  for (const [kind, [protocol, open]] of Object.entries(READERS)) {
    for (const [promise, before, then] of [
      ["keeps a restored node from showing an older balance", {}, { isRestored: true }],
      ["keeps it from no honest node if a liar made it up", { tip: 2 ** 50 }, { isDown: true }],
    ]) {
      test(`${promise}, in ${kind}`, async () => {
        await fundedKey(network, "1");
        const [{ address }, first] = [await fundedKey(network, "5"), Object.assign(await front(protocol), before)];
        const balance = await open([first.url, node.api], address);
        assert.equal(await balance(), 500);
        Object.assign(first, then);
        assert.equal(await balance(), 500);
      });
    }
  }
});
