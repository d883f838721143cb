// Headers, seals and receipts: docs/protocol.md, sections 6 and 7. Nothing here talks to a node.

import { base64, hex } from "@scure/base";
import { type Hex, type Value, encode, hash, hex32, struct, u32, u64 } from "./codec.js";
import { check } from "./error.js";
import { type Genesis, networkOf } from "./genesis.js";
import { verifies } from "./keys.js";
import { type Payment, decodePayment, paymentId } from "./payment.js";
import { type Edit, type TrustMap, edited, mapHash, satisfies, validatorsOf } from "./trust.js";

const header = struct({
  sequence: u64,
  parent: hex32,
  value: hex32,
  close_time_ms: u64,
  results: hex32,
  confirmed_count: u32,
  confirmed: hex32,
  created: hex32,
  output_count: u64,
  state: hex32,
  trust_map: hex32,
});
const leaf = struct({ id: hex32, firstOutput: u64 });
const sealed = struct({ network: hex32, sequence: u64, header: hex32 });

export type Header = Value<typeof header>;

interface Sealed {
  header: Header;
  seals: { signer: Hex; signature: Hex }[];
}

export interface MapChange extends Sealed {
  edit: Edit;
}

export interface Receipt extends Sealed {
  /** In base64. */
  payment: string;
  first_output: number;
  index: number;
  path: Hex[];
  /** The changes of the trust map between the genesis and this ledger. */
  map_changes?: MapChange[];
}

export function headerHash(fields: Header): Hex {
  return hash("header", encode(header, fields));
}

export function sealDigest(network: Hex, fields: Header): Hex {
  return hash("seal", encode(sealed, { network, sequence: fields.sequence, header: headerHash(fields) }));
}

/** The root that `path` leads to from leaf `index` of `count`, unless it has the wrong shape. */
export function followPath(start: Hex, index: number, count: number, path: Hex[]): Hex | undefined {
  if (!Number.isInteger(index) || index < 0 || index >= count) return undefined;
  let [current, used] = [start, 0];
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2 === 0 && index + 1 === count) continue;
    const partner = path[used++];
    if (partner?.length !== 64) return undefined;
    current = hash("merkle-node", hex.decode(index % 2 === 1 ? partner + current : current + partner));
  }
  return used === path.length ? current : undefined;
}

/** The payment that `receipt` proves to a reader who trusts what `firm` trusts. Throws if it proves nothing. */
export function verifyReceipt(
  receipt: Receipt,
  genesis: Genesis,
  firm: string,
): { id: Hex; ledger: number; payment: Payment } {
  const network = networkOf(genesis);
  const payment = decodePayment(base64.decode(receipt.payment));
  const id = paymentId(network, payment);
  const start = hash("merkle-leaf", encode(leaf, { id, firstOutput: receipt.first_output }));
  const root = followPath(start, receipt.index, receipt.header.confirmed_count, receipt.path);
  check(root === receipt.header.confirmed, "unproved", "the payment is not in this ledger; the receipt was altered");

  const changes = (receipt.map_changes ?? []).filter((change) => change.header.sequence < receipt.header.sequence);
  let [map, since] = [genesis.map, 0];
  for (const change of changes) {
    checkSeals(network, map, standIn(firm, map, changes), change);
    map = edited(map, change.edit);
    const follows = change.header.sequence > since && mapHash(map) === change.header.trust_map;
    check(follows, "unproved", `the edit given for ledger ${change.header.sequence} does not lead to its map`);
    since = change.header.sequence;
  }
  checkSeals(network, map, firm, receipt);
  return { id, ledger: receipt.header.sequence, payment };
}

/** A firm had no quorum set before it was admitted, so for that time it relies on its sponsor's. */
function standIn(firm: string, map: TrustMap, changes: MapChange[]): string {
  const isMember = (name: string) => map.firms.some((member) => member.name === name);
  return changes.reduceRight(
    (name, { edit }) => (edit.change.admit?.name === name && !isMember(name) ? edit.firm : name),
    firm,
  );
}

function checkSeals(network: Hex, map: TrustMap, firm: string, { header, seals }: Sealed): void {
  const trusts = map.firms.find((member) => member.name === firm)?.trusts;
  check(trusts, "unproved", `the trust map has no firm called ${firm}; name the firm that you rely on`);
  const digest = sealDigest(network, header);
  const sealers = validatorsOf(map.firms).filter(({ key }) => {
    const seal = seals.find(({ signer }) => signer === key);
    return seal && verifies(key, digest, seal.signature);
  });
  const isEnough = satisfies(map, new Set(sealers.map((node) => node.name)), trusts);
  check(isEnough, "unproved", `the seals on ledger ${header.sequence} do not satisfy the quorum set of ${firm}`);
}
