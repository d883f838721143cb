// Proving a header although some seals were withheld: docs/protocol.md, section 6.

import { type Hex, encode, hash, hex32, struct, u32, u64, u8 } from "./codec.js";
import { verifies } from "./keys.js";
import { type TrustMap, convinces, largestQuorum, validatorsOf } from "./trust.js";

const COMMIT_TAG = 2;
const ATTEST_TAG = 4;
const place = { network: hex32, signer: hex32, slot: u64, lead: u8, serial: u32, tag: u8 };
const commitVote = struct({ ...place, round: u32, value: hex32 });
const attestation = struct({ ...place, value: hex32 });

/** The votes by which a quorum committed the value of `header`. With a `round` of 0, they are attestations of it. */
export interface Votes {
  header: { sequence: number; value: Hex };
  round: number;
  votes: { signer: Hex; lead: number; serial: number; signature: Hex }[];
}

/**
 * The names of its voters, if they are a quorum of `map`, each votes once, and every signature holds. Attestations need
 * only make a quorum together with `sealers`.
 */
export function votersOf(
  network: Hex,
  map: TrustMap,
  { header, round, votes }: Votes,
  sealers: Set<string>,
): Set<string> | undefined {
  const [validators, names] = [validatorsOf(map.firms), new Set<string>()];
  for (const { signer, lead, serial, signature } of votes) {
    const name = validators.find(({ key }) => key === signer)?.name;
    if (name === undefined || names.has(name)) return undefined;
    const fields = { network, signer, slot: header.sequence, lead, serial, value: header.value };
    const statement =
      round === 0
        ? encode(attestation, { ...fields, tag: ATTEST_TAG })
        : encode(commitVote, { ...fields, tag: COMMIT_TAG, round });
    if (!verifies(signer, hash("statement", statement), signature)) return undefined;
    names.add(name);
  }
  const counted = round === 0 ? new Set([...names, ...sealers]) : names;
  return largestQuorum(map, counted).size > 0 ? names : undefined;
}

/** Whether two quorums that satisfy the set of `firm` have none but `shared` in common. */
export function isOverlap(map: TrustMap, shared: Set<string>, firm: string): boolean {
  const all = validatorsOf(map.firms).map(({ name }) => name);
  const others = all.filter((name) => !shared.has(name));
  const isEnough = (names: string[]) => convinces(map, new Set([...shared, ...names]), firm);
  let first = others;
  for (const spare of others) {
    const fewer = first.filter((name) => name !== spare);
    if (isEnough(fewer)) first = fewer;
  }
  return isEnough(first) && isEnough(others.filter((name) => !first.includes(name)));
}
