// The genesis: docs/protocol.md, section 5.

import { type Hex, type Value, amount, decode, encode, hash, hex32, list, struct, text, u64, u8 } from "./codec.js";
import { type Rulebook, charter, withFreezable } from "./rulebook.js";
import { trustMap } from "./trust.js";

const genesis = struct({
  name: text,
  close_time_ms: u64,
  charter,
  assets: list(withFreezable(struct({ code: text, decimals: u8, issuer: hex32, supply: amount }))),
  map: trustMap,
  output_count: u64,
  chunks: list(hex32),
});

export type Genesis = Value<typeof genesis>;

/** From the bytes that a node serves at /v1/genesis. */
export function decodeGenesis(bytes: Uint8Array): Genesis {
  return decode(genesis, bytes);
}

/** The network's identity. */
export function networkOf(document: Genesis): Hex {
  return hash("genesis", encode(genesis, document));
}

/** The rules that the network started with. */
export function firstRulebook({ charter, assets }: Genesis): Rulebook {
  const rules = assets.map(({ supply: _supply, issuer, ...rest }) => ({
    ...rest,
    issuer: { need: 1, keys: [issuer] },
  }));
  return { charter, assets: rules, junk: { growth_per_s: 0, growth_burst: 0, min_amounts: [] } };
}
