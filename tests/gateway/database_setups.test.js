// Ways of setting PostgreSQL up that release 0.2.0 took (bugs 1741 to 1743, 1745, 1746, and 1761 to 1763).

import assert from "node:assert/strict";
import { chown, mkdtemp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { knownBug } from "../known_bugs.js";
import { REACHED, connectTo } from "./connecting.js";
import { Firm } from "./firms.js";
import { Site, asPostgres, eventually, run, startNetwork, startPostgres, trellis } from "./processes.js";

const LIMIT = { timeout: 600_000 };
/** The next command then checks all tables, as after a restore. */
const UNADMIT = "DELETE FROM admission";
/** Leaves the tables that release 0.2.0 had. */
const UNMIGRATE = `DROP FUNCTION books_tally, books_are_admitted, books_must_be_admitted, books_keep_erased CASCADE;
  DO $$ DECLARE it regclass; BEGIN
    FOR it IN SELECT objoid FROM pg_description WHERE description = 'Trellis keeps this table' LOOP EXECUTE format('DROP TABLE %s', it); END LOOP;
  END $$; DELETE FROM _sqlx_migrations WHERE version > 1060`;

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** A program's last statement can outlast it, and might deadlock with one that drops tables. */
const untilUnused = (database) =>
  eventually("no one is connected", async () => !(await database.query("SELECT 1 FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")).length);

/** A firm with a server of its own, whose books the role `clerk` owns. It is sponsored, so that each test has its own account. */
async function firmOfClerk(name, sql = "") {
  const database = await startPostgres(site, name);
  await database.execute(`CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA public TO clerk; ${sql}`);
  const firm = new Firm(site, network, `${name}.north`, { ...database, location: database.location.replace("//trellis@", "//") });
  await firm.configure([]);
  const importAs = async (user, id) => {
    await writeFile(join(firm.dir, "ids.csv"), `id\n${id}\n`);
    const env = { ...process.env, PGUSER: user };
    return run(TRELLIS, ["gateway", "import", firm.config, join(firm.dir, "ids.csv")], { env }).finally(() => untilUnused(database));
  };
  assert.match(await importAs("clerk", "ann"), /ann,trl1/);
  return { database, importAs };
}

const connect = (folder, url, env) => connectTo({ site, network }, folder, url, env);

test("sslrootcert is passed over where there is no TLS by nature or by choice, and nowhere else (bugs 1742 and 1762)", LIMIT, async (t) => {
  // A socket's path must be short.
  const [sockets, user] = [await mkdtemp("/tmp/trellis-socket-"), asPostgres(site)];
  t.after(() => rm(sockets, { recursive: true }));
  if (user.uid) await chown(sockets, user.uid, user.gid);
  const { port } = await startPostgres(site, "plain", [`unix_socket_directories=${sockets}`]);
  const [socket, tcp] = [`postgres:///absent?user=trellis&port=${port}&host=${sockets}&`, `postgres://trellis@127.0.0.1:${port}/absent?`];
  const authority = join(site.folder, "ca.pem");
  await writeFile(authority, "");
  for (const root of [`sslrootcert=${authority}`, "sslrootcert=system"]) {
    for (const url of [socket, `${tcp}sslmode=disable&`, `${tcp}sslmode=allow&`]) assert.match(await connect("plain-gateway", url + root), REACHED, url + root);
    for (const url of [`${socket}sslmode=require&`, tcp]) assert.match(await connect("plain-gateway", url + root), /does not support TLS/, url + root);
    for (const PGSSLMODE of ["disable", "allow"]) {
      assert.match(await connect("plain-gateway", tcp + root, { PGSSLMODE }), /does not support TLS/, `${root} with ${PGSSLMODE}`);
      assert.match(await connect("plain-gateway", socket + root, { PGSSLMODE }), REACHED, `${root} with ${PGSSLMODE}`);
    }
  }
});

test("sslrootcert=system means the system's authorities, and the server's name (bugs 1742 and 1761)", LIMIT, async () => {
  async function certify(name, address) {
    const [key, certificate] = ["key", "crt"].map((ending) => join(site.folder, `${name}.${ending}`));
    const names = ["-subj", `/CN=${name}`, "-addext", `subjectAltName=IP:${address}`, "-addext", "basicConstraints=critical,CA:FALSE"];
    await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", ...names, "-keyout", key, "-out", certificate]);
    if (process.getuid() === 0) await run("chown", ["postgres", key]);
    const { port } = await startPostgres(site, name, ["ssl=on", `ssl_cert_file=${certificate}`, `ssl_key_file=${key}`]);
    return { port, certificate };
  }
  const [named, misnamed] = [await certify("named", "127.0.0.1"), await certify("misnamed", "127.0.0.2")];
  for (const mode of ["prefer", "require", "verify-ca", "verify-full"]) {
    const ask = (server, trusted) =>
      connect("tls-gateway", `postgres://trellis@127.0.0.1:${server.port}/absent?sslmode=${mode}&sslrootcert=system`, { SSL_CERT_FILE: trusted.certificate });
    assert.match(await ask(named, named), REACHED, mode);
    assert.match(await ask(named, misnamed), /must show a certificate/, mode);
    assert.match(await ask(misnamed, misnamed), /must show a certificate/, mode);
  }
});

test("books need only four of PostgreSQL's catalogs, and the error names those (bugs 1741 and 1763)", LIMIT, async (t) => {
  const hide = "CREATE SCHEMA AUTHORIZATION clerk; REVOKE SELECT ON pg_locks, pg_database, pg_class, pg_namespace, pg_attribute FROM PUBLIC";
  const { database, importAs } = await firmOfClerk("hardened", hide);
  for (const catalog of ["pg_stat_activity", "pg_settings", "pg_trigger", "pg_index"]) {
    await database.execute(`SET search_path = clerk; ${UNADMIT}; REVOKE SELECT ON ${catalog} FROM PUBLIC`);
    const said = await importAs("clerk", "bea").catch(({ stderr }) => stderr);
    assert.match(said, new RegExp(`permission denied for \\w+ ${catalog}.*SELECT on .*${catalog}`));
    await knownBug(1741, t.test.bind(t))(`they open without ${catalog}`, () => assert.match(said, /bea,trl1/));
    await database.execute(`GRANT SELECT ON ${catalog} TO clerk`);
    assert.match(await importAs("clerk", "bea"), /bea,trl1/);
  }
});

test("an upgrade by one member of the owning role leaves the books to all of them (bug 1743)", LIMIT, async () => {
  const { database, importAs } = await firmOfClerk("group", "CREATE ROLE one LOGIN IN ROLE clerk; CREATE ROLE two LOGIN IN ROLE clerk");
  for (const [upgrading, other] of [["one", "two"], ["trellis", "clerk"]]) {
    await database.execute(UNMIGRATE);
    await importAs(upgrading, "bea");
    assert.match(await importAs(other, "cy"), /cy,trl1/);
    const owners = `SELECT relowner::regrole::text AS owner FROM pg_class WHERE relnamespace = 'public'::regnamespace
      UNION SELECT proowner::regrole::text FROM pg_proc WHERE pronamespace = 'public'::regnamespace`;
    assert.deepEqual(await database.query(owners), [{ owner: "clerk" }]);
  }
});

test("a user who does not own the tables is told what an upgrade needs (bug 1743)", LIMIT, async (t) => {
  const { database, importAs } = await firmOfClerk("granted");
  await database.execute(`${UNMIGRATE}; CREATE ROLE app LOGIN; GRANT ALL ON SCHEMA public TO app; GRANT ALL ON ALL TABLES IN SCHEMA public TO app`);
  const said = await importAs("app", "bea").catch(({ stderr }) => stderr);
  assert.match(said, /must be owner of table.*be a member of the role/);
  await knownBug(1743, t.test.bind(t))("it upgrades the books", () => assert.match(said, /bea,trl1/));
  await database.execute("GRANT clerk TO app");
  assert.match(await importAs("app", "bea"), /bea,trl1/);
});

test("a rebuild mends books that were restored without their functions (bug 1745)", LIMIT, async (t) => {
  const database = await startPostgres(site, "tables");
  const firm = new Firm(site, network, "tables.north", database);
  const [gateway] = firm.gateways;
  t.after(() => gateway.kill());
  await firm.setUp([]);
  await firm.addCustomer("ann", { name: "Ann Lee" }, { USD: "5" });
  await eventually("the books have their base", async () => (await database.query("SELECT 1 FROM posted_bases, webhook_cursor")).length);
  await gateway.kill();
  await untilUnused(database);
  const triggers = () => database.query("SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1");
  const whole = await triggers();
  // What is left of a dump that was made with `pg_dump -t`.
  await database.execute("DROP FUNCTION books_tally, books_are_admitted, books_must_be_admitted, books_keep_erased CASCADE");
  await knownBug(1745, t.test.bind(t))("they open as they are", () => assert.doesNotReject(firm.importCustomers(["bea,,"]), /lacks its triggers/));
  await trellis("gateway", "rebuild", firm.config);
  assert.deepEqual(await triggers(), whole);
  gateway.start();
  await firm.ready();
  assert.equal((await eventually("it answers", () => firm.call("GET", "/v1/customers/ann"))).name, "Ann Lee");
  assert.deepEqual(await eventually("it has balances", () => firm.balances("ann")), { USD: "5.00" });
});

test("the check of all tables is not held to the role's statement_timeout (bug 1746)", LIMIT, async () => {
  const { database, importAs } = await firmOfClerk("hasty");
  // The transaction that checks the tables ends by admitting them.
  await database.execute(`${UNADMIT}; ALTER ROLE clerk SET statement_timeout = '10min';
    CREATE TABLE limits (setting TEXT); GRANT ALL ON limits TO clerk;
    CREATE FUNCTION note_limit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO limits VALUES (current_setting('statement_timeout')); RETURN NULL; END $$;
    CREATE TRIGGER note_limit AFTER INSERT ON admission EXECUTE FUNCTION note_limit()`);
  await importAs("clerk", "bea");
  assert.deepEqual(await database.query("SELECT DISTINCT setting FROM limits"), [{ setting: "1h" }]);
});
