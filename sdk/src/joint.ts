// Joint addresses, which take several keys to spend from: docs/protocol.md, section 2.

import { hex } from "@scure/base";
import { sum } from "./amount.js";
import type { LargestOutputs } from "./api.js";
import { encode, hash } from "./codec.js";
import { check } from "./error.js";
import { type Key, addressOf, checkNeedsSecret, keyOf } from "./keys.js";
import type { Network } from "./network.js";
import { type Order, termsOf } from "./order.js";
import { MAX_PARTS, type Payment, signPayment } from "./payment.js";
import { type KeySet, keySet } from "./rulebook.js";

const MAX_KEYS = 16;

/** `need` of the keys with these addresses, which may come in any order. */
export function keySetOf(need: number, addresses: string[]): KeySet {
  addresses.forEach(checkNeedsSecret);
  const keys = [...new Set(addresses.map(keyOf))].sort();
  const isSound = keys.length === addresses.length && keys.length <= MAX_KEYS && need >= 1 && need <= keys.length;
  check(isSound, "malformed", `a key set has up to ${MAX_KEYS} different keys, and needs from one to all of them`);
  return { need, keys };
}

/**
 * Two equal orders could be one payment, and the senders of both be told that it was confirmed. This set only tells them apart.
 * Its key does not sign, so it spends nothing.
 */
export function uniqueKeySet(): KeySet {
  return { need: 1, keys: [hex.encode(crypto.getRandomValues(new Uint8Array(32)))] };
}

export function jointAddress(set: KeySet): string {
  return addressOf(hash("joint-address", encode(keySet, set)));
}

/**
 * An unsigned payment of `order` from the joint address of `from`. Each of `signers` adds to it with `signJoint`, and
 * `network.send` delivers it. Keep the signed bytes until they have a final answer, and draft no replacement before then.
 */
export async function draftJoint(network: Network, from: KeySet, signers: string[], order: Order): Promise<Payment> {
  [from, signers] = [structuredClone(from), [...signers]];
  const isMet = from.keys.filter((key) => signers.map(keyOf).includes(key)).length >= from.need;
  check(isMet, "malformed", `the signers must include ${from.need} of the joint address's keys`);
  const [owner, { asset, outputs, reference }] = [jointAddress(from), termsOf(order)];
  for (const { owner } of outputs) checkNeedsSecret(owner);
  const { as_of } = await network.tip();
  const least = BigInt((await network.updateRulebook()).junk.min_amounts[asset] || 1);
  const tooSmall = `the network allows no output of less than ${least} units of asset ${asset}`;
  check(
    outputs.every(({ amount }) => amount >= least),
    "malformed",
    tooSmall,
  );
  const held = await network.nodes.ask(async (node) => {
    const page = await node.get<LargestOutputs>(
      `/v1/addresses/${owner}/outputs/largest?asset=${asset}&limit=${MAX_PARTS}`,
    );
    check(page.as_of >= as_of, "unavailable", "its indexes lag");
    return page.outputs;
  });
  const inputs: number[] = [];
  let change = -sum(outputs);
  for (const { number, amount } of held) {
    if (change === 0n || change >= least) break;
    inputs.push(number);
    change += BigInt(amount);
  }
  check(change >= 0n, "insufficient", `one payment from the joint address is ${-change} units of asset ${asset} short`);
  check(change === 0n || change >= least, "insufficient", `the change would be too small: ${tooSmall}`);
  const spanOf = (signer: string) => ({ start: 0, end: from.keys.includes(keyOf(signer)) ? inputs.length : 0 });
  return {
    expiryMs: await network.expiryMs(),
    inputs,
    outputs: change > 0n ? [...outputs, { owner, asset, amount: change }] : outputs,
    supplyChanges: [],
    signers: signers.map((signer) => addressOf(keyOf(signer))),
    spans: signers.length === 1 ? [] : signers.map(spanOf),
    reference,
    keySets: [from, uniqueKeySet()],
    signatures: [],
  };
}

/**
 * Adds the signature of `key` to a draft, once seals have proved that all its inputs are those of the joint address of `from`.
 * Otherwise the drafter, or its node, could list outputs that `key` holds by itself or with others, and the signature would spend
 * them. It would also count as an issuer's, so a draft that issues, redeems, freezes or thaws is refused.
 */
export async function signJoint(network: Network, draft: Payment, key: Key, from: KeySet): Promise<Payment> {
  check(from, "malformed", "name the key set that you mean to spend from, as signJoint's last argument");
  [draft, from] = structuredClone([draft, from] as const);
  const needsIssuer = draft.supplyChanges.length > 0 || (draft.freezes ?? []).length > 0;
  check(!needsIssuer, "unfair", "the draft does more than pay: it issues, redeems, freezes or thaws");
  for (const input of draft.inputs) {
    const { owner } = await network.origins.prove(input);
    check(owner === jointAddress(from), "unfair", `the draft spends output ${input}, which belongs to ${owner}`);
  }
  return signPayment(network.id, draft, key, draft.inputs);
}
