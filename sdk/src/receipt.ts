// Headers, seals and receipts: docs/protocol.md, sections 6 and 7. Nothing here talks to a node.

import { base64 } from "@scure/base";
import { type Meaning, meaningOf } from "./action.js";
import { type Hex, type Value, decode, encode, hash, hex32, struct, u32, u64 } from "./codec.js";
import { type Votes, isOverlap, votersOf } from "./commit.js";
import { UnknownRestart, check } from "./error.js";
import { type Genesis, networkOf } from "./genesis.js";
import { verifies } from "./keys.js";
import { followPath } from "./merkle.js";
import { type Payment, decodePayment, paymentId } from "./payment.js";
import { type RecordProof, checkRecord } from "./record.js";
import { type Rulebook, canonical, rulebookHash } from "./rulebook.js";
import {
  type Edit,
  type Restart,
  type TrustMap,
  convinces,
  edited,
  leadsTo,
  mapHash,
  speakFor,
  trustMap,
  validatorsOf,
  widened,
} from "./trust.js";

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
  rulebook: hex32,
});
const withOutcome = struct({ inner: hex32, outcome: hex32 });
const leaf = struct({ id: hex32, firstOutput: u64 });
const sealed = struct({ network: hex32, sequence: u64, header: hex32 });

export type Header = Value<typeof header>;

interface Sealed {
  header: Header;
  seals: { signer: Hex; signature: Hex }[];
}

interface Commit extends Votes {
  header: Header;
  /** The inner hash of a value that names its outcome. It ties the rest of the header to the votes. */
  inner?: Hex;
}

interface Backed extends Sealed {
  /** Where the seals are too few: this ledger's commit certificate, alone or as the last. */
  commits?: Commit[];
}

export interface MapChange extends Backed {
  edit: Edit;
}

/** A whole map, with a sealed header that names it. */
export interface SealedMap extends Backed {
  map: TrustMap;
}

/** The charter and the assets, with a sealed header that names them. */
export interface SealedRulebook extends Sealed {
  rulebook: Rulebook;
}

export interface Receipt extends Sealed {
  /** In base64. */
  payment: string;
  first_output: number;
  index: number;
  path: Hex[];
  /** A chain of maps from the genesis to one under which the seals count. */
  maps?: SealedMap[];
  /** The headers that follow the receipt's, if that has too few seals of its own. The seals are then on the last of these. */
  later?: Header[];
  /** A gateway's receipt has the firm's record of the payment. */
  record?: RecordProof;
}

const RECEIPT_FIELDS = ["payment", "first_output", "index", "path", "header", "seals", "maps", "later", "record"];

export function headerHash(fields: Header): Hex {
  return hash("header", encode(header, fields));
}

export function sealDigest(network: Hex, fields: Header): Hex {
  return hash("seal", encode(sealed, { network, sequence: fields.sequence, header: headerHash(fields) }));
}

export function leafHash(id: Hex, firstOutput: number): Hex {
  return hash("merkle-leaf", encode(leaf, { id, firstOutput }));
}

/** Throws unless the receipt's header commits to its payment. This checks no seal. */
export function paymentIn(network: Hex, receipt: Receipt): { id: Hex; payment: Payment } {
  const payment = decodePayment(base64.decode(receipt.payment));
  const id = paymentId(network, payment);
  const start = leafHash(id, receipt.first_output);
  const root = followPath(start, receipt.index, receipt.header.confirmed_count, receipt.path);
  check(root === receipt.header.confirmed, "unproved", "the payment is not in this ledger; the receipt was altered");
  return { id, payment };
}

export type Proved = { id: Hex; ledger: number; payment: Payment } & Meaning;

/**
 * The payment that `receipt` proves to a reader who relies on `firm` and holds only the genesis. Throws if it proves
 * nothing. Such a reader cannot know which keys have been retired; one who keeps a `Verifier` does.
 */
export function verifyReceipt(receipt: Receipt, genesis: Genesis, firm: string): Proved {
  return new Verifier(genesis, firm).verify(receipt);
}

/** Checks receipts against the newest trust map that it has verified, so that keys retired before it never count. */
export class Verifier {
  readonly #network: Hex;
  #maps: SealedMap[];

  /** `maps` are what this reader saved from an earlier verifier. They are not checked again. */
  constructor(
    private readonly genesis: Genesis,
    private readonly firm: string,
    maps: SealedMap[] = [],
    /** It follows no restart of the network but these. */
    readonly restarts: Restart[] = [],
  ) {
    this.#network = networkOf(genesis);
    this.#maps = maps;
  }

  /** What to save: a short chain from the genesis to the newest map. */
  get maps(): SealedMap[] {
    return this.#maps;
  }

  /** The newest. */
  get map(): TrustMap {
    return this.#mapAfter(this.#maps.length);
  }

  /** The ledger that left the newest map. */
  get sequence(): number {
    return this.#maps.at(-1)?.header.sequence ?? 0;
  }

  /**
   * The same reader at the genesis, if it has yet to cross one of its restarts. That restart may have given up maps which this
   * reader has followed, so it must look for the way from the start.
   */
  anewForARestart(): Verifier | undefined {
    const crossed = this.crossed();
    return this.restarts.every(({ map }) => crossed.has(map)) ? undefined : this.anew();
  }

  /** The same reader at the genesis. */
  anew(): Verifier {
    return new Verifier(this.genesis, this.firm, [], this.restarts);
  }

  /** Takes `other`'s maps, if they are no older, and cross all the restarts that these do, and another. */
  giveWayTo(other: Verifier): void {
    const [ours, theirs] = [this.crossed(), other.crossed()];
    const timeOf = ({ maps }: Verifier) => maps.at(-1)?.header.close_time_ms ?? 0;
    const crossesMore = theirs.size > ours.size && [...ours].every((map) => theirs.has(map));
    if (crossesMore && timeOf(other) >= timeOf(this)) this.#maps = other.#maps;
  }

  /** The hashes of those maps of the chain that a restart led on from. */
  crossed(): Set<Hex> {
    return new Set(this.crossings().keys());
  }

  /** The same, each with the ledger that enacted its restart. */
  crossings(): Map<Hex, number> {
    const crossingsOf = (restart: Restart) =>
      this.#maps
        .filter(({ header }, count) => leadsTo(restart, this.#mapAfter(count), header.trust_map))
        .map(({ header }): [Hex, number] => [restart.map, header.sequence]);
    return new Map(this.restarts.flatMap(crossingsOf));
  }

  /** Whether the seals prove their header under the newest map. */
  isConvincedBy(sealed: Sealed): boolean {
    return this.#isSealed(this.#maps.length, sealed, this.restarts);
  }

  /** Whether the ledger with this header left the newest map in force. */
  hasMapOf({ trust_map }: Header): boolean {
    return trust_map === mapHash(this.#mapAfter(this.#maps.length));
  }

  /** Whether none of its restarts can have given up the ledger with this sealed header. */
  outlastsRestarts(header: Header): boolean {
    const lastMs = this.#maps.at(-1)?.header.close_time_ms ?? 0;
    return !this.anewForARestart() && this.hasMapOf(header) && header.close_time_ms >= lastMs;
  }

  /** A copy that is also willing to follow these restarts. */
  alsoGiven(restarts: Restart[]): Verifier {
    return new Verifier(this.genesis, this.firm, this.#maps, [...this.restarts, ...restarts]);
  }

  /** Takes in the next change of the map, as a node lists it. */
  follow({ header, seals, edit, commits = [] }: MapChange): void {
    const { restart } = edit.change;
    const before = this.#mapAfter(this.#maps.length);
    // Several plans can be made for one map. The header names the map that its own has led to.
    const isKnown = !restart || this.restarts.some((given) => leadsTo(given, before, header.trust_map));
    if (!isKnown) throw new UnknownRestart(header.sequence);
    this.#skipTo({ header, seals, commits, map: edited(before, edit) });
  }

  /** Moves on through those of the receipt's maps that are newer, and checks it under the newest. Throws if it fails. */
  verify(receipt: Receipt): Proved {
    const stray = Object.keys(receipt).find((name) => !RECEIPT_FIELDS.includes(name));
    check(stray === undefined, "unproved", `nothing proves its field "${stray}"`);
    const { id, payment } = paymentIn(this.#network, receipt);

    const newer = (receipt.maps ?? []).filter(({ header }) => header.sequence > this.sequence);
    for (const sealed of newer) this.#skipTo(sealed);
    check(
      this.#provesReceipt(this.#maps.length, receipt),
      "unproved",
      `its seals are not a quorum for ${this.firm} under the trust map in hand; if keys have changed, fetch it again`,
    );
    const meaning = meaningOf(payment);
    if (receipt.record) checkRecord(receipt.record, meaning, receipt.header.close_time_ms);
    return { id, ledger: receipt.header.sequence, payment, ...meaning };
  }

  /** The rulebook, if the network really had it at the header's ledger. Throws otherwise. */
  verifyRulebook(sealed: SealedRulebook): Rulebook {
    const isProved =
      rulebookHash(sealed.rulebook) === sealed.header.rulebook && this.#isSealed(this.#maps.length, sealed);
    check(isProved, "unproved", "its seals do not prove its rulebook");
    return canonical(sealed.rulebook);
  }

  /** A verified receipt, with the fewest maps by which a reader who holds only the genesis can check it. */
  withMaps(receipt: Receipt): Receipt {
    const needed = this.#maps.findIndex((_, count) => this.#provesReceipt(count, receipt));
    return { ...receipt, maps: this.#maps.slice(0, needed < 0 ? undefined : needed) };
  }

  #skipTo(given: SealedMap): void {
    const count = this.#maps.length;
    // Only what is hashed or counted is kept. Read as given, a member with two kinds could be hashed as one and counted as
    // the other, and a prover could pad the receipts that this reader makes later.
    const sealed: SealedMap = {
      header: decode(header, encode(header, given.header)),
      seals: validatorsOf(this.#mapAfter(count).firms).flatMap(({ key }) => {
        const seal = given.seals.find(({ signer }) => signer === key);
        return seal?.signature.length === 128 ? [{ signer: key, signature: seal.signature }] : [];
      }),
      map: decode(trustMap, encode(trustMap, given.map)),
    };
    const { sequence, trust_map } = sealed.header;
    const isSealed = this.#isSealed(count, sealed, this.restarts);
    if (!isSealed) sealed.commits = (given.commits ?? []).slice(-1).map(plainCommit);
    const follows =
      sequence > this.sequence && mapHash(sealed.map) === trust_map && (isSealed || this.#isBacked(sealed));
    check(follows, "unproved", `the trust map given for ledger ${sequence} does not follow from the one in hand`);
    // The last map goes if the chain holds without it, so the chain does not grow with the number of edits. The maps on both
    // sides of a restart stay, to show that it was crossed.
    const isHalted = (after: number) => this.restarts.some(({ map }) => map === mapHash(this.#mapAfter(after)));
    const mayGo = count > 0 && !isHalted(count - 1) && !isHalted(count);
    const kept = mayGo && this.#isSealed(count - 1, sealed, this.restarts) ? count - 1 : count;
    this.#maps = [...this.#maps.slice(0, kept), sealed];
  }

  /** The map after the first `count` of the chain. */
  #mapAfter(count: number): TrustMap {
    return this.#maps[count - 1]?.map ?? this.genesis.map;
  }

  #provesReceipt(count: number, { header, seals, later = [] }: Receipt): boolean {
    const map = this.#mapAfter(count);
    return (
      map.firms.some(({ name }) => name === this.firm) &&
      isChain([header, ...later]) &&
      convinces(map, this.#sealers(map, { header: later.at(-1) ?? header, seals }), this.firm)
    );
  }

  #isSealed(count: number, sealed: Sealed, restarts: Restart[] = []): boolean {
    const map = widened(this.#mapAfter(count), restarts);
    const sealers = this.#sealers(map, sealed);
    return convinces(map, sealers, this.#firmToSatisfy(map, sealers));
  }

  /** Whether its commit makes up for the seals that it lacks, under the newest map. */
  #isBacked(sealed: Backed): boolean {
    const unwidened = this.#mapAfter(this.#maps.length);
    const map = widened(unwidened, this.restarts);
    const commit = sealed.commits?.at(-1);
    if (!commit || headerHash(commit.header) !== headerHash(sealed.header) || !namesItsHeader(commit)) return false;
    const sealers = this.#sealers(map, sealed);
    const voters = votersOf(this.#network, map, commit, sealers);
    if (!voters) return false;
    const [witnesses, firm] = [new Set([...sealers, ...voters]), this.#firmToSatisfy(map, sealers)];
    // The survivors of an unproved restart may share only liars with an old quorum.
    return convinces(map, witnesses, firm) || isOverlap(unwidened, witnesses, firm);
  }

  /** None, if the firm's own validators have sealed: it may have edited out partners that will never seal again. */
  #firmToSatisfy(map: TrustMap, sealers: Set<string>): string {
    return speakFor(map, sealers, this.firm) ? "" : this.firm;
  }

  #sealers(map: TrustMap, { header, seals }: Sealed): Set<string> {
    const digest = sealDigest(this.#network, header);
    const sealers = validatorsOf(map.firms).filter(({ key }) => {
      const seal = seals.find(({ signer }) => signer === key);
      return seal && verifies(key, digest, seal.signature);
    });
    return new Set(sealers.map((node) => node.name));
  }
}

function isChain(headers: Header[]): boolean {
  const hashes = headers.map(headerHash);
  return headers.slice(1).every(({ parent }, place) => parent === hashes[place]);
}

/** Whether the value that its votes sign names all of its header. */
function namesItsHeader({ header: fields, inner }: Commit): boolean {
  const outcome = hash("outcome", encode(header, { ...fields, value: "00".repeat(32) }));
  return inner?.length === 64 && hash("value-with-outcome", encode(withOutcome, { inner, outcome })) === fields.value;
}

/** Without any field that no signature covers. */
function plainCommit(given: Commit): Commit {
  const votes = given.votes.map(({ signer, lead, serial, signature }) => ({ signer, lead, serial, signature }));
  return { header: decode(header, encode(header, given.header)), round: given.round, votes, inner: given.inner ?? "" };
}

/** Where a connection keeps its `Verifier`'s maps between runs. Use one for each network. */
export interface MapStore {
  /** Empty at first. */
  load(): Promise<SealedMap[]>;
  save(maps: SealedMap[]): Promise<void>;
}
