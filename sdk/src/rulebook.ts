// The charter and the assets in force: docs/protocol.md, sections 5 and 9.

import {
  type Codec,
  type Hex,
  type Value,
  adapt,
  decode,
  encode,
  hash,
  hex32,
  list,
  struct,
  text,
  u16,
  u32,
  u64,
  u8,
} from "./codec.js";
import { check } from "./error.js";

const charterFields = struct({
  ledger_ms: u64,
  safety_margin: u32,
  liveness_margin: u16,
  rollback_margin: u16,
  max_lifetime_ms: u64,
  max_ledger_bytes: u64,
  max_firm_bytes: u64,
  max_open_slots: u32,
  protocol: u16,
});
type CharterFields = Value<typeof charterFields>;

/** As in a node's JSON, `rollback_margin` is left out if it is 0. */
export const charter = adapt<CharterFields, Omit<CharterFields, "rollback_margin"> & { rollback_margin?: number }>(
  charterFields,
  ({ rollback_margin, ...rest }) => (rollback_margin === 0 ? rest : { ...rest, rollback_margin }),
  (given) => ({ ...given, rollback_margin: given.rollback_margin ?? 0 }),
);
export const keySet = struct({ need: u8, keys: list(hex32) });

const FREEZABLE = 128;

/** An asset, whose byte for `decimals` also says whether its issuer can freeze it. */
export function withFreezable<T extends { decimals: number }>(codec: Codec<T>): Codec<T & { freezable?: boolean }> {
  return adapt<T, T & { freezable?: boolean }>(
    codec,
    (asset) =>
      asset.decimals < FREEZABLE ? asset : { ...asset, decimals: asset.decimals - FREEZABLE, freezable: true },
    (asset) => {
      check(asset.decimals >= 0 && asset.decimals < FREEZABLE, "malformed", "an asset has too many decimals");
      return asset.freezable ? { ...asset, decimals: asset.decimals + FREEZABLE } : asset;
    },
  );
}

const assetRules = withFreezable(struct({ code: text, decimals: u8, issuer: keySet }));
const junkRules = struct({ growth_per_s: u32, growth_burst: u32, min_amounts: list(u64) });
const rulebook = struct({ charter, assets: list(assetRules), junk: junkRules });
/** By the firm's name, in the order of the names. An object would put names that are numbers first. */
const ceilings = adapt(
  list(struct({ firm: text, bytes: u64 })),
  (all): Record<string, number> => Object.fromEntries(all.map(({ firm, bytes }) => [firm, bytes])),
  (byFirm) =>
    Object.entries(byFirm)
      .sort(([one], [other]) => (one < other ? -1 : 1))
      .map(([firm, bytes]) => ({ firm, bytes })),
);
const withCeilings = struct({ charter, assets: list(assetRules), junk: junkRules, ceilings });

/** `need` of the `keys` must sign. They are in hexadecimal, and in rising order. */
export type KeySet = Value<typeof keySet>;
/** `ceilings` has the firms with their own `max_firm_bytes`, and is left out if there are none. */
export type Rulebook = Value<typeof rulebook> & { ceilings?: Record<string, number> };

function codecOf(rules: Rulebook): Codec<Rulebook> {
  return Object.keys(rules.ceilings ?? {}).length > 0 ? withCeilings : rulebook;
}

export function rulebookHash(rules: Rulebook): Hex {
  return hash("rulebook", encode(codecOf(rules), rules));
}

/** A copy with nothing in it that the hash leaves out. */
export function canonical(rules: Rulebook): Rulebook {
  const codec = codecOf(rules);
  return decode(codec, encode(codec, rules));
}
