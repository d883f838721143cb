// The genesis: docs/protocol.md, section 5.

import {
  type Hex,
  type Value,
  amount,
  decode,
  encode,
  hash,
  hex32,
  list,
  struct,
  text,
  u32,
  u64,
  u8,
} from "./codec.js";
import { trustMap } from "./trust.js";

const genesis = struct({
  name: text,
  close_time_ms: u64,
  charter: struct({
    ledger_ms: u64,
    safety_margin: u32,
    liveness_margin: u32,
    max_lifetime_ms: u64,
    max_ledger_bytes: u64,
    max_firm_bytes: u64,
    max_open_slots: u32,
  }),
  assets: list(struct({ code: text, decimals: u8, issuer: hex32, supply: amount })),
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
