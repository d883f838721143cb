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

/** The y of each point of small order, in each of its encodings. The last bit of a key, the sign of x, makes 14 keys of them. */
const SMALL_ORDER = [
  `00${"00".repeat(31)}`,
  `01${"00".repeat(31)}`,
  ...["ec", "ed", "ee"].map((first) => `${first}${"ff".repeat(30)}7f`),
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
];

/** Refuses an address for which anyone can sign. Ledgers before protocol 3 have such addresses, so whatever only reads them must not call this. */
export function checkNeedsSecret(address: string): void {
  const y = hex.decode(keyOf(address)).map((byte, place) => (place === 31 ? byte & 0x7f : byte));
  check(!SMALL_ORDER.includes(hex.encode(y)), "malformed", `anyone can sign for ${address}; use a real key`);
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
  constructor(
    seed: Uint8Array | Hex,
    /** When it was made. A new journal must see all that the key has ever paid, and with this, a node that has forgotten older ledgers will do. */
    readonly madeMs?: number,
  ) {
    this.#seed = typeof seed === "string" ? hex.decode(seed) : Uint8Array.from(seed);
    this.address = addressOf(hex.encode(ed25519.getPublicKey(this.#seed)));
  }

  static generate(): Key {
    return new Key(crypto.getRandomValues(new Uint8Array(32)), Date.now());
  }

  /** Whoever has this has the money. */
  exportSeed(): Hex {
    return hex.encode(this.#seed);
  }

  sign(digest: Hex): Hex {
    return hex.encode(ed25519.sign(hex.decode(digest), this.#seed));
  }
}
