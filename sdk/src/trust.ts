// The trust map, and what an edit makes of it: docs/protocol.md, sections 5 and 9.

import {
  type Codec,
  type Hex,
  type Value,
  adapt,
  encode,
  hash,
  hex32,
  hex64,
  list,
  struct,
  text,
  u32,
  u8,
} from "./codec.js";

export interface QuorumSet {
  need: number;
  members: Member[];
}
export type Member = { firm: string } | { validator: string } | { group: QuorumSet };
export type TrustMap = Value<typeof trustMap>;
export type Firm = Value<typeof firm>;

/** How the survivors of a halted network left out the firms that were gone. */
export interface Restart {
  /** The hash of the map under which it halted. */
  map: Hex;
  survivors: string[];
  gone: string[];
  quorum_sets: { firm: string; trusts: Firm["trusts"] }[];
}

export interface Edit {
  firm: string;
  change: {
    trust?: QuorumSet;
    put_node?: Value<typeof node>;
    retire_node?: string;
    rotate_admin?: Hex;
    admit?: Firm;
    expel?: string[];
    restart?: Restart;
  };
}

const member: Codec<Member> = {
  write(value, out) {
    out.push("firm" in value ? 0 : "validator" in value ? 1 : 2);
    if ("group" in value) quorumSet.write(value.group, out);
    else text.write("firm" in value ? value.firm : value.validator, out);
  },
  read(take) {
    const kind = u8.read(take);
    return kind === 0
      ? { firm: text.read(take) }
      : kind === 1
        ? { validator: text.read(take) }
        : { group: quorumSet.read(take) };
  },
};
const quorumSet: Codec<QuorumSet> = struct({ need: u32, members: list(member) });
const role = adapt(
  u8,
  (kind) => (kind === 0 ? "validator" : "watcher"),
  (name) => (name === "validator" ? 0 : 1),
);
const node = struct({ name: text, role, key: hex32, address: text, possession: hex64 });
const firm = struct({ name: text, admin: hex32, trusts: quorumSet, nodes: list(node) });
export const trustMap = struct({ firms: list(firm) });

export function mapHash(map: TrustMap): Hex {
  return hash("trust-map", encode(trustMap, map));
}

export function validatorsOf(firms: Firm[]): Firm["nodes"] {
  return firms.flatMap((firm) => firm.nodes).filter((node) => node.role === "validator");
}

/** `names` are validators'. */
export function satisfies(map: TrustMap, names: Set<string>, set: QuorumSet): boolean {
  const satisfied = set.members.filter((member) => {
    if ("group" in member) return satisfies(map, names, member.group);
    if ("validator" in member) return names.has(member.validator);
    const validators = validatorsOf(map.firms.filter((firm) => firm.name === member.firm));
    return 2 * validators.filter((node) => names.has(node.name)).length > validators.length;
  });
  return satisfied.length >= set.need;
}

/**
 * Whether seals by the validators in `names` prove a ledger to a reader who relies on `firm`: they must contain a quorum
 * that satisfies its quorum set. If the firm is not in the map, any quorum will do.
 */
export function convinces(map: TrustMap, names: Set<string>, firm: string): boolean {
  const quorum = largestQuorum(map, names);
  const own = map.firms.find((member) => member.name === firm);
  return quorum.size > 0 && (!own || satisfies(map, quorum, own.trusts));
}

/** Whether the named validators are more than half of those of `firm`. */
export function speakFor(map: TrustMap, names: Set<string>, firm: string): boolean {
  const own = validatorsOf(map.firms.filter(({ name }) => name === firm));
  return 2 * own.filter(({ name }) => names.has(name)).length > own.length;
}

export function largestQuorum(map: TrustMap, names: Set<string>): Set<string> {
  let quorum = names;
  for (let size = -1; size !== quorum.size;) {
    size = quorum.size;
    const satisfied = validatorsOf(map.firms.filter(({ trusts }) => satisfies(map, quorum, trusts)));
    quorum = new Set(satisfied.map((node) => node.name).filter((name) => quorum.has(name)));
  }
  return quorum;
}

/** `map`, with the survivors of each of its `restarts` as one more quorum. It is for counting quorums, not for hashing. */
export function widened(map: TrustMap, restarts: Restart[]): TrustMap {
  const groups = restarts
    .filter((restart) => restart.map === mapHash(map))
    .map(({ survivors }) => ({ need: Math.max(1, survivors.length), members: survivors.map((firm) => ({ firm })) }));
  const either = (own: QuorumSet) => ({ need: 1, members: [own, ...groups].map((group) => ({ group })) });
  return { ...map, firms: map.firms.map((firm) => ({ ...firm, trusts: either(firm.trusts) })) };
}

/** Checks nothing: the caller compares the result's hash with the one in a sealed header. */
export function edited(map: TrustMap, { firm: editor, change }: Edit): TrustMap {
  if (change.restart) return restarted(map, change.restart);
  const expelled = map.firms.filter((firm) => change.expel?.includes(firm.name));
  const leavers = [change.retire_node, ...expelled.flatMap((firm) => [firm, ...firm.nodes]).map(({ name }) => name)];
  const firms = map.firms
    .filter((firm) => !expelled.includes(firm))
    .map((firm) => {
      const {
        trust,
        put_node: put,
        retire_node: retired,
        rotate_admin,
      } = firm.name === editor ? change : ({} as Edit["change"]);
      const nodes = firm.nodes
        .filter((node) => node.name !== retired)
        .map((node) => (node.name === put?.name ? put : node));
      if (put && !nodes.includes(put)) nodes.push(put);
      return {
        name: firm.name,
        admin: rotate_admin ?? firm.admin,
        trusts: trust ?? (change.expel && metWithout(firm.trusts, leavers)) ?? without(firm.trusts, leavers),
        nodes,
      };
    });
  return { firms: change.admit ? [...firms, change.admit] : firms };
}

/** Whether `restart` is a plan for `map`, and makes of it the map with the hash `next`. */
export function leadsTo(restart: Restart, map: TrustMap, next: Hex): boolean {
  return mapHash(map) === restart.map && mapHash(restarted(map, restart)) === next;
}

function restarted(map: TrustMap, { gone, quorum_sets }: Restart): TrustMap {
  const smaller = edited(map, { firm: "", change: { expel: gone } });
  return quorum_sets.reduce((map, { firm, trusts }) => edited(map, { firm, change: { trust: trusts } }), smaller);
}

/** What is left of `set` if no threshold falls, unless it cannot be met without `leavers`. */
function metWithout(set: QuorumSet, leavers: (string | undefined)[]): QuorumSet | undefined {
  const members = set.members.flatMap((member): Member[] => {
    if (!("group" in member))
      return leavers.includes("firm" in member ? member.firm : member.validator) ? [] : [member];
    const group = metWithout(member.group, leavers);
    return group ? [{ group }] : [];
  });
  return members.length >= set.need ? { need: set.need, members } : undefined;
}

function without(set: QuorumSet, leavers: (string | undefined)[]): QuorumSet {
  const members = set.members.flatMap((member): Member[] => {
    if (!("group" in member))
      return leavers.includes("firm" in member ? member.firm : member.validator) ? [] : [member];
    const group = without(member.group, leavers);
    return group.members.length > 0 ? [{ group }] : [];
  });
  return { need: Math.min(set.need, members.length), members };
}
