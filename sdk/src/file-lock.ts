// A lock that ends with its process. Node has no file locks, so the lock is a listening Unix socket: whoever can connect
// to it knows that its holder lives. A process id would not do, since in a container every start has the same one.

import { once } from "node:events";
import { open, rm } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { basename, dirname } from "node:path";
import { TrellisError, check } from "./error.js";

export type Unlock = () => Promise<void>;

/** A socket's address is short, and a longer one would be cut without a word. */
const MAX_ADDRESS_BYTES = 103;

export async function lock(path: string): Promise<Unlock> {
  const folder = await open(dirname(path));
  try {
    // On Linux an open folder has a short name, however deep it is.
    const address = process.platform === "linux" ? `/proc/self/fd/${folder.fd}/${basename(path)}` : path;
    check(Buffer.byteLength(address) <= MAX_ADDRESS_BYTES, "journal", `${path} is too long a name for a lock`);
    check(!(await isHeld(address)), "journal", `another wallet is using this journal, and holds ${path}`);
    const server = createServer((connection) => connection.destroy()).unref();
    await once(server.listen(address), "listening");
    return () => once(server.close(), "close").then(() => folder.close());
  } catch (error) {
    await folder.close();
    throw error instanceof TrellisError ? error : new TrellisError("journal", `cannot lock ${path}: ${error}`);
  }
}

/** Clears away what a dead holder left. */
async function isHeld(address: string): Promise<boolean> {
  const probe = connect(address);
  try {
    await once(probe, "connect");
    return true;
  } catch (error) {
    const { code } = error as NodeJS.ErrnoException;
    if (code === "ECONNREFUSED" || code === "ENOTSOCK") await rm(address, { force: true });
    else if (code !== "ENOENT") throw error;
    return false;
  } finally {
    probe.destroy();
  }
}
