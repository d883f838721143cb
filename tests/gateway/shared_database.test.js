// Migrations touch no table of a PostgreSQL database that is not the books' own (bug 1520).

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, startNetwork, startPostgres } from "./processes.js";

const LIMIT = { timeout: 600_000 };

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
