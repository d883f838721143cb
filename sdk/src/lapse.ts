// What became of a payment to which a node gives no answer: it is too old, or is not fit to be sent.

import type { OutputReply, Tip } from "./api.js";
import { TrellisError } from "./error.js";
import type { Node } from "./nodes.js";
import type { Payment } from "./payment.js";

/**
 * If a ledger has closed after the payment's expiry, and one of its inputs is not spent even then, it was never applied.
 * The node's reads never go backward, so the time is read first.
 */
export async function fateByInputs(node: Node, payment: Payment): Promise<"open" | "expired" | "all_spent"> {
  if ((await node.get<Tip>("/v1/network")).close_time_ms <= payment.expiryMs) return "open";
  for (const input of payment.inputs) {
    const { status } = await node.get<OutputReply>(`/v1/outputs/${input}`);
    if (status === "unspent" || status === "not_yet") return "expired";
  }
  return "all_spent";
}

export function forgotten(): TrellisError {
  return new TrellisError(
    "forgotten",
    "none of these nodes remembers whether the payment was confirmed; list one that indexes all history, and ask again",
  );
}
