// Keys, signatures and addresses: docs/protocol.md, section 1.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bech32m, hex } from "@scure/base";
import type { Hex } from "./codec.js";
import { check } from "./error.js";

export function addressOf(key: Hex): string {
  return bech32m.encode("trl", bech32m.toWords(hex.decode(key)));
}

export function keyOf(address: string): Hex {
  const words = bech32m.decodeUnsafe(address)?.words;
  const key = hex.encode((words && bech32m.fromWordsUnsafe(words)) || new Uint8Array());
  const isExact = key.length === 64 && addressOf(key) === address.toLowerCase();
  check(isExact, "malformed", `${address} is mistyped, or is no Trellis address; copy it again`);
  return key;
}

export function verifies(key: Hex, digest: Hex, signature: Hex): boolean {
  try {
    return ed25519.verify(hex.decode(signature), hex.decode(digest), hex.decode(key), { zip215: true });
  } catch {
    return false;
  }
}

export class Key {
  readonly address: string;
  readonly #seed: Uint8Array;

  /** `seed` is 32 secret bytes, as they are or in hexadecimal. */
  constructor(seed: Uint8Array | Hex) {
    this.#seed = typeof seed === "string" ? hex.decode(seed) : seed.slice();
    this.address = addressOf(hex.encode(ed25519.getPublicKey(this.#seed)));
  }

  static generate(): Key {
    return new Key(crypto.getRandomValues(new Uint8Array(32)));
  }

  /** Whoever has this has the money. */
  exportSeed(): Hex {
    return hex.encode(this.#seed);
  }

  sign(digest: Hex): Hex {
    return hex.encode(ed25519.sign(hex.decode(digest), this.#seed));
  }
}
