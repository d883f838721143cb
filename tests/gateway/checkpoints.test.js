// docs/gateway/running.md: a checkpoint is written while the gateway pays, and a rebuild can begin at it.

import assert from "node:assert/strict";
import { readFile, readdir, stat, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { whileStopped } from "./setbacks.js";
import { keepPaying } from "./steady_load.js";

describe("checkpoints", { concurrency: 2 }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site);
  });
  after(() => site?.close());

  for (const [name, kind, startDatabase] of [["north", "PostgreSQL", startPostgres], ["east", "SQLite", sqliteFile]]) {
    test(`on ${kind}`, { timeout: 600_000 }, async (t) => {
      const firm = new Firm(site, network, name, await startDatabase(site, `${name}-books`));
      const [{ database }, folder] = [firm, join(firm.dir, "checkpoints")];
      const checkpoint = async () => (await trellis("gateway", "checkpoint", firm.config, folder)).trim();
      const rebuild = (file) => trellis("gateway", "rebuild", firm.config, ...(file ? ["--from", file] : []));
      const select = (sql) => database.query(`SELECT ${sql} ORDER BY 1, 2, 3`);
      const books = () => Promise.all(["* FROM posted_answers", "* FROM posted_balances", "* FROM posted_addresses", "* FROM posted_entries", "* FROM posted_days"].map(select));
      await firm.setUp([]);
      // More rows than one part of the file has.
      await firm.importCustomers(Array.from({ length: 2_500 }, (_, number) => `c${number},,`));
      const putBack = await database.dump();
      const { paid, retries, end } = await keepPaying(firm, [0, 0, 0, 0]);
      const paysOn = (before = paid[0]) => eventually("it pays", () => paid[0] > before + 4);
      const file = await paysOn().then(checkpoint).finally(() => paysOn().finally(end));

      await t.test("one is written while payments go on, and only its owner can read it", async () => {
        assert.deepEqual([retries, await readdir(folder), (await stat(file)).mode & 0o077], [[], [basename(file)], 0]);
      });

      await t.test("a rebuild from it posts only the later ledgers, and leaves the books as they were", async () => {
        const mark = (reference) => database.execute(`UPDATE posted_entries SET reference = '${reference}' WHERE kind = 'deposit'`);
        const [{ reference }] = await database.query("SELECT reference FROM posted_entries WHERE kind = 'deposit'");
        await firm.call("GET", "/v1/customers/shop/history");
        await whileStopped(firm, async () => {
          await mark("aa");
          const before = await books();
          await database.execute("UPDATE posted_balances SET amount = '7'");
          assert.equal(await rebuild(file), "");
          assert.deepEqual(await books(), before);
          await mark(reference);
        });
        await firm.ready();
        await end();
        assert.equal((await firm.reconcile()).exitCode, 0);
      });

      await t.test("one that is changed or cut short is refused, and the books stay", () =>
        whileStopped(firm, async () => {
          const [bytes, before, other] = [await readFile(file), await books(), join(firm.dir, "damaged")];
          const changed = Buffer.from(bytes);
          changed[bytes.length >> 1] ^= 1;
          for (const damaged of [changed, bytes.subarray(0, -1), bytes.subarray(0, 10)]) {
            await writeFile(other, damaged);
            await assert.rejects(rebuild(other), /damaged: it is (damaged|cut short|no checkpoint)/);
            assert.deepEqual(await books(), before);
          }
        }));

      await t.test("books that are older than it are not rebuilt from it, since they would miss erasures", async () => {
        await whileStopped(firm, async () => {
          await putBack();
          await assert.rejects(rebuild(file), /they are older than the checkpoint/);
        });
        await firm.ready();
        await firm.call("GET", "/v1/customers/shop/history");
      });

      await t.test("none is written of balances that were changed in the database", async () => {
        await database.execute("UPDATE posted_balances SET body = (SELECT body FROM posted_balances WHERE customer = 'ann') WHERE customer = 'shop'");
        await assert.rejects(checkpoint(), /the balances do not match a checksum/);
        assert.deepEqual(await readdir(folder), [basename(file)]);
      });
    });
  }
});
