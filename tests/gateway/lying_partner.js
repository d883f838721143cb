// A member firm that speaks the partners' protocol by hand, and tries to take more than it trades. It follows
// docs/protocol.md, and shares no code with the gateway.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";

import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bech32m } from "@scure/base";

import { http } from "./firms.js";
import { eventually, trellis } from "./processes.js";

const [USD, KES] = [0, 1];
/** How long its payments can tie up anyone's outputs. */
const LIFE_MS = 3_000;

const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const u64 = (number) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer);
const text = (string) => bytes(u64(Buffer.byteLength(string)).subarray(0, 4), string);
const hex = (string) => Buffer.from(string, "hex");
const keyOf = (address) => bech32m.decodeToBytes(address).bytes;
const decodeQuote = (quote) => JSON.parse(Buffer.from(quote, "base64url"));

/** Ways to cheat a desk. `trade` is fair until one has changed it. `loot` is an output of the desk's that was not leased. */
export const CHEATS = {
  "passes a desk's output off as its own"(trade, loot) {
    trade.inputs.unshift(loot.number);
    trade.outputs[0].amount += BigInt(loot.amount);
    trade.spans = [0, 2, 2, trade.inputs.length];
  },
  "adds an output to the desk's span"(trade, loot) {
    trade.inputs.push(loot.number);
    trade.outputs[0].amount += BigInt(loot.amount);
    trade.spans[3]++;
  },
  "stretches the desk's span over its own inputs"(trade, loot) {
    CHEATS["passes a desk's output off as its own"](trade, loot);
    trade.spans[2] = 0;
  },
  "keeps the price"(trade) {
    trade.outputs[1].owner = trade.outputs[0].owner;
  },
};

export class LyingPartner {
  name = "west";
  /** Each theft that it has tried: its kind, and the id of the payment that would commit it. */
  thefts = [];
  /** As a desk, it can ask for the present address behind each price, which a real one would have to guess. */
  senders = new Map();
  #secret = randomBytes(32);
  #key = Buffer.from(ed25519.getPublicKey(this.#secret));
  address = bech32m.encodeFromBytes("trl", this.#key);

  async setUp(site, network) {
    const [file, port] = [join(site.folder, "liar.json"), site.ports(1)];
    const whose = ["--network", network.hash, "--firm", this.name, "--gateway-key", this.#key.toString("hex")];
    await trellis("gateway", "certify", ...whose, "--key", join(network.dir, `admin/${this.name}.key`), "--out", file);
    await network.wallet("issue", "mint", this.address, "0.01", "USD");
    Object.assign(this, { network, certificate: JSON.parse(await readFile(file)), gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] });
    this.cent = await eventually("the liar has its cent", async () => (await this.#outputs(this.address, USD))[0]);
    const server = createServer((call, reply) => this.#serve(call).then((sealed) => reply.end(JSON.stringify(sealed)), () => reply.destroy()));
    await once(server.listen(port, "127.0.0.1"), "listening");
    site.onClose(() => server.close().closeAllConnections());
  }

  /** Buys a cent's worth of shillings from the desk, and cheats. It throws if a fault gets in its way. */
  async cheat(kind, firm, gateway) {
    const ask = async (request) => {
      const body = this.#seal(bytes([0], text(firm.name)), request);
      return JSON.parse((await http(`${gateway.partnerUrl}/partner/v1`, { method: "POST", body, timeoutMs: 5_000 })).body.message).Ok;
    };
    const quote = await ask({ quote: { price: { asset: USD, units: 1 }, payee_asset: KES } });
    const leg = await ask({ lease: { quote } });
    const loot = (await this.#outputs(leg.address, KES)).findLast(({ number }) => !leg.inputs.includes(number));
    const [desk, output] = [keyOf(leg.address), (owner, asset, amount) => ({ owner, asset, amount: BigInt(amount) })];
    const inputs = [this.cent.number, ...leg.inputs];
    const outputs = [output(this.#key, KES, leg.received.units), output(desk, USD, 1), ...leg.change.map((amount) => output(desk, KES, amount))];
    const trade = { inputs, outputs, spans: [0, 1, 1, inputs.length] };
    CHEATS[kind](trade, loot);
    const body = bytes(
      [1, inputs.length, outputs.length, 0, 2, 0],
      u64(Math.min(Date.now() + LIFE_MS, decodeQuote(quote).expires_ms)),
      ...inputs.map(u64),
      ...outputs.flatMap(({ owner, asset, amount }) => [owner, [asset, 0], u64(amount)]),
      this.#key,
      desk,
      trade.spans,
    );
    await ask({ settle: { quote, payment: bytes(body, this.#signTheft(kind, body), Buffer.alloc(64)).toString("base64") } });
  }

  /** As a desk it has no shillings, so it lists the sender's own, pays the payee out of those, and keeps the rest. */
  async #serve(call) {
    const { message, signature, certificate } = await json(call);
    const { quote, lease, settle } = JSON.parse(message);
    const seal = (reply) => this.#seal(bytes([1], hex(signature)), { Ok: reply });
    if (quote) {
      const terms = { price: quote.price, received: { asset: KES, units: 1 }, expires_ms: Date.now() + LIFE_MS };
      const fields = { nonce: randomBytes(32).toString("hex"), desk: this.name, firm: certificate.firm, ...terms, tag: "00".repeat(32) };
      return seal(Buffer.from(JSON.stringify(fields)).toString("base64url"));
    }
    if (lease) {
      const { price, received } = decodeQuote(lease.quote);
      const [loot] = await this.#outputs(this.senders.get(price.units)(), KES);
      return seal({ quote: lease.quote, received, address: this.address, inputs: [loot.number], change: [`${BigInt(loot.amount) - 1n}`] });
    }
    const signed = Buffer.from(settle.payment, "base64").subarray(0, -64);
    const payment = bytes(signed, this.#signTheft("lists a sender's output as its own", signed.subarray(0, -64))).toString("base64");
    await Promise.any(this.network.nodes.map(({ api }) => http(`${api}/v1/payments`, { method: "POST", body: { payment } })));
    return seal(null);
  }

  #signTheft(kind, body) {
    const id = this.#digest("payment", body);
    this.thefts.push({ kind, id: id.toString("hex") });
    return ed25519.sign(id, this.#secret);
  }

  #seal(context, content) {
    const [message, sent_ms] = [JSON.stringify(content), Date.now()];
    const digest = this.#digest("gateway-message", text(this.name), context, u64(sent_ms), text(message));
    return { certificate: this.certificate, sent_ms, message, signature: bytes(ed25519.sign(digest, this.#secret)).toString("hex") };
  }

  #digest(domain, ...parts) {
    return bytes(blake3(bytes(hex(this.network.hash), ...parts), { key: Buffer.from(`trellis/${domain}`.padEnd(32, "\0")) }));
  }

  /** Largest first. */
  #outputs(address, asset) {
    const list = async ({ api }) => [...(await http(`${api}/v1/addresses/${address}/outputs/largest?asset=${asset}`)).body.outputs];
    return Promise.any(this.network.nodes.map(list));
  }
}
