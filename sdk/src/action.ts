// What settlement accounts do, and the transfers between them: docs/protocol.md, section 12. The SDK only reads these.

import { hex } from "@scure/base";
import {
  type Value,
  adapt,
  amount,
  bytes,
  choice,
  decode,
  encode,
  hex32,
  hex64,
  list,
  optional,
  raw,
  struct,
  text,
  u16,
  u32,
  u64,
} from "./codec.js";
import { type Payment, address, freeze } from "./payment.js";
import { keySet } from "./rulebook.js";

/** A ledger accepts a step with any expiry, also one above 2^53. */
const anyTime = amount;

const move = struct({ from: address, to: choice({ account: address, address }), asset: u16, amount });
const step = choice({
  initiate: struct({ moves: list(move), expiryMs: anyTime, reference: bytes }),
  authorize: struct({ transfer: hex32, initiator: address, expiryMs: anyTime }),
  cancel: struct({ transfer: hex32 }),
  guard: struct({ asset: u16, sinceMs: anyTime }),
});
const append = struct({
  basis: struct({ count: u64, hash: hex32 }),
  names: list(adapt(raw(8), hex.encode, hex.decode)),
  steps: list(step),
  freezes: list(freeze),
  urls: optional(list(text)),
  recordsRoot: hex32,
  records: bytes,
});
export const origin = struct({ sponsor: text, admission: u32, tag: hex32 });
const mandate = struct({ name: text, serial: u32, key: address, admin: address, signature: hex64 });
const open = struct({ origin, mandate, urls: list(text) });
export const action = struct({ account: address, act: choice({ append, open, rekey: mandate }) });
export const transfer = struct({ append: hex32, place: u16, initiator: address, moves: list(move) });

/** An account's `append` to its log, its opening, or the replacement of its key. */
export type Action = Value<typeof action>;
/** The step at `place` of the append with the id `append`. Its expiry and reference are those of its payment. */
export type Transfer = Value<typeof transfer>;
export type Move = Value<typeof move>;

/** What a receipt proves, besides the inputs and outputs of its payment. */
export type Meaning =
  | { kind: "payment" }
  /** The ledger accepted it. That does not mean that any transfer in its steps has settled. */
  | { kind: "action"; action: Action }
  /** All its moves were made. Those to addresses are the payment's outputs. */
  | { kind: "transfer"; transfer: Transfer };

/** Only for a payment that a ledger has: anyone can write bytes that look like a transfer. */
export function meaningOf({ accountAction, keySets, oddExtension, inputs, signers }: Payment): Meaning {
  if (accountAction) return { kind: "action", action: decode(action, accountAction) };
  if (!keySets || inputs.length + signers.length > 0) return { kind: "payment" };
  // A transfer's bytes may happen to read as key sets.
  return { kind: "transfer", transfer: decode(transfer, oddExtension ?? encode(list(keySet), keySets)) };
}
