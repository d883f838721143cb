// The holder of a settlement account, for tests. The SDK itself writes no actions.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { action, origin, transfer } from "../src/action.js";
import { encode, hash, hex32, struct, text, u32 } from "../src/codec.js";
import { type Action, Key, type Move, type Network, type Payment, addressOf, paymentId } from "../src/index.js";
import { address } from "../src/payment.js";

const ZEROS = "00".repeat(32);
const EMPTY = { inputs: [], outputs: [], supplyChanges: [], spans: [], reference: new Uint8Array(), signatures: [] };

export class Holder {
  readonly key = Key.generate();
  readonly address: string;
  readonly #origin;

  constructor(
    private readonly network: Network,
    sponsor: string,
  ) {
    this.#origin = { sponsor, admission: 0, tag: ZEROS };
    const located = encode(struct({ network: hex32, origin }), { network: network.id, origin: this.#origin });
    this.address = addressOf(hash("account-address", located));
  }

  /** Gives the opening's id. */
  async open(devnet: string): Promise<string> {
    const admin = new Key((await readFile(`${devnet}/admin/${this.#origin.sponsor}.key`, "utf8")).trim());
    const terms = { name: "tested", serial: 0, key: this.key.address };
    const signed = struct({ account: address, name: text, serial: u32, key: address });
    const signature = admin.sign(hash("account-mandate", encode(signed, { account: this.address, ...terms })));
    const mandate = { ...terms, admin: admin.address, signature };
    return this.#send(await this.#draft({ open: { origin: this.#origin, mandate, urls: [] } }));
  }

  /** The unsigned first append of its log, which initiates one transfer, and has as many records as nearly fit. */
  async draftPayout(moves: Move[]): Promise<Payment> {
    const initiate = { moves, expiryMs: BigInt(await this.network.expiryMs()), reference: new Uint8Array() };
    const rest = { names: [], freezes: [], urls: null, recordsRoot: ZEROS, records: new Uint8Array(60_000) };
    return this.#draft({ append: { basis: { count: 0, hash: ZEROS }, steps: [{ initiate }], ...rest } });
  }

  /** Gives the ids of the append and of its transfer. */
  async payOut(moves: Move[]): Promise<{ append: string; transfer: string }> {
    const append = await this.#send(await this.draftPayout(moves));
    const proved = await this.network.receipt(append);
    assert(proved.kind === "action" && "append" in proved.action.act);
    const [step] = proved.action.act.append.steps;
    assert(step && "initiate" in step);
    const written: Payment = {
      ...EMPTY,
      expiryMs: Number(step.initiate.expiryMs),
      outputs: moves.flatMap(({ to, asset, amount }) => ("address" in to ? { owner: to.address, asset, amount } : [])),
      signers: [],
      keySets: [],
      oddExtension: encode(transfer, { append, place: 0, initiator: this.address, moves }),
    };
    return { append, transfer: paymentId(this.network.id, written) };
  }

  async #draft(act: Action["act"]): Promise<Payment> {
    const accountAction = encode(action, { account: this.address, act });
    return { ...EMPTY, expiryMs: await this.network.expiryMs(), signers: [this.key.address], accountAction };
  }

  async #send(draft: Payment): Promise<string> {
    const id = paymentId(this.network.id, draft);
    assert.equal((await this.network.send({ ...draft, signatures: [this.key.sign(id)] })).status, "confirmed");
    return id;
  }
}
