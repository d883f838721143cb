// A key that pays through a node's own API, as docs/protocol.md has it.

import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { blake3 } from "@noble/hashes/blake3.js";
import { bech32m } from "@scure/base";

import { http } from "./firms.js";

const OUTPUTS_IN_A_PAYMENT = 250;

export class DirectPayer {
  constructor(node, network, seed, lifetimeMs = 30_000) {
    const key = createPrivateKey({ key: Buffer.from(`302e020100300506032b657004220420${seed}`, "hex"), format: "der", type: "pkcs8" });
    const owner = createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32);
    Object.assign(this, { node, network, lifetimeMs, key, owner, address: bech32m.encode("trl", bech32m.toWords(owner), 90) });
  }

  /** Spends one output of USD, and returns the number of the first that it makes. */
  async pay(input, outputs) {
    const u64 = (number) => Buffer.from(new BigUint64Array([BigInt(number)]).buffer);
    const made = outputs.flatMap(([owner, amount]) => [owner, Buffer.alloc(2), u64(amount)]);
    const body = Buffer.concat([Buffer.from([1, 1, outputs.length, 0, 1, 0]), u64(Date.now() + this.lifetimeMs), u64(input), ...made, this.owner]);
    const id = blake3(Buffer.concat([Buffer.from(this.network, "hex"), body]), { key: Buffer.from("trellis/payment".padEnd(32, "\0")) });
    const payment = Buffer.concat([body, sign(null, id, this.key)]).toString("base64");
    for (; ; await sleep(200)) {
      const { body: answer } = await http(`${this.node}/v1/payments?wait_ms=30000`, { method: "POST", body: { payment } });
      if (answer.status === "confirmed") return answer.first_output;
      if (!answer.retry && !["pending", "try_later"].includes(answer.status)) throw new Error(JSON.stringify(answer));
    }
  }

  /** Shares out an output of `amount` for each of `owners`, and returns their outputs' numbers. */
  async share(input, owners, amount) {
    let size = 1;
    while (size * OUTPUTS_IN_A_PAYMENT < owners.length) size *= OUTPUTS_IN_A_PAYMENT;
    const groups = Array.from({ length: Math.ceil(owners.length / size) }, (_, place) => owners.slice(place * size, (place + 1) * size));
    const first = await this.pay(input, groups.map((group) => [size > 1 ? this.owner : group[0], amount * BigInt(group.length)]));
    if (size === 1) return owners.map((_, place) => first + place);
    const shared = [];
    for (let place = 0; place < groups.length; place += 8) {
      shared.push(...(await Promise.all(groups.slice(place, place + 8).map((group, more) => this.share(first + place + more, group, amount)))));
    }
    return shared.flat();
  }
}
