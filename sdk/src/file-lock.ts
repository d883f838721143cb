// A lock that ends with its process. Node has no file locks, so the lock is a listening Unix socket: whoever can connect
// to it knows that its holder lives. A process id would not do, since in a container every start has the same one.
//
// Finding a dead socket and taking its name are two steps, between which another process could do the same. So no name is
// ever used twice. Each contender puts a socket of its own in a folder, and has the lock once no other there answers. Of
// any two, the later one to arrive sees the other.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdir, open, readdir, rename, rm } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { basename } from "node:path";
import { TrellisError, check } from "./error.js";
import { sleep } from "./nodes.js";

export type Unlock = () => Promise<void>;

/** A socket's address is short, and a longer one would be cut without a word. */
const MAX_ADDRESS_BYTES = 103;
/** A socket also refuses in the moment before it listens, so until then it has a name that others pass over. */
const UNREADY = ".new";
/** How long the first of several contenders waits for the others to give way. */
const PATIENCE_MS = 2_000;
const POLL_MS = 10;

/** Locks the journal at `path`. */
export async function lock(path: string): Promise<Unlock> {
  const sockets = `${path}.locks`;
  const undo: (() => Promise<unknown>)[] = [];
  const unlock = async () => {
    while (undo.length > 0) await undo.pop()!();
  };
  try {
    await mkdir(sockets).catch((error) => (error.code === "EEXIST" ? undefined : Promise.reject(error)));
    const folder = await open(sockets);
    undo.push(() => folder.close());
    // On Linux an open folder has a short name, however deep it is.
    const base = process.platform === "linux" ? `/proc/self/fd/${folder.fd}` : sockets;
    const name = `${Date.now().toString(36)}${randomUUID().slice(0, 8)}`;
    const [own, unready] = [`${base}/${name}`, `${base}/${name}${UNREADY}`];
    check(Buffer.byteLength(unready) <= MAX_ADDRESS_BYTES, "journal", `${sockets} is too long a name for a lock`);
    const server = createServer((connection) => connection.destroy()).unref();
    await once(server.listen(unready), "listening");
    undo.push(() => once(server.close(), "close"));
    await rename(unready, own);
    undo.push(() => rm(own, { force: true }));

    const isHeldByOlderVersion = await answers(`${base}/../${basename(path)}.lock`);
    const isOurs = !isHeldByOlderVersion && (await outlastsRivals(base, name));
    check(isOurs, "journal", `another wallet is using this journal, and holds ${sockets}`);
    return unlock;
  } catch (error) {
    await unlock();
    throw error instanceof TrellisError ? error : new TrellisError("journal", `cannot lock ${sockets}: ${error}`);
  }
}

/** Contenders that see each other give way to the one with the lowest name, so that one of them gets the lock. */
async function outlastsRivals(folder: string, own: string): Promise<boolean> {
  for (const deadline = performance.now() + PATIENCE_MS; ; await sleep(POLL_MS)) {
    const rivals = [];
    for (const name of await readdir(folder)) {
      if (name === own || name.endsWith(UNREADY)) continue;
      if (await answers(`${folder}/${name}`)) rivals.push(name);
      else await rm(`${folder}/${name}`, { force: true });
    }
    if (rivals.length === 0) return true;
    if (rivals.some((name) => name < own) || performance.now() > deadline) return false;
  }
}

async function answers(address: string): Promise<boolean> {
  if (Buffer.byteLength(address) > MAX_ADDRESS_BYTES) return false;
  const probe = connect(address);
  try {
    await once(probe, "connect");
    return true;
  } catch (error) {
    // Any other error, such as a full backlog, may come from a holder that lives.
    return !["ECONNREFUSED", "ENOTSOCK", "ENOENT"].includes((error as NodeJS.ErrnoException).code ?? "");
  } finally {
    probe.destroy();
  }
}
