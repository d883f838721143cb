// The gateway gets to its database whenever psql could (bugs 639 to 641, and 643).

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { after, before, describe, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { whileStopped } from "./setbacks.js";

describe("the connection to PostgreSQL", { concurrency: true }, () => {
  let site, network;
  before(async () => {
    site = await Site.open();
    network = await startNetwork(site);
  });
  after(() => site?.close());

  async function open(folder, database, partners = []) {
    const firm = new Firm(site, network, "north", database, { folder });
    await Promise.all([firm.setUp(partners), ...partners.map((it) => it.setUp([firm]))]);
    await firm.addCustomer("ann", {}, { USD: "10" });
    await firm.addCustomer("bea");
    return firm;
  }
  const pays = (firm) =>
    eventually("it pays", async () => (await firm.call("POST", "/v1/payments", { from: "ann", to: "bea", amount: "1", asset: "USD" }, { key: "once" })).status === "confirmed");

  test("a publication of all tables stops no save", async () => {
    const [database, east] = [await startPostgres(site, "published-books"), new Firm(site, network, "east", sqliteFile(site, "east"))];
    const firm = await open("published", database, [east]);
    await Promise.all([east.addCustomer("eve", {}, { USD: "1" }), database.execute("CREATE PUBLICATION copy FOR ALL TABLES")]);
    await east.settle("/v1/remittances", { from: "eve", firm: "north", to: "bea", amount: "1", asset: "USD" });
    await eventually("it is saved", async () => (await firm.call("GET", "/v1/customers/bea/history")).entries.length === 1);
  });

  test("connections that reads have left idle serve payments, when the server has no more", async () => {
    const server = await startPostgres(site, "full-books");
    await server.execute("CREATE ROLE gateway LOGIN; GRANT ALL ON SCHEMA public TO gateway");
    const firm = await open("full", { location: server.location.replace("trellis@", "gateway@") });
    await server.execute("ALTER ROLE gateway CONNECTION LIMIT 4");
    await server.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'gateway'");
    await Promise.all(Array.from({ length: 40 }, () => firm.send("GET", "/v1/customers/bea/history")));
    await pays(firm);
    await eventually("it is saved", async () => (await firm.call("GET", "/v1/customers/bea/history")).entries.length === 1);
  });

  test("reads that are given up while a table is locked leave no connections behind (bug 2401)", async () => {
    const server = await startPostgres(site, "locked-books");
    const firm = await open("locked", server);
    const holding = server.execute("BEGIN; LOCK posted_entries; SELECT pg_sleep(600)").catch(() => {});
    const sessions = async (condition) => (await server.query(`SELECT pid FROM pg_stat_activity WHERE ${condition}`)).map(({ pid }) => pid);
    const [holder] = await eventually("it is locked", () => sessions("wait_event = 'PgSleep'").then((found) => found.length && found));
    const reads = () => sessions("wait_event_type = 'Lock' AND query LIKE 'SELECT%FROM posted_entries%'");
    const headers = { authorization: `Bearer ${firm.token}` };
    try {
      const givingUp = new AbortController();
      for (let count = 0; count < 8; count++) fetch(`${firm.gateways[0].url}/v1/customers/bea/history`, { headers, signal: givingUp.signal }).catch(() => {});
      await eventually("they wait for the lock", async () => (await reads()).length >= 8);
      givingUp.abort();
      await eventually("the server has ended them", async () => (await reads()).length === 0, 60_000);
    } finally {
      await server.execute(`SELECT pg_terminate_backend(${holder})`).then(() => holding);
    }
    await pays(firm);
  });

  test("it pays though each login takes 2.5 s", async () => {
    const [server, port] = [await startPostgres(site, "slow-books"), site.ports(1)];
    let loginMs = 0;
    const relay = createServer({ noDelay: true }, (client) => setTimeout(() => pipeline(client, connect({ port: server.port, host: "127.0.0.1", noDelay: true }), client, () => {}), loginMs));
    await once(relay.on("connection", (client) => client.on("error", () => {})).listen(port, "127.0.0.1").unref(), "listening");
    const firm = await open("slow", { location: server.location.replace(`:${server.port}/`, `:${port}/`) });
    loginMs = 2_500;
    await server.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'");
    await pays(firm);
  });

  test("a start waits for a database that is being made anew", async () => {
    const server = await startPostgres(site, "absent-books");
    await server.execute("CREATE DATABASE books");
    const firm = await open("absent", { location: server.location.replace(/postgres$/, "books") });
    const [gateway] = firm.gateways;
    await whileStopped(firm, () => eventually("it is set aside", () => server.execute("ALTER DATABASE books RENAME TO aside").then(() => true)));
    await eventually("it has missed it twice", async () => (await readFile(gateway.log, "utf8")).split("does not exist").length > 2 || !gateway.isRunning);
    assert.ok(gateway.isRunning);
    await server.execute("ALTER DATABASE aside RENAME TO books");
    await pays(firm);
  });
});
