// The part of a gateway's receipt that proves a payment within one firm: one record of the firm's append.

import { hex } from "@scure/base";
import type { Meaning } from "./action.js";
import { type Hex, choice, decodeStart, hash, hex32, optional, struct, u16, u64 } from "./codec.js";
import { check } from "./error.js";
import { followPath } from "./merkle.js";

export interface RecordProof {
  bytes: Hex;
  salt: Hex;
  /** The record's place among the append's `count` records. */
  index: number;
  count: number;
  path: Hex[];
}

/** The first byte of a record that moves money. */
const DEAL = 4;
const route = choice({ withinFirm: struct({}), initiation: u16, authorization: hex32 });
const dealStart = struct({ route, decidedMs: u64, deadlineMs: optional(u64) });

/** Throws unless the append that a receipt proves has this record, and came in time for it. */
export function checkRecord({ bytes, salt, index, count, path }: RecordProof, proved: Meaning, closedMs: number): void {
  const act = proved.kind === "action" ? proved.action.act : undefined;
  const root = salt.length === 64 && followPath(hash("record-leaf", hex.decode(salt + bytes)), index, count, path);
  const isIn = act && "append" in act && root === act.append.recordsRoot;
  check(isIn, "unproved", "the record is not in this append; the receipt was altered");
  const record = hex.decode(bytes);
  const deadlineMs = record[0] === DEAL ? decodeStart(dealStart, record.subarray(1)).value.deadlineMs : null;
  const isInTime = deadlineMs === null || closedMs <= deadlineMs;
  check(isInTime, "unproved", "this payment came after its request or hold had expired, and moved no money");
}
