// Half a database never passes for books, however its files or tables were put back (bugs 301 to 304, 420, 504, 601 and 620).

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

const usd = (from, to, amount) => ({ from, to, amount, asset: "USD" });
/** Leaves the books as a release without tallies wrote them. */
const DROP_TALLIES = `DROP FUNCTION books_tally, books_are_admitted, books_must_be_admitted CASCADE; DROP TABLE tallies, admission;
  DELETE FROM _sqlx_migrations WHERE version > 1060`;

/** Runs a script as a restore does, and gives its errors. */
const psql = ({ location }, script) =>
  new Promise((resolve) => execFile("psql", ["-Xq", location], (_, __, stderr) => resolve(stderr.match(/ERROR.*/g) ?? [])).stdin.end(script));
const dump = ({ location }, ...options) => run("pg_dump", [...options, location]);

/** The script without the rows of one table, and the script that loads those. */
function holdBack(script, table) {
  const [rows] = script.match(new RegExp(`^COPY public\\.${table} [^]*?^\\\\\\.\n`, "m"));
  return [script.replace(rows, ""), rows];
}

/** Whether the gateway finds a table missing, and not that it becomes ready. */
async function waitsAtItsStart(firm) {
  const waits = async () => /whole books: the table/.test(await readFile(firm.gateways[0].log, "utf8"));
  await eventually("it waits or is ready", async () => (await waits()) || (await firm.send("GET", "/ready")).status === 200);
  return waits();
}

describe("half a database", { concurrency: 4 }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site);
  });
  after(() => site?.close());

  /** Books with a payment, a hold and a review. `goOn` decides more, and returns the function that holds the gateway to it all. */
  async function open(t, startDatabase) {
    const annex = await Site.open();
    t.after(() => annex.close());
    const firm = new Firm(annex, network, "north", await startDatabase(annex, "books"), { compliance: 'approval_above = { USD = "50" }' });
    const { database, gateways: [gateway] } = firm;
    await firm.setUp([]);
    await Promise.all([firm.addCustomer("ann", { name: "Ann Lee" }, { USD: "200" }), firm.addCustomer("shop")]);
    const pay = (key) => firm.settle("/v1/payments", usd("ann", "shop", "1"), { key });
    const [first, hold] = [await pay("first"), await firm.settle("/v1/holds", usd("ann", "shop", "40"))];
    await firm.send("POST", "/v1/payments", usd("ann", "shop", "60"), { key: "large" });
    const [review] = (await firm.call("GET", "/v1/reviews?state=held")).reviews;
    const read = (path) => eventually(`${path} is answered`, () => firm.send("GET", path).then(({ body }) => !body.retry && body));
    async function goOn() {
      const [second, capture] = [await pay("second"), await firm.settle(`/v1/holds/${hold.id}/capture`, {})];
      await firm.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: false }, { token: firm.tokensWithout.pay });
      await read("/v1/customers/ann/history");
      return async () => {
        assert.deepEqual([await pay("first"), await pay("second"), await read(`/v1/payments/${capture.id}`)], [first, second, capture]);
        const [{ state }, { name }, { balances }] = await Promise.all([`/v1/reviews/${review.id}`, "/v1/customers/ann", "/v1/customers/shop/balances"].map(read));
        assert.deepEqual([state, name, balances[0].amount], ["refused", "Ann Lee", "42.00"]);
      };
    }
    const says = (pattern) => eventually(`its log has ${pattern}`, async () => pattern.test(await readFile(gateway.log, "utf8")));
    /** It names what is wrong, and neither answers nor writes. */
    async function waits(pattern) {
      const entries = () => database.query("SELECT sequence FROM audit");
      const before = await entries();
      for (const key of ["first", "new"]) assert.equal((await firm.send("POST", "/v1/payments", usd("ann", "shop", "1"), { key })).body.code, "try_later");
      assert.deepEqual(await entries(), before);
      await eventually(`/ready says ${pattern}`, async () => pattern.test((await firm.send("GET", "/ready")).body.message));
    }
    // Beside a gateway, PostgreSQL may end a deadlock by undoing a step.
    const load = (script) => eventually("the script is loaded", async () => (assert.deepEqual(await psql(database, script), []), true));
    return { firm, database, gateway, goOn, says, waits, load };
  }

  const schemaThenData = async (database) => (await dump(database, "--schema-only", "--clean", "--if-exists")) + (await dump(database, "--data-only"));

  test("a running gateway waits for whichever table a restore loads last", async (t) => {
    const { database, goOn, waits, load } = await open(t, startPostgres);
    const [backup, holdToIt] = [await schemaThenData(database), await goOn()];
    for (const table of ["posted_answers", "posted_intents", "posted_reviews", "posted_settings", "posted_addresses", "personal_details", "audit"]) {
      const [most, rest] = holdBack(backup, table);
      await load(most);
      await waits(new RegExp(table));
      await load(rest);
      await holdToIt();
    }
  });

  test("it waits for the keys, which a dump makes after the rows", async (t) => {
    const { database, goOn, waits, load } = await open(t, startPostgres);
    const [backup, holdToIt] = [(await dump(database, "--clean", "--if-exists")).replace(/^\\(un)?restrict .*/gm, ""), await goOn()];
    const cut = backup.search(/^ALTER TABLE ONLY public.audit\s+ADD CONSTRAINT/m);
    await load(backup.slice(0, cut));
    await waits(/lacks its key/);
    await load(backup.slice(cut));
    await holdToIt();
  });

  for (const how of ["TRUNCATE", "DELETE FROM"]) {
    test(`it notices tables that are emptied by ${how} and filled again`, async (t) => {
      const { database, goOn, waits, load } = await open(t, startPostgres);
      const [[most, rest], holdToIt] = [holdBack(await dump(database, "--data-only"), "posted_answers"), await goOn()];
      const tables = await database.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1");
      await load(tables.map(({ tablename }) => `${how} ${tablename};`).join("\n") + most);
      await waits(/posted_answers/);
      await load(rest);
      await holdToIt();
    });
  }

  test("it compares no table while none is touched, and notices rows that go while the triggers are off", async (t) => {
    const { database, goOn, waits, load } = await open(t, startPostgres);
    const [{ comparison }] = await database.query("SELECT pg_get_functiondef('books_are_admitted'::regproc) AS comparison");
    await load("CREATE OR REPLACE FUNCTION books_are_admitted() RETURNS boolean LANGUAGE sql AS 'SELECT false'; ANALYZE");
    const holdToIt = await goOn();
    await load(comparison);
    const rows = await dump(database, "--data-only", "--disable-triggers", "--table", "posted_reviews");
    await load("BEGIN; ALTER TABLE posted_reviews DISABLE TRIGGER ALL; DELETE FROM posted_reviews; ALTER TABLE posted_reviews ENABLE TRIGGER ALL; COMMIT");
    await waits(/posted_reviews/);
    await load(rows);
    await holdToIt();
  });

  test("one table from an older backup stops the books, though it has as many rows, until they are rebuilt", async (t) => {
    const { firm, database, goOn, waits, load } = await open(t, startPostgres);
    const older = await dump(database, "--data-only", "--table", "posted_reviews");
    const holdToIt = await goOn();
    await load(`TRUNCATE posted_reviews; ${older}`);
    await waits(/posted_reviews is from another time/);
    await whileStopped(firm, () => trellis("gateway", "rebuild", firm.config));
    await holdToIt();
  });

  for (const [whose, makeOld] of [["this release", "SELECT 1"], ["a release without tallies", DROP_TALLIES]]) {
    test(`a gateway that starts while a backup of ${whose} is loaded founds no books, and waits`, async (t) => {
      const { firm, database, gateway, goOn, says, load } = await open(t, startPostgres);
      const holdToIt = await goOn();
      await gateway.kill();
      await load(makeOld);
      const backup = await schemaThenData(database);
      for (const table of ["posted_head", "posted_settings", "posted_answers", "posted_balances", "webhook_cursor", "posted_intents", "posted_reviews", "posted_entries", "posted_events", "personal_details", "audit", "posted_token_spending"]) {
        const [most, rest] = holdBack(backup, table);
        await whileStopped(firm, () => load(most));
        await says(new RegExp(`whole books: the table ${table}`));
        await load(rest);
        await holdToIt();
      }
    });
  }

  test("whole books without tallies open, though their only payment was to its own payer and their only name is lost", async (t) => {
    const annex = await Site.open();
    t.after(() => annex.close());
    const firm = new Firm(annex, network, "north", await startPostgres(annex, "books"));
    await firm.setUp([]);
    await firm.addCustomer("ann", { name: "Ann Lee" }, { USD: "2" });
    assert.equal((await firm.settle("/v1/payments", usd("ann", "ann", "1"))).status, "confirmed");
    for (const change of [() => Promise.all([firm.database.empty(), loseSpare(firm)]), () => psql(firm.database, DROP_TALLIES)]) {
      await whileStopped(firm, change);
      await firm.ready();
    }
  });

  test("whole books without tallies open, though they have rules and an empty audit log (bug 1378)", { timeout: 600_000 }, async (t) => {
    const annex = await Site.open();
    t.after(() => annex.close());
    const firm = new Firm(annex, network, "north", await startPostgres(annex, "books"), { compliance: 'approval_above = { USD = "50" }' });
    await firm.setUp([]);
    await firm.addCustomer("ann", {}, { USD: "2" });
    await eventually("the cursor has moved", async () => (await firm.database.query("SELECT 1 FROM webhook_cursor WHERE ledger > 0")).length);
    await whileStopped(firm, () => Promise.all([psql(firm.database, `${DROP_TALLIES}; TRUNCATE audit`), loseSpare(firm)]));
    assert.equal(await waitsAtItsStart(firm), false);
  });

  knownBug(1123, test)("a gateway waits for a table of such a backup that no other implies", { timeout: 600_000 }, async (t) => {
    const { firm, database, gateway, load } = await open(t, startPostgres);
    await gateway.kill();
    await load(DROP_TALLIES);
    const [most] = holdBack(await schemaThenData(database), "audit");
    await whileStopped(firm, () => load(most));
    assert.equal(await waitsAtItsStart(firm), true);
  });

  test("autovacuum does not keep whole books from being checked (bug 872)", async (t) => {
    const { firm, database, goOn, load } = await open(t, (annex, name) => startPostgres(annex, name, ["autovacuum_naptime=1"]));
    const holdToIt = await goOn();
    await whileStopped(firm, async () => {
      await load("ALTER TABLE told SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)");
      await load("INSERT INTO told SELECT number, repeat('x', 1500), '', '', 0 FROM generate_series(1, 20000) AS number; DELETE FROM admission");
      await eventually("autovacuum is at work", () => database.execute("SELECT 1 FROM pg_locks WHERE relation = 'told'::regclass AND mode = 'ShareUpdateExclusiveLock'"));
    });
    await firm.ready();
    await holdToIt();
  });

  test("an audit mark in a folder that does not exist yet still shows a restore (bug 849)", async (t) => {
    const { firm, database, goOn } = await open(t, sqliteFile);
    await whileStopped(firm, async () => writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(/^audit_mark_file = .*/m, 'audit_mark_file = "marks/audit"')));
    await firm.ready();
    const putBack = await database.dump();
    await goOn();
    await whileStopped(firm, () => Promise.all([putBack(), loseSpare({ dir: `${firm.dir}/marks` })]));
    await firm.ready();
    assert.equal((await firm.call("GET", "/v1/audit/check")).intact, false);
  });

  test("no backup is mixed into books that a gateway has founded in an emptied database", async (t) => {
    const { firm, database, goOn } = await open(t, startPostgres);
    const [backup, holdToIt] = [await dump(database), await goOn()];
    await whileStopped(firm, () => Promise.all([database.empty(), loseSpare(firm)]));
    await firm.ready();
    assert.match((await psql(database, backup)).join("\n"), /no backup can be loaded on top/);
    await firm.addCustomer("ann", { name: "Ann Lee", phone: null });
    await holdToIt();
  });

  /** Makes a backup, goes on, and has SQLite begin its log anew. */
  async function outgrowBackup({ firm, database, goOn }) {
    const putBack = await database.dump();
    const holdToIt = await goOn();
    await eventually("the log is checkpointed", async () => (await database.query("PRAGMA wal_checkpoint(TRUNCATE)"))[0].busy === 0);
    await firm.addCustomer("late");
    await firm.call("GET", "/v1/customers/late/history");
    return { copyOver: () => copyFile(`${database.location}.dump`, database.location), putBack, holdToIt };
  }

  for (const isOpened of [false, true]) {
    test(`an SQLite backup beside a newer log is refused${isOpened ? ", also once sqlite3 has merged the two" : ""}`, async (t) => {
      const it = await open(t, sqliteFile);
      const { copyOver, putBack, holdToIt } = await outgrowBackup(it);
      await whileStopped(it.firm, async () => {
        await copyOver();
        if (isOpened) await run("sqlite3", [it.database.location, "PRAGMA wal_checkpoint"]);
      });
      await it.says(/delete the files beside it/);
      await whileStopped(it.firm, putBack);
      await holdToIt();
    });
  }

  test("an SQLite backup that is copied over the file of a running gateway stops it", async (t) => {
    const it = await open(t, sqliteFile);
    const { copyOver, putBack, holdToIt } = await outgrowBackup(it);
    await copyOver();
    assert.equal((await it.firm.send("GET", "/v1/customers/shop/history")).body.code, "try_later");
    await it.says(/delete the files beside it/);
    await whileStopped(it.firm, putBack);
    await holdToIt();
  });
});
