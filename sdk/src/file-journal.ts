// A journal for Node: one line of JSON for each change, with all the records also held in memory.
//
// A key that the journal forgets is paid again, so it must notice damage. Each line ends in a checksum of itself and of the
// line before. A second file holds the length that was last synced, which tells a lost end from a write that a crash cut short.

import { createHash } from "node:crypto";
import { constants } from "node:fs";
import { type FileHandle, appendFile, open, readFile, realpath, rename } from "node:fs/promises";
import { dirname } from "node:path";
import { TrellisError } from "./error.js";
import { type Unlock, lock } from "./file-lock.js";
import type { Journal, PaymentRecord } from "./journal.js";
import type { MapStore, SealedMap } from "./receipt.js";

const CHECKSUM_DIGITS = 16;
const LENGTH_DIGITS = 16;

interface Contents {
  records: Map<string, PaymentRecord>;
  /** The bytes of all whole lines. */
  length: number;
  /** That of the last line. Versions up to 0.1.0 wrote none. */
  checksum: string;
}

export class FileJournal implements Journal {
  /** Lines that arrive during one sync share the next. */
  #next?: { lines: string[]; synced: Promise<void> };
  /** Once a write has failed, so does every later one. */
  #last: Promise<void> = Promise.resolve();
  readonly #unanswered: Map<string, PaymentRecord>;

  private constructor(
    private readonly unlock: Unlock,
    private readonly file: FileHandle,
    private readonly lengthFile: FileHandle,
    private readonly contents: Contents,
  ) {
    this.#unanswered = new Map([...contents.records].filter(([, record]) => !record.outcome));
  }

  static async open(given: string): Promise<FileJournal> {
    // A link has a real path only once its file exists, and the lock must have the same name before and after.
    const path = await appendFile(given, "", { mode: 0o600 })
      .then(() => realpath(given))
      .catch((error) => Promise.reject(new TrellisError("journal", `cannot use ${given}: ${error}`)));
    const unlock = await lock(path);
    let file: FileHandle | undefined;
    let lengthFile: FileHandle | undefined;
    try {
      file = await open(path, "a+", 0o600);
      lengthFile = await open(`${path}.length`, constants.O_RDWR | constants.O_CREAT, 0o600);
      const contents = await read(file);
      const synced = Number(await lengthFile.readFile("utf8"));
      if (contents.length < synced) {
        const advice = `find out what was paid since then, and remove ${path}.length to go on without those records`;
        throw new Error(`it has ${contents.length} of the ${synced} bytes that were written; ${advice}`);
      }
      // A line without its end was never synced, so its payment was never sent.
      await file.truncate(contents.length);
      const journal = new FileJournal(unlock, file, lengthFile, contents);
      await journal.#sync();
      const folder = await open(dirname(path));
      await folder.sync().finally(() => folder.close());
      return journal;
    } catch (error) {
      await Promise.all([file?.close(), lengthFile?.close(), unlock()]);
      throw new TrellisError("journal", `cannot use ${path}: ${error}`);
    }
  }

  async #sync(): Promise<void> {
    await this.file.datasync();
    await this.lengthFile.write(`${this.contents.length}`.padStart(LENGTH_DIGITS, "0"), 0);
    await this.lengthFile.datasync();
  }

  async get(key: string): Promise<PaymentRecord | undefined> {
    return this.contents.records.get(key);
  }

  async put(key: string, record: PaymentRecord): Promise<void> {
    if (!this.#next) {
      const lines: string[] = [];
      this.#last = this.#last.then(async () => {
        this.#next = undefined;
        const bytes = Buffer.concat(lines.map((line) => Buffer.from(line)));
        await this.file.appendFile(bytes);
        this.contents.length += bytes.length;
        await this.#sync();
      });
      this.#next = { lines, synced: this.#last };
    }
    const head = JSON.stringify([key, record]).slice(0, -1);
    this.contents.checksum = checksumOf(this.contents.checksum, head);
    this.#next.lines.push(`${head}${endOf(this.contents.checksum)}\n`);
    await this.#next.synced;
    this.contents.records.set(key, record);
    if (record.outcome) this.#unanswered.delete(key);
    else this.#unanswered.set(key, record);
  }

  async unanswered(): Promise<[string, PaymentRecord][]> {
    return [...this.#unanswered];
  }

  async entries(): Promise<[string, PaymentRecord][]> {
    return [...this.contents.records];
  }

  async close(): Promise<void> {
    await this.#last.finally(() => Promise.all([this.file.close(), this.lengthFile.close()])).finally(this.unlock);
  }
}

/** It decodes a line at a time, since no string can hold more than 512 MiB. */
async function read(file: FileHandle): Promise<Contents> {
  const contents: Contents = { records: new Map(), length: 0, checksum: "" };
  let rest = Buffer.alloc(0);
  for await (const chunk of file.createReadStream({ start: 0, autoClose: false, highWaterMark: 1 << 20 })) {
    rest = Buffer.concat([rest, chunk]);
    for (let end; (end = rest.indexOf("\n")) >= 0; rest = rest.subarray(end + 1)) {
      const line = rest.toString("utf8", 0, end);
      const [key, record, checksum = ""] = JSON.parse(line);
      if (checksum || contents.checksum) {
        const expected = checksumOf(contents.checksum, line.slice(0, -endOf(checksum).length));
        if (checksum !== expected) throw new Error(`the line at byte ${contents.length} is damaged`);
      }
      contents.records.set(key, record);
      contents.length += end + 1;
      contents.checksum = checksum;
    }
  }
  return contents;
}

function checksumOf(before: string, head: string): string {
  return createHash("sha256").update(before).update(head).digest("hex").slice(0, CHECKSUM_DIGITS);
}

const endOf = (checksum: string) => `,"${checksum}"]`;

/** Keeps a connection's trust maps in one JSON file. Only one connection may use it at a time. */
export class FileMapStore implements MapStore {
  constructor(private readonly path: string) {}

  load(): Promise<SealedMap[]> {
    return readFile(this.path, "utf8").then(JSON.parse, (error) =>
      error.code === "ENOENT" ? [] : Promise.reject(error),
    );
  }

  async save(maps: SealedMap[]): Promise<void> {
    const draft = await open(`${this.path}.new`, "w");
    await draft
      .writeFile(JSON.stringify(maps))
      .then(() => draft.sync())
      .finally(() => draft.close());
    await rename(`${this.path}.new`, this.path);
    const folder = await open(dirname(this.path));
    await folder.sync().finally(() => folder.close());
  }
}
