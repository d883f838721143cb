// The encoding and hashing of docs/protocol.md, section 1. Values have the shapes that they have in JSON.

import { blake3 } from "@noble/hashes/blake3.js";
import { hex } from "@scure/base";
import { check } from "./error.js";

export type Hex = string;

export interface Codec<T> {
  write(value: T, out: number[]): void;
  /** `take` gives the next so many bytes. */
  read(take: (count: number) => Uint8Array): T;
}

export type Value<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  const out: number[] = [];
  codec.write(value, out);
  return Uint8Array.from(out);
}

/** Also gives how many of the bytes the value took. */
export function decodeStart<T>(codec: Codec<T>, bytes: Uint8Array): { value: T; length: number } {
  let place = 0;
  const value = codec.read((count) => {
    check(place + count <= bytes.length, "malformed", "the bytes end too soon");
    // A Buffer's own `slice` would share the caller's memory.
    return new Uint8Array(bytes.subarray(place, (place += count)));
  });
  return { value, length: place };
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const { value, length } = decodeStart(codec, bytes);
  check(length === bytes.length, "malformed", "there are bytes left over");
  return value;
}

/** H(name, bytes). */
export function hash(name: string, bytes: Uint8Array): Hex {
  const key = new Uint8Array(32);
  key.set(new TextEncoder().encode(`trellis/${name}`));
  return hex.encode(blake3(bytes, { key }));
}

/** The same bytes, seen as another type. */
export function adapt<A, B>(codec: Codec<A>, from: (stored: A) => B, to: (value: B) => A): Codec<B> {
  return { write: (value, out) => codec.write(to(value), out), read: (take) => from(codec.read(take)) };
}

export function raw(length: number): Codec<Uint8Array> {
  return {
    write(bytes, out) {
      check(bytes.length === length, "malformed", `expected ${length} bytes, not ${bytes.length}`);
      out.push(...bytes);
    },
    read: (take) => take(length),
  };
}

function unsigned(length: number): Codec<bigint> {
  return adapt(
    raw(length),
    (bytes) => bytes.reduceRight((value, byte) => (value << 8n) | BigInt(byte), 0n),
    (value) => {
      check(BigInt.asUintN(8 * length, value) === value, "malformed", `${value} does not fit in ${length} bytes`);
      return Uint8Array.from({ length }, (_, place) => Number((value >> BigInt(8 * place)) & 0xffn));
    },
  );
}

function counter(length: number): Codec<number> {
  const exact = (value: number) => {
    check(Number.isSafeInteger(value), "malformed", `${value} is not a whole number below 2^53`);
    return value;
  };
  return adapt(
    unsigned(length),
    (value) => exact(Number(value)),
    (value) => BigInt(exact(value)),
  );
}

export const u8 = counter(1);
export const u16 = counter(2);
export const u32 = counter(4);
/** For times, sequences and output numbers, which stay far below 2^53. */
export const u64 = counter(8);
export const amount = unsigned(8);
export const hex32: Codec<Hex> = adapt(raw(32), hex.encode, hex.decode);
export const hex64: Codec<Hex> = adapt(raw(64), hex.encode, hex.decode);

/** Exactly `count` items, with no count before them. */
export function repeat<T>(item: Codec<T>, count: number): Codec<T[]> {
  return {
    write(items, out) {
      check(items.length === count, "malformed", `expected ${count} items, not ${items.length}`);
      for (const value of items) item.write(value, out);
    },
    read(take) {
      const items: T[] = [];
      while (items.length < count) items.push(item.read(take));
      return items;
    },
  };
}

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    write(items, out) {
      u32.write(items.length, out);
      repeat(item, items.length).write(items, out);
    },
    read: (take) => repeat(item, u32.read(take)).read(take),
  };
}

/** Bytes that follow their length. */
export function sized(length: Codec<number>): Codec<Uint8Array> {
  return {
    write(value, out) {
      length.write(value.length, out);
      for (const byte of value) out.push(byte);
    },
    read: (take) => take(length.read(take)),
  };
}

export const bytes = sized(u32);

export const text: Codec<string> = adapt(
  bytes,
  // A leading U+FEFF is part of the text, and so of its hash.
  (stored) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(stored),
  (value) => new TextEncoder().encode(value),
);

export const flag = adapt(u8, (byte) => (check(byte <= 1, "malformed", "a flag is 0 or 1"), byte === 1), Number);

export function optional<T>(item: Codec<T>): Codec<T | null> {
  return {
    write(value, out) {
      flag.write(value !== null, out);
      if (value !== null) item.write(value, out);
    },
    read: (take) => (flag.read(take) ? item.read(take) : null),
  };
}

type OneOf<T> = { [Name in keyof T]: Pick<T, Name> }[keyof T];

/** `A | B`, as an object that has one of these fields. They are counted in the order in which they are written here. */
export function choice<T extends object>(variants: { [Name in keyof T]: Codec<T[Name]> }): Codec<OneOf<T>> {
  const names = Object.keys(variants) as (keyof T)[];
  return {
    write(value, out) {
      const name = names.find((name) => name in value);
      check(name, "malformed", `expected one of ${names.join(", ")}`);
      u8.write(names.indexOf(name), out);
      variants[name].write((value as T)[name], out);
    },
    read(take) {
      const name = names[u8.read(take)];
      check(name, "malformed", `expected one of ${names.join(", ")}`);
      return { [name]: variants[name].read(take) } as OneOf<T>;
    },
  };
}

/** The fields in the order in which they are written here. */
export function struct<T extends object>(fields: { [Name in keyof T]: Codec<T[Name]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    write: (value, out) => names.forEach((name) => fields[name].write(value[name], out)),
    read: (take) => Object.fromEntries(names.map((name) => [name, fields[name].read(take)])) as T,
  };
}
