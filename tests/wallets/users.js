// What the tests of wallets share: a front for a node that can change its replies, and a user of the `trellis` program or of the SDK.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp } from "node:fs/promises";
import http from "node:http";
import http2 from "node:http2";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { FileJournal } from "../../sdk/dist/src/file-journal.js";
import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { TRELLIS } from "../devnet.js";
import { eventually } from "../gateway/processes.js";

/**
 * A node as its operator could run it. `lie` gets the path and the JSON of each reply to a GET, and may change the JSON.
 * The `trellis` program speaks HTTP/2 to it, and the SDK HTTP/1.1. Given a `refusal`, it answers each POST with that.
 * It does not know the route that it `lacks`. Given an `answer`, or a function for one, it says that of each payment, and passes none on.
 * It starts on each request after `delayMs`.
 */
export async function lyingNode(site, node, lie, { forSdk = false, refusal, lacks, answer, delayMs } = {}) {
  const relay = async (request, reply) => {
    if (delayMs) await sleep(delayMs);
    const body = request.method === "POST" ? await buffer(request) : undefined;
    if (body && refusal) return reply.writeHead(400, { "content-type": "application/json" }).end(JSON.stringify(refusal));
    const said = body && answer && { id: "00".repeat(32), as_of: 1, ...(typeof answer === "function" ? answer() : answer) };
    if (said) return reply.end(`${JSON.stringify(request.url.startsWith("/v1/submissions") ? { index: 0, answer: said } : said)}\n`);
    const headers = body && { "content-type": request.headers["content-type"] };
    const real = await fetch(node.api + (request.url === lacks ? "/v1/unknown" : request.url), { method: request.method, body, headers });
    let bytes = Buffer.from(await real.arrayBuffer());
    if (real.ok && !body && real.headers.get("content-type").includes("json")) {
      const [json, truth] = [JSON.parse(bytes), JSON.stringify(JSON.parse(bytes))];
      const told = lie(request.url.split("?")[0], json)?.text ?? JSON.stringify(json);
      // A reply that is not changed keeps its bytes, and so its numbers above 2^53.
      if (told !== truth) bytes = told;
    }
    reply.writeHead(real.status, { "content-type": real.headers.get("content-type") }).end(bytes);
  };
  const server = (forSdk ? http : http2).createServer((request, reply) => relay(request, reply).catch(() => reply.destroy()));
  const port = site.ports(1);
  await once(server.listen(port, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${port}`;
}

/** Runs the `trellis` program, and gives its exit code and all that it printed. */
export function program(words, options = {}) {
  return new Promise((ended) =>
    execFile(TRELLIS, words.map(String), options, (error, out, errors) => ended({ code: error?.code ?? 0, out, all: out + errors })),
  );
}

/** A wallet's folder of its own, with the devnet's keys, that asks the nodes at `urls` in that order. */
export async function commandLineWallet(site, network, urls) {
  const home = await mkdtemp(join(site.folder, "wallet-"));
  await cp(join(network.dir, "wallet/keys"), join(home, "keys"), { recursive: true });
  const wallet = (...words) => program(["wallet", "--home", home, ...words], { cwd: home });
  const connect = async (urls) => {
    const { code, all } = await wallet("connect", ...urls, "--network", network.hash, "--firm", "north");
    if (code !== 0) throw new Error(all);
  };
  await connect(urls);
  return Object.assign(wallet, { connect, home });
}

/** A new key of the SDK, whose money is one output. */
export async function fundedKey(network, amount, asset = "USD") {
  const key = Key.generate();
  await network.issue(key.address, amount, asset);
  while ((await holdings(network, key.address)) === "nothing") await sleep(50);
  return key;
}

/** A wallet of the SDK. Its journal is the same whenever it is opened for that key. */
export async function sdkWallet(site, network, key, urls) {
  const connection = await Network.connect({ network: network.hash, nodes: urls, firm: "north" });
  const journal = await FileJournal.open(join(site.folder, key.address));
  let closing;
  const close = () => (connection.close(), (closing ??= journal.close()));
  site.onClose(close);
  return { wallet: await Wallet.open(connection, key, journal), connection, close };
}

/** By the word of honest nodes, such as "12.50 USD". The node that answers may trail the one that has just confirmed a payment. */
export async function holdings(network, owner) {
  const tipOf = async ({ api }) => (await (await fetch(`${api}/v1/network`)).json()).as_of ?? 0;
  const newest = Math.max(...(await Promise.all(network.nodes.map((node) => tipOf(node).catch(() => 0)))));
  const { balances } = await eventually("a balance is up to date", () => network.wallet("balance", owner).then((it) => it.as_of >= newest && it));
  return balances.map(({ amount, asset }) => `${amount} ${asset}`).join(", ") || "nothing";
}

export const order = (address, amount, asset = 0) => ({ asset, payees: [{ address, amount }] });

/** The status of a payment, or "no answer" once the time is up. */
export function statusWithin(ms, paying) {
  return Promise.race([paying.then(({ status }) => status), sleep(ms, "no answer", { ref: false })]);
}

export { slowClock } from "../slow_clock.js";

/** A journal in memory, which can be copied at any moment. Like a table, it refuses a field for which it has no column. */
export function memoryJournal(records = new Map()) {
  return {
    records,
    copy: () => memoryJournal(structuredClone(records)),
    get: async (name) => records.get(name),
    async put(name, record) {
      const stray = Object.keys(record).find((field) => !["request", "payment", "asset", "coins", "isHalfSigned", "outcome"].includes(field));
      if (stray) throw new Error(`the journal has no column ${stray}`);
      records.set(name, structuredClone(record));
    },
    unanswered: async () => [...records].filter(([, record]) => !record.outcome),
    entries: async () => [...records],
  };
}
