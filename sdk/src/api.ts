// The parts of the HTTP API's JSON that the SDK reads. Amounts are strings of digits there.

import type { Hex } from "./codec.js";

/** A node's final answer. `rejected` and `expired` both mean that the payment was never applied, and never will be. */
export type Outcome =
  | { status: "confirmed"; ledger: number; first_output: number }
  | { status: "rejected"; rejection: { reason: string; input?: number }; message: string }
  | { status: "expired" };

export type Answer = { id: Hex; as_of: number | null } & (
  Outcome | { status: "pending" | "unknown" } | { status: "try_later"; reason?: string }
);

export interface ApiError {
  code: string;
  retry: boolean;
  message: string;
}

export interface Tip {
  as_of: number;
  close_time_ms: number;
  network: Hex;
}

export interface OutputInfo {
  number: number;
  owner: string;
  asset: number;
  amount: string;
}

/** A page of an address's outputs, from the largest down. */
export interface LargestOutputs {
  as_of: number;
  outputs: OutputInfo[];
  /** The total of the outputs that come after these. */
  remaining: string;
  next: string | null;
}

export type OutputReply = { as_of: number } & (
  { status: "unspent"; output: OutputInfo } | { status: "spent" | "not_yet" }
);

/** What one payment did to one address. Change counts as received. */
export interface HistoryEntry {
  cursor: string;
  ledger: number;
  close_time_ms: number;
  /** Null for what the genesis gave. */
  payment: Hex | null;
  reference: Hex;
  movements: { asset: number; spent: string; received: string }[];
}

export function outcomeOf(answer: Answer): Outcome | undefined {
  const { id: _id, as_of: _asOf, ...rest } = answer;
  return ["confirmed", "rejected", "expired"].includes(rest.status) ? (rest as Outcome) : undefined;
}

export function isUnspentAs(reply: OutputReply, owner: string, asset: number, amount: string): boolean {
  const held = reply.status === "unspent" ? reply.output : undefined;
  return held?.owner === owner && held.asset === asset && held.amount === amount;
}
