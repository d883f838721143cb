// Migrations touch no table of a PostgreSQL database that is not the books' own, and a new schema begins no second books (bugs 1520, 1640 and 1644).

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { Site, eventually, startNetwork, startPostgres } from "./processes.js";

const LIMIT = { timeout: 600_000 };
const HIDDEN = /books are in the schema public, but another comes before that in the search path/;

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

test("books in a user's own schema leave those in `public` alone", LIMIT, async () => {
  const database = await startPostgres(site, "shared");
  await database.execute("CREATE ROLE shop LOGIN SUPERUSER; CREATE SCHEMA shop");
  const north = new Firm(site, network, "north", database);
  const east = new Firm(site, network, "east", { ...database, location: database.location.replace("//trellis@", "//shop@") });
  await north.setUp([]);
  await north.addCustomer("ann", { name: "Ann Lee" }, { USD: "5" });
  const tables = () => database.query("SELECT oid, relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY oid");
  const before = await tables();
  await east.configure([]);
  await east.importCustomers(["eve,,"]);
  assert.deepEqual(await tables(), before);
  assert.deepEqual(await database.query("SELECT id FROM shop.posted_customers"), [{ id: "eve" }]);
  assert.equal((await north.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" })).status, "confirmed");
});

test("a table of the firm's own whose name the books need is named, and keeps its rows", LIMIT, async () => {
  const firm = new Firm(site, network, "south", await startPostgres(site, "own"));
  await firm.configure([]);
  await firm.database.execute("CREATE TABLE spares (part TEXT); INSERT INTO spares VALUES ('wheel')");
  await assert.rejects(firm.importCustomers(["ann,,"]), /need the name spares/);
  await firm.database.execute("ALTER TABLE spares RENAME TO parts");
  await firm.importCustomers(["ann,,"]);
  assert.deepEqual(await firm.database.query("SELECT * FROM parts"), [{ part: "wheel" }]);
});

/** A firm that `north` sponsors, so that each test has an account of its own. */
const branch = (name, database) => new Firm(site, network, `${name}.north`, database);
const schemasWithBooks = async (database) =>
  (await database.query("SELECT schemaname FROM pg_tables WHERE tablename = 'posted_head' ORDER BY 1")).map((it) => it.schemaname);

test("a new schema before the books' own begins no second books at a start", LIMIT, async () => {
  const firm = branch("start", await startPostgres(site, "start"));
  const { database, gateways: [gateway] } = firm;
  await firm.setUp([]);
  await firm.addCustomer("ann", { name: "Ann Lee" });
  await gateway.kill();
  await database.execute("CREATE SCHEMA trellis");
  gateway.start();
  await eventually("it stops or is ready", async () => !gateway.isRunning || (await firm.send("GET", "/ready")).status === 200);
  assert.deepEqual(await schemasWithBooks(database), ["public"]);
  assert.match(await readFile(gateway.log, "utf8"), HIDDEN);
  await database.execute("ALTER ROLE trellis SET search_path = public");
  gateway.start();
  await firm.ready();
  assert.equal((await firm.call("GET", "/v1/customers/ann")).name, "Ann Lee");
  await gateway.kill();
});

test("nor does it when a running gateway checks its tables again", LIMIT, async () => {
  const firm = branch("running", await startPostgres(site, "running"));
  const { database, gateways: [gateway] } = firm;
  await firm.setUp([]);
  await firm.addCustomer("ann", { name: "Ann Lee" });
  await database.execute("CREATE SCHEMA trellis; DELETE FROM admission");
  await eventually("it refuses or begins anew", async () => {
    await firm.send("GET", "/v1/customers/ann");
    return HIDDEN.test(await readFile(gateway.log, "utf8")) || (await schemasWithBooks(database)).length > 1;
  });
  assert.deepEqual(await schemasWithBooks(database), ["public"]);
  await database.execute("DROP SCHEMA trellis");
  assert.equal((await eventually("it answers again", () => firm.call("GET", "/v1/customers/ann"))).name, "Ann Lee");
  await gateway.kill();
});

test("books that a user may not read, and a table of the same name, do not hold back new books", LIMIT, async () => {
  const database = await startPostgres(site, "unread");
  await database.execute(`CREATE ROLE shop LOGIN; CREATE SCHEMA AUTHORIZATION shop; ALTER ROLE shop SET search_path = shop, public, office;
    CREATE SCHEMA office AUTHORIZATION shop; CREATE TABLE office.network (host TEXT); GRANT SELECT ON office.network TO shop`);
  const shop = branch("shop", { ...database, location: database.location.replace("//trellis@", "//shop@") });
  for (const firm of [branch("unread", database), shop]) {
    await firm.configure([]);
    await firm.importCustomers(["ann,,"]);
  }
  assert.deepEqual(await schemasWithBooks(database), ["public", "shop"]);
});

knownBug(1644, test)("the books know their own tables after a restore without comments", LIMIT, async () => {
  const firm = branch("bare", await startPostgres(site, "bare"));
  await firm.configure([]);
  await firm.importCustomers(["ann,,"]);
  // What `pg_restore --no-comments` leaves, and then the check that admits it.
  await firm.database.execute(`DO $$ DECLARE it regclass; BEGIN
    FOR it IN SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' LOOP EXECUTE format('COMMENT ON TABLE %s IS NULL', it); END LOOP;
    END $$; DELETE FROM admission`);
  await firm.importCustomers(["bea,,"]);
  // What a backup of 0.2.0 leaves when it is restored over that.
  await firm.database.execute(`DROP FUNCTION books_tally, books_are_admitted, books_must_be_admitted CASCADE; DROP TABLE tallies, admission;
    DELETE FROM _sqlx_migrations WHERE version > 1060`);
  const refusal = await firm.importCustomers(["cy,,"]).catch((error) => (/need the name/.test(error.stderr) ? error.stderr : Promise.reject(error)));
  assert.equal(refusal, undefined);
});

test("a user who may not read the catalog begins books (bug 1680)", LIMIT, async () => {
  const database = await startPostgres(site, "hardened");
  await database.execute("CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA public TO clerk; REVOKE SELECT ON pg_attribute FROM PUBLIC");
  const firm = new Firm(site, network, "south", { ...database, location: database.location.replace("//trellis@", "//clerk@") }, { folder: "hardened-south" });
  await firm.configure([]);
  await firm.importCustomers(["ann,,"]);
  assert.deepEqual(await database.query("SELECT id FROM posted_customers"), [{ id: "ann" }]);
});
