// An exchange is one payment made of two legs, each one party's inputs and what it pays out of them. Each party signs
// for the inputs of its own leg alone, so the other cannot spend one of its outputs by listing it.
//
// Whoever signs first must keep its outputs until the expiry, whatever the other does. A desk serves many, so it signs last.

import { hex } from "@scure/base";
import type { Account } from "./account.js";
import type { Hex } from "./codec.js";
import { TrellisError, check } from "./error.js";
import { keyOf, verifies } from "./keys.js";
import type { Network } from "./network.js";
import { type Terms, describe } from "./order.js";
import { type Payment, checkLength, decodePayment, encodePayment } from "./payment.js";

/** How to reach the other party's wallet: its methods of the same names, with the key and orders that were agreed. */
export interface Counterparty {
  offer(draft: Uint8Array): Promise<Uint8Array>;
  countersign(signed: Uint8Array): Promise<unknown>;
}

/** Gives up at about the leg's expiry. Nothing is signed yet, so its outputs can then be used again. */
export async function askForOffer(counterparty: Counterparty, leg: Payment, network: Network): Promise<Payment> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expiry = new Promise<never>((_, reject) => {
    const silent = new TrellisError("unavailable", "the other party made no offer before the draft's expiry");
    timer = setTimeout(reject, network.genesis.charter.max_lifetime_ms / 2, silent);
  });
  try {
    return decodePayment(await Promise.race([counterparty.offer(encodePayment(leg)), expiry]));
  } finally {
    clearTimeout(timer);
  }
}

/** With a bad signature on it, a payment would never get a final answer. */
export function checkSignedByOthers(id: Hex, { signers, signatures }: Payment, own: string): void {
  const isSigned = (signer: string, place: number) =>
    signer === own || verifies(keyOf(signer), id, signatures[place] ?? "");
  check(signers.every(isSigned), "unfair", "the other party has not signed the payment");
}

/** The first leg sets the expiry and the reference. */
export function joinLegs(first: Payment, second: Payment, network: Network): Payment {
  const latestMs = second.expiryMs + network.genesis.charter.max_lifetime_ms / 2;
  check(first.expiryMs <= latestMs, "unfair", "the draft's expiry would tie this wallet's money up for too long");
  check(first.signers.length === 1, "unfair", "the other party's side must have one signer");
  const inputs = [...first.inputs, ...second.inputs];
  const whole: Payment = {
    ...first,
    inputs,
    outputs: [...first.outputs, ...second.outputs],
    signers: [...first.signers, ...second.signers],
    spans: [
      { start: 0, end: first.inputs.length },
      { start: first.inputs.length, end: inputs.length },
    ],
    keySets: [...(first.keySets ?? []), ...(second.keySets ?? [])],
    signatures: [],
  };
  checkLength(whole);
  return whole;
}

/** A payment has one reference, which the first leg sets. A wallet finds its orders by it after a restore. */
export function checkReference(draft: Payment, { reference }: Terms): void {
  const agrees = reference.length === 0 || hex.encode(reference) === hex.encode(draft.reference);
  check(agrees, "unfair", "the draft's reference is not that of this wallet's order");
}

/** The terms of the first leg, with the reference of whichever order has one. */
export function firstLegOf(gives: Terms, wants: Terms): Terms {
  const [reference = gives.reference, other = reference] = [gives.reference, wants.reference].filter((it) => it.length);
  check(
    hex.encode(reference) === hex.encode(other),
    "malformed",
    "an exchange has one reference; give both orders the same, or one of them none",
  );
  return { ...gives, reference };
}

/** What was added to `own` to make `whole`. */
export function otherLeg(whole: Payment, own: Payment): Payment {
  check(!whole.accountAction, "unfair", "the other party made the payment an action of a settlement account");
  const part = (cut: <T>(items: T[], length: number) => T[]): Payment => ({
    ...whole,
    inputs: cut(whole.inputs, own.inputs.length),
    outputs: cut(whole.outputs, own.outputs.length),
    signers: cut(whole.signers, own.signers.length),
    keySets: cut(whole.keySets ?? [], own.keySets?.length ?? 0),
    spans: [],
    signatures: [],
  });
  const isKept =
    hex.encode(encodePayment(part((items, length) => items.slice(0, length)))) === hex.encode(encodePayment(own));
  const isOwnSpan = whole.spans[0]?.start === 0 && whole.spans[0].end === own.inputs.length;
  check(isKept && isOwnSpan, "unfair", "the other party changed this wallet's side of the payment");
  return part((items, length) => items.slice(length));
}

/** Throws unless `leg` pays `wants`, and takes nothing of `owner`'s. */
export async function checkLeg(
  network: Network,
  owner: string,
  accounts: Account[],
  leg: Payment,
  wants: Terms,
): Promise<void> {
  check(leg.supplyChanges.length === 0, "unfair", "the other party's side issues or redeems money");
  check(!leg.accountAction, "unfair", "the other party's side is an action of a settlement account");
  check(!leg.freezes, "unfair", "the other party's side freezes or thaws someone");
  // A set without a signer's key spends nothing, and only makes the payment unique.
  const signers = [owner, ...leg.signers].map(keyOf);
  const isJoint = leg.keySets?.some(({ keys }) => keys.some((key) => signers.includes(key)));
  check(!isJoint, "unfair", "the other party's side spends from a joint address");
  const offered = leg.outputs.map(describe);
  for (const wanted of wants.outputs.map(describe)) {
    check(offered.includes(wanted), "unfair", `the other party's side does not pay ${wanted}`);
    offered.splice(offered.indexOf(wanted), 1);
  }
  for (const input of leg.inputs) {
    // No ledger would take such a payment, and this wallet's outputs would be tied up until its expiry.
    const reply = await network.output(input);
    const isTheirs =
      reply.status === "unspent" && reply.output.owner !== owner && !accounts.some(({ purse }) => purse.holds(input));
    check(isTheirs, "unfair", `output ${input} is not known to be the other party's to spend`);
  }
}
