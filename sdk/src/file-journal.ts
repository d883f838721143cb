// A journal for Node: one line of JSON for each change, with all the records also held in memory.

import { type FileHandle, open, readFile, rename } from "node:fs/promises";
import { dirname } from "node:path";
import { TrellisError } from "./error.js";
import { type Unlock, lock } from "./file-lock.js";
import type { Journal, PaymentRecord } from "./journal.js";
import type { MapStore, SealedMap } from "./receipt.js";

export class FileJournal implements Journal {
  /** Lines that arrive during one sync share the next. */
  #next?: { lines: string[]; synced: Promise<void> };
  /** Once a write has failed, so does every later one. */
  #last: Promise<void> = Promise.resolve();

  private constructor(
    private readonly unlock: Unlock,
    private readonly file: FileHandle,
    private readonly records: Map<string, PaymentRecord>,
  ) {}

  static async open(path: string): Promise<FileJournal> {
    const unlock = await lock(`${path}.lock`);
    let file: FileHandle | undefined;
    try {
      file = await open(path, "a+", 0o600);
      const bytes = await file.readFile();
      // A line without its end was never synced, so its payment was never sent.
      const whole = bytes.subarray(0, bytes.lastIndexOf("\n") + 1);
      const records = new Map<string, PaymentRecord>(
        whole
          .toString()
          .split("\n")
          .slice(0, -1)
          .map((line) => JSON.parse(line)),
      );
      await file.truncate(whole.length);
      await file.sync();
      const folder = await open(dirname(path));
      await folder.sync().finally(() => folder.close());
      return new FileJournal(unlock, file, records);
    } catch (error) {
      await Promise.all([file?.close(), unlock()]);
      throw new TrellisError("journal", `cannot use ${path}: ${error}`);
    }
  }

  async get(key: string): Promise<PaymentRecord | undefined> {
    return this.records.get(key);
  }

  async put(key: string, record: PaymentRecord): Promise<void> {
    if (!this.#next) {
      const lines: string[] = [];
      this.#last = this.#last.then(async () => {
        this.#next = undefined;
        await this.file.appendFile(lines.join(""));
        await this.file.datasync();
      });
      this.#next = { lines, synced: this.#last };
    }
    this.#next.lines.push(`${JSON.stringify([key, record])}\n`);
    await this.#next.synced;
    this.records.set(key, record);
  }

  async unanswered(): Promise<[string, PaymentRecord][]> {
    return [...this.records].filter(([, record]) => !record.outcome);
  }

  async close(): Promise<void> {
    await this.#last.finally(() => this.file.close()).finally(this.unlock);
  }
}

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
