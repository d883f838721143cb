// The ways in which a firm's books go back in time. None of them tells the gateway.

import { cp, mkdtemp, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { isDeepStrictEqual } from "node:util";

import { Firm } from "./firms.js";
import { sqliteFile } from "./processes.js";

/** What is personal is in no record, so a restore may lose it. A refusal's `message` can name a person too. */
const PERSONAL = new Set(["details", "details_lost", "ivms101", "to", "counterparty", "message"]);

export const withoutDetails = (body) => JSON.parse(JSON.stringify(body, (field, value) => (PERSONAL.has(field) ? undefined : value)));

const isObject = (value) => value !== null && typeof value === "object";
const isPhone = (value) => /^\+\d+$/.test(value);
const isNothing = (value) => !value || (isObject(value) && Object.values(value).every(isNothing));
const eachField = (one, other, holds) => Object.keys({ ...one, ...other }).every((field) => holds(one[field], other[field], field));
const isPartOf = (part, whole) => isNothing(part) || (isObject(part) && isObject(whole) ? eachField(part, whole, isPartOf) : part === whole);
const isPayeeWithoutNumber = (lost, whole) => !lost || (isPhone(whole) && !isPhone(lost));

/** By field: whether `lost` is what a gateway shows in place of `whole`, once a restore has taken that. */
const STANDS_FOR = {
  details: isPartOf,
  ivms101: isPartOf,
  details_lost: (lost) => lost === true,
  to: isPayeeWithoutNumber,
  counterparty: isPayeeWithoutNumber,
  // A refusal then has the general text for its code, which must be the same.
  message: (lost) => typeof lost === "string",
  // The rest are a review's.
  subject: (lost) => lost === null,
  kind: (lost) => lost === "unknown",
  reason: (lost) => lost === "This text was lost in a restore.",
};

/** Whether the two differ only in that one has lost personal details. None may change into another. */
export function differsOnlyInDetails(first, again, field) {
  if (isDeepStrictEqual(first, again) || STANDS_FOR[field]?.(first, again) || STANDS_FOR[field]?.(again, first)) return true;
  if (!isObject(first) || !isObject(again)) return false;
  // A proposal has its firm from its request.
  const lostRequest = first.subject === null || again.subject === null ? { firm: null } : {};
  return eachField({ ...first, ...lostRequest }, { ...again, ...lostRequest }, differsOnlyInDetails);
}

export async function whileStopped({ gateways }, work) {
  await Promise.all(gateways.map((gateway) => gateway.kill()));
  await work();
  for (const gateway of gateways) gateway.start();
}

/** Copies a folder, and returns the function that puts the copy in its place. */
export async function imageOf(folder) {
  const image = await mkdtemp(`${folder}-image-`);
  await cp(folder, image, { recursive: true });
  return async () => {
    await rm(folder, { recursive: true });
    await cp(image, folder, { recursive: true });
  };
}

/** It is moved first, since a running gateway makes a new one at once. */
export async function loseSpare({ dir }) {
  const bin = await mkdtemp(`${dir}-lost-`);
  await rename(join(dir, "spare"), bin).catch((error) => error.code === "ENOENT" || Promise.reject(error));
  await rm(bin, { recursive: true });
}

const withSpare = (firm, goBack) => (firm.options.keepsSpare ? goBack : () => loseSpare(firm).then(() => goBack()));

/** Each notes the present, and returns the function that goes back to it, or further. The spare copy is lost with the database,
 * unless the firm has the option `keepsSpare`. */
export const SETBACKS = {
  async "a backup"(firm) {
    const putBack = withSpare(firm, await firm.database.dump());
    return () => whileStopped(firm, putBack);
  },
  "a backup under running gateways": async (firm) => withSpare(firm, await firm.database.dump()),
  "an empty database": (firm) => () => whileStopped(firm, withSpare(firm, firm.database.empty)),
  async "an image of the machine"(firm) {
    const parts = [await firm.database.dump(), await imageOf(firm.dir)];
    return () => whileStopped(firm, () => Promise.all(parts.map((putBack) => putBack())));
  },
  async "a standby that lags"(firm) {
    const standby = await firm.database.addStandby();
    await standby.cut();
    return withSpare(firm, standby.promote);
  },
  "a crash of the database": ({ database }) => () => database.kill().then(database.start),
};

/** A second gateway, not yet started, with a copy of the firm's folder and of its SQLite file. Neither knows of the other. */
export async function cloneOf(firm, folder, nodes) {
  const { site, network, name, database, gateways: [original] } = firm;
  const clone = Object.assign(new Firm(site, network, name, sqliteFile(site, folder), { folder }), { token: firm.token, receiver: firm.receiver });
  await database.execute(`.backup '${clone.database.location}'`);
  await cp(firm.dir, clone.dir, { recursive: true });
  let settings = (await readFile(clone.config, "utf8")).replace(database.location, clone.database.location);
  for (const offset of [0, 1]) settings = settings.replace(`listen = "127.0.0.1:${original.port + offset}"`, `listen = "127.0.0.1:${clone.gateways[0].port + offset}"`);
  await writeFile(clone.config, nodes ? settings.replace(/^nodes = .*/m, `nodes = ${JSON.stringify(nodes)}`) : settings);
  return clone;
}
