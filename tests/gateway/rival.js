// A member firm that speaks the partners' protocol by hand, with one key for its gateway, its account and its wallet. It follows
// docs/protocol.md, and shares no code with the gateway.

import { createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { blake3 } from "@noble/hashes/blake3.js";
import { bech32m } from "@scure/base";

import { http } from "./firms.js";
import { eventually, trellis } from "./processes.js";

export const [USD, KES] = [0, 1];
export const CENT = { asset: USD, units: 1 };
/** How long its appends and its transfers last. */
const LIFE_MS = 8_000;
/** Of its latest appends, which each new one names. So they may arrive in any order. */
const NAMES = 200;

export const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
export const u64 = (number) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer);
export const hex = (string) => Buffer.from(string, "hex");
export const keyOf = (address) => Buffer.from(bech32m.decodeToBytes(address).bytes);
export const randomHex = (length) => randomBytes(length).toString("hex");
export const [u16, u32] = [2, 4].map((length) => (number) => u64(number).subarray(0, length));
const text = (string) => bytes(u32(Buffer.byteLength(string)), string);
const list = (items) => bytes(u32(items.length), ...items);
const hashOf = (domain, ...parts) => bytes(blake3(bytes(...parts), { key: Buffer.from(`trellis/${domain}`.padEnd(32, "\0")) }));
const encodeMoves = (moves) => list(moves.map(([from, to, { asset, units }]) => bytes(hex(from), [0], hex(to), u16(asset), u64(units))));

/** Those of an offer's `path`, each as its two accounts and its money. */
export const movesOf = (sender, { price, via, received, to }) => [[sender, via, price], [via, to, received]].filter(([from, onto]) => from !== onto);
export const initiation = (moves, expiryMs) => bytes([0], encodeMoves(moves), u64(expiryMs), u32(0));
export const authorization = (transfer, initiator) => bytes([1], hex(transfer), hex(initiator), u64(Date.now() + LIFE_MS));

export class Rival {
  name = "west";
  #appends = [];

  /** `setting` can be passed to another thread, for a copy. */
  constructor(setting) {
    Object.assign(this, setting, { setting });
    this.secret = createPrivateKey({ key: hex(`302e020100300506032b657004220420${this.seed}`), format: "der", type: "pkcs8" });
    this.key = createPublicKey(this.secret).export({ format: "der", type: "spki" }).subarray(-32);
    this.address = bech32m.encodeFromBytes("trl", this.key);
  }

  /** One with a certificate, and an account that holds that many `dollars`. */
  static async join(site, network, dollars) {
    const setting = { seed: randomHex(32), network: network.hash, nodes: network.nodes.map(({ api }) => api) };
    const [key, file] = [new Rival(setting).key.toString("hex"), join(site.folder, "rival.json")];
    const signed = async (...command) => {
      await trellis(...command, "--key", join(network.dir, "admin/west.key"), "--out", `${file}.${command[1]}`);
      return JSON.parse(await readFile(`${file}.${command[1]}`));
    };
    const certificate = await signed("gateway", "certify", "--network", network.hash, "--firm", "west", "--gateway-key", `${key}00${randomHex(32)}00000000${key}`);
    const { origin, mandate } = certificate.account;
    const rival = new Rival({ ...setting, certificate, tag: { admission: origin.admission, tag: origin.tag } });
    const opening = bytes([1], text("west"), u32(origin.admission), hex(origin.tag), text(mandate.name), u32(0), hex(mandate.key + mandate.admin + mandate.signature), u32(0));
    await rival.submit(rival.#act(opening));
    await eventually("the rival has an account", () => rival.state());
    await network.issue(bech32m.encodeFromBytes("trl", hex(rival.account)), dollars, "USD");
    return rival;
  }

  get account() {
    return this.accountOf(this.name, this.tag);
  }

  accountOf(firm, { admission, tag }) {
    return this.digest("account-address", text(firm), u32(admission), hex(tag)).toString("hex");
  }

  /** Its account, as the quickest node has it. */
  state() {
    const ask = async (node) => {
      const { status, body } = await http(`${node}/v1/accounts/${bech32m.encodeFromBytes("trl", hex(this.account))}`);
      return status === 200 ? (body.account ?? body) : Promise.reject(body);
    };
    return Promise.any(this.nodes.map(ask));
  }

  /** Signs one, and does not send it. `records` begins with its length. */
  async append(steps, records = list([])) {
    const { basis } = await this.state();
    const names = this.#appends.slice(-NAMES).sort(Buffer.compare);
    const append = this.#act(bytes([0], u64(basis.count), hex(basis.hash), list(names), list(steps), list([]), [0], randomBytes(32), records));
    this.#appends.push(hex(append.id).subarray(0, 8));
    return append;
  }

  submit({ payment }) {
    return Promise.any(this.nodes.map((node) => http(`${node}/v1/payments`, { method: "POST", body: { payment } })));
  }

  /** `firm` is the one that made the offer. */
  transferId({ append, place, expires_ms, binding }, initiator, moves, firm = this.name) {
    const extension = bytes(hex(append), u16(place), hex(initiator), encodeMoves(moves));
    const reference = binding ? hashOf("gateway-reference", text(firm), hex(binding)) : [];
    return this.digest("payment", [2, 0, 0, 0, 0, reference.length], u64(expires_ms), reference, u16(extension.length), extension).toString("hex");
  }

  /** Of a transfer that it has not initiated. */
  offer(path, parts) {
    return { initiator: this.tag, append: randomHex(32), place: 0, path, expires_ms: Date.now() + LIFE_MS, ...parts };
  }

  /** The way to one gateway of `firm`. `ask` gives a question's `Ok` or `Err`. */
  linkTo(firm, url, timeoutMs) {
    const seal = (message) => this.seal(bytes([0], text(firm)), message);
    const send = async (envelope) => {
      const { body } = await http(`${url}/partner/v1`, { method: "POST", body: envelope, timeoutMs });
      return body.certificate ? JSON.parse(body.message) : { Err: body };
    };
    const askAll = async (questions) => {
      const reply = await send(seal({ ask: questions }));
      return reply.Ok ?? questions.map(() => reply);
    };
    const account = async () => this.accountOf(firm, (await send(seal("hello"))).Ok.account);
    return { seal, send, askAll, account, ask: async (question) => (await askAll([question]))[0] };
  }

  seal(context, content) {
    const [message, sent_ms] = [JSON.stringify(content), Date.now()];
    const signature = this.sign("gateway-message", text(this.name), context, u64(sent_ms), text(message)).toString("hex");
    const { account: _, ...certificate } = this.certificate;
    return { certificate, sent_ms, message, signature };
  }

  sign(domain, ...parts) {
    return sign(null, this.digest(domain, ...parts), this.secret);
  }

  digest(domain, ...parts) {
    return hashOf(domain, hex(this.network), ...parts);
  }

  #act(act) {
    const body = bytes([4, 0, 0, 0, 1, 0], u64(Date.now() + LIFE_MS), this.key, u16(32 + act.length), hex(this.account), act);
    return { id: this.digest("payment", body).toString("hex"), payment: bytes(body, this.sign("payment", body)).toString("base64") };
  }
}
