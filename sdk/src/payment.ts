// Payments: docs/protocol.md, section 2.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import {
  type Codec,
  type Hex,
  adapt,
  amount,
  decode,
  encode,
  flag,
  hash,
  hex32,
  hex64,
  list,
  raw,
  repeat,
  sized,
  struct,
  u16,
  u64,
  u8,
} from "./codec.js";
import { check } from "./error.js";
import { type Key, addressOf, keyOf } from "./keys.js";
import { type KeySet, keySet } from "./rulebook.js";

export interface Output {
  /** An address. */
  owner: string;
  asset: number;
  amount: bigint;
}

/** The inputs that one signature is for, by their places in the list: from `start`, and before `end`. */
export interface Span {
  start: number;
  end: number;
}

/** An issuer's order about all of an owner's outputs of one asset. With `frozen: false` it thaws them. */
export interface Freeze {
  asset: number;
  /** An address. */
  owner: string;
  frozen: boolean;
}

export interface Payment {
  expiryMs: number;
  inputs: number[];
  outputs: Output[];
  supplyChanges: { asset: number; issued: bigint; redeemed: bigint }[];
  /** Addresses. */
  signers: string[];
  /** One for each of several signers. A sole signer has none, and is for all the inputs. */
  spans: Span[];
  reference: Uint8Array;
  /** Those of the joint addresses that it spends from. */
  keySets?: KeySet[];
  /** Each needs the signatures of its asset's issuer. */
  freezes?: Freeze[];
  /** The encoded action of a settlement account, in place of key sets and freezes. A receipt gives it decoded. */
  accountAction?: Uint8Array;
  /** An extension that is not of its format's form, which ledgers read as empty lists. It is still part of the id. */
  oddExtension?: Uint8Array;
  /** One for each signer. */
  signatures: Hex[];
}

/** A payment counts its inputs, and its outputs, in one byte. */
export const MAX_PARTS = 255;
export const MAX_REFERENCE_BYTES = 64;

const [PLAIN_FORMAT, JOINT_FORMAT, FREEZE_FORMAT, ACCOUNT_FORMAT] = [1, 2, 3, 4];
const MAX_EXTENSION_BYTES = 1_792;
const UNSIGNED = "00".repeat(64);
export const address = adapt(hex32, addressOf, keyOf);
export const output = struct({ owner: address, asset: u16, amount });
const supplyChange = struct({ asset: u16, issued: amount, redeemed: amount });
const span = struct({ start: u8, end: u8 });
const head = struct({ format: u8, inputs: u8, outputs: u8, changes: u8, signers: u8, reference: u8 });

export const freeze = struct({ asset: u16, owner: address, frozen: flag });

type Extension = Pick<Payment, "keySets" | "freezes" | "accountAction" | "oddExtension">;

const extensionBytes = sized(u16);

function extension<T extends Extension>(lists: Codec<T>, empty: () => T): Codec<Extension> {
  return {
    write(value, out) {
      const { keySets = [], freezes = [], oddExtension } = value;
      const isOdd = oddExtension && keySets.length + freezes.length === 0;
      extensionBytes.write(isOdd ? oddExtension : encode(lists, { keySets, freezes } as T), out);
    },
    read(take) {
      const bytes = extensionBytes.read(take);
      try {
        return decode(lists, bytes);
      } catch {
        return { ...empty(), oddExtension: bytes };
      }
    },
  };
}

const jointExtension = extension(struct({ keySets: list(keySet) }), () => ({ keySets: [] }));
const freezeExtension = extension(struct({ keySets: list(keySet), freezes: list(freeze) }), () => ({
  keySets: [],
  freezes: [],
}));

const actionExtension = adapt(
  extensionBytes,
  (accountAction): Extension => ({ accountAction }),
  ({ accountAction }) => accountAction!,
);
const extensions = new Map([
  [JOINT_FORMAT, jointExtension],
  [FREEZE_FORMAT, freezeExtension],
  [ACCOUNT_FORMAT, actionExtension],
]);

function formatOf({ accountAction, freezes, keySets }: Payment): number {
  if (!accountAction) return freezes ? FREEZE_FORMAT : keySets ? JOINT_FORMAT : PLAIN_FORMAT;
  check(!freezes && !keySets, "malformed", "an account's action lists no key sets or freezes beside it");
  return ACCOUNT_FORMAT;
}

function fields(counts: ReturnType<typeof head.read>): Codec<Payment> {
  const lists = extensions.get(counts.format);
  const isKnown = lists || counts.format === PLAIN_FORMAT;
  check(isKnown, "malformed", `the payment has format ${counts.format}, which this SDK cannot read`);
  const isInRange = counts.changes <= 4 && counts.signers <= 16 && counts.reference <= MAX_REFERENCE_BYTES;
  check(isInRange, "malformed", "a payment has at most 4 supply changes, 16 signers and 64 bytes of reference");
  const body = {
    expiryMs: u64,
    inputs: repeat(u64, counts.inputs),
    outputs: repeat(output, counts.outputs),
    supplyChanges: repeat(supplyChange, counts.changes),
    signers: repeat(address, counts.signers),
    spans: repeat(span, counts.signers === 1 ? 0 : counts.signers),
    reference: raw(counts.reference),
  };
  const signatures = repeat(hex64, counts.signers);
  if (!lists) return struct({ ...body, signatures });
  return adapt(
    struct({ ...body, lists, signatures }),
    ({ lists, ...rest }): Payment => ({ ...rest, ...lists }),
    (payment) => ({ ...payment, lists: payment }),
  );
}

const whole: Codec<Payment> = {
  write(payment, out) {
    const counts = {
      format: formatOf(payment),
      inputs: payment.inputs.length,
      outputs: payment.outputs.length,
      changes: payment.supplyChanges.length,
      signers: payment.signers.length,
      reference: payment.reference.length,
    };
    head.write(counts, out);
    // Those who have not signed yet have zeros.
    const signatures = payment.signers.map((_, place) => payment.signatures[place] ?? UNSIGNED);
    fields(counts).write({ ...payment, signatures }, out);
  },
  read: (take) => fields(head.read(take)).read(take),
};

export function encodePayment(payment: Payment): Uint8Array {
  return encode(whole, payment);
}

/** Refuses a payment that no node would read. */
export function checkLength(payment: Payment): void {
  const lists = extensions.get(formatOf(payment));
  const length = lists ? decode(extensionBytes, encode(lists, payment)).length : 0;
  check(length <= MAX_EXTENSION_BYTES, "malformed", `key sets and freezes take at most ${MAX_EXTENSION_BYTES} bytes`);
}

export function decodePayment(bytes: Uint8Array): Payment {
  return decode(whole, bytes);
}

export function paymentId(network: Hex, payment: Payment): Hex {
  const bytes = encodePayment(payment);
  return hash(
    "payment",
    concatBytes(hex.decode(network), bytes.subarray(0, bytes.length - 64 * payment.signers.length)),
  );
}

/** The inputs that a signature by `signer` is for: those that all of its spans cover. */
function inputsOf({ inputs, signers, spans }: Payment, signer: string): number[] {
  const own = signers.length === 1 ? [] : spans.filter((_, place) => keyOf(signers[place]!) === keyOf(signer));
  return inputs.filter((_, place) => own.every(({ start, end }) => start <= place && place < end));
}

/**
 * Adds the signature of `key`, which must be among the signers, if that is for no input but `inputs`. Name the outputs that you
 * chose yourself. Never pass the list of a payment that someone else drafted, which may hold any of your money.
 * It signs no action of an account: there a signature that is for no input can still move the account's whole balance.
 */
export function signPayment(network: Hex, payment: Payment, key: Key, inputs: readonly number[]): Payment {
  check(Array.isArray(inputs), "malformed", "name the outputs that you mean to spend, as signPayment's last argument");
  check(!payment.accountAction, "unfair", "the draft is an action of a settlement account, and no plain payment");
  check(payment.signers.includes(key.address), "malformed", `${key.address} is not among the payment's signers`);
  checkLength(payment);
  const unnamed = inputsOf(payment, key.address).filter((input) => !inputs.includes(input));
  check(unnamed.length === 0, "unfair", `the signature would also be for output ${unnamed.join(", ")}`);
  const signature = key.sign(paymentId(network, payment));
  const signatures = payment.signers.map((signer, place) =>
    signer === key.address ? signature : (payment.signatures[place] ?? UNSIGNED),
  );
  return { ...payment, signatures };
}
