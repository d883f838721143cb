// The files that an operator gives a gateway are read as they were meant, or refused with their line and the cause.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { Firm } from "./firms.js";
import { Site, eventually, run, sqliteFile, startNetwork, startPostgres, trellis } from "./processes.js";

let site, network, postgres, count = 0;

before(async () => {
  site = await Site.open();
  [network, postgres] = await Promise.all([startNetwork(site, { charter: { ledger_ms: 0 } }), startPostgres(site, "postgres")]);
});
after(() => site?.close());

async function file(content) {
  const path = join(site.folder, `${++count}.csv`);
  await writeFile(path, content);
  return path;
}

const refuses = (command, cause) => assert.rejects(command, ({ code, stderr }) => (assert.match(stderr, cause), code === 2));

for (const kind of ["SQLite", "PostgreSQL"]) {
  describe(`on ${kind}, an import`, () => {
    let firm;
    const load = async (content) => trellis("gateway", "import", firm.config, await file(content));
    const stored = (pattern) => firm.database.query(`SELECT id FROM addresses WHERE id LIKE '${pattern}' UNION SELECT customer FROM personal_details WHERE customer LIKE '${pattern}'`);

    before(async () => {
      firm = new Firm(site, network, "north", kind === "SQLite" ? sqliteFile(site, "imports") : postgres, { folder: kind });
      await firm.configure([]);
      assert.match(await load("id\nbefore-the-first-start\n"), /start,trl1/);
      firm.gateways[0].start();
      await firm.ready();
    });

    test("reads a file however a spreadsheet has saved it", async () => {
      for (const content of [
        'id,phone,name,accepts_remittances\nann,+12025550101,"López, Ana",false\n',
        '\ufeffID,Phone,Name,Accepts Remittances\r\nann,+12025550101,"López, Ana",FALSE\r\n,,,\r\n',
        'id, phone, name, accepts-remittances\n ann\u00a0, +1 (202) 555-0101,"López, Ana", no',
        "\n\nname;id;accepts_remittances;phone;;\nLópez, Ana;ann;0;+1 202 555 0101;;\n",
        "id\tphone\tname\taccepts_remittances\rann\t+12025550101\tLópez, Ana\tFalse\r",
      ]) {
        await load("id,phone,name,accepts_remittances\nann,+12025550199,Before,true\n");
        assert.match(await load(content), /^id,address\nann,trl1\w+\n$/);
        const { phone, name, accepts_remittances } = await firm.call("GET", "/v1/customers/ann");
        assert.deepEqual([phone, name, accepts_remittances], ["+12025550101", "López, Ana", false], content);
      }
    });

    test("takes an id that a spreadsheet might have made up once the books have it", async () => {
      for (const id of ["Total", "7.0"]) await firm.addCustomer(id);
      await load("id,name,accepts_remittances\nTotal,Total Kenya,Y\n7.0,Seven,N\n7.5,Nan,\n12e45,,\n");
      const customers = await Promise.all(["Total", "7.0", "7.5"].map((id) => firm.call("GET", `/v1/customers/${id}`)));
      assert.deepEqual(customers.map(({ name, accepts_remittances }) => `${name} ${accepts_remittances}`), ["Total Kenya true", "Seven false", "Nan true"]);
    });

    test("that is refused names the line and the cause, and changes nothing", async () => {
      await load("id,phone\nowner,+12025550120\n");
      const many = Array.from({ length: 6_000 }, (_, number) => `x${number},\n`).join("");
      for (const [content, cause] of [
        ["id,mobile\nx1,+12025550110\n", /line 1: "mobile" is no column/],
        ["id,name,Name\nx1,A,B\n", /line 1: two columns are called name/],
        ["id,phone\r\nx1,+12025550110\r\n\r\nx2,1.20256E+10\r\n", /line 4: "1.20256E\+10" is no phone number/],
        ["id,phone\nx1,+12025550110\nx2,+1 202 555 0110\n", /line 3: \+12025550110 is on line 2 too/],
        ["id,phone\nx1,+39 06 6988 0000\nx2,+254 0711 000001\n", /line 3: .* a zero after its country code.* write \+254711000001/],
        ["id,phone\nx1,+2540711000001\n", /line 2: .* write \+254711000001/],
        ["id,phone\nx1,+44 (020) 7946 0000\n", /line 2: .* write \+442079460000/],
        ['id,name\nx1,Ana\nx2,"\nx3,"\n', /line 3: .* ditto mark/],
        ["id\nx1\nx1\n", /line 3: x1 is on line 2 too/],
        ["id,name\nx1,Lopez, Ana\n", /line 2: "Ana" is in a column that has no name/],
        ['id,name\nx1,"Ana\nx2,Bea\n', /line 2: a quote is never closed/],
        ["Our customers\n\nid,name\nx1,Ana\n", /line 1: no column is called id/],
        ["id,phone,name\nx1,+1202555", /line 2: it has fewer cells/],
        ["id,name\nx1,Ana\nid,name\n", /line 3: it names the columns again/],
        ["id,name\nx1,Ana\n1042.0,Ben\n", /line 3: 1042.0 may be a number that was saved in another form/],
        ["id\nx1\n1.04E15\n", /line 3: 1.04E15 may be a number/],
        ["id,name\nx1,Ana\nTOTALS,1\n", /line 3: TOTALS may begin a row of totals/],
        ["id,name\nx1,Ana\nNULL,Ben\n", /line 3: NULL may stand for an id/],
        ["id,name\nx1,Null\nx2,#N/A\n", /line 3: #N\/A may stand for a name/],
        ...["#NUM!", "#NULL!", "#SPILL!", "#NAME?", "#WERT!"].map((name) => [`id,name\nx1,#1 Motors!\nx2,${name}\n`, /line 3: #.* may stand for a name/]),
        ["id,accepts_remittances\nx1,maybe\n", /line 2: accepts_remittances is "maybe"/],
        [Buffer.from("id,name\nx1,López\n", "latin1"), /line 2: it is not UTF-8/],
        ["", /it is empty/],
        [`id,phone\n${many}x,+12025550120\n`, /line 6002: the customer owner has \+12025550120/],
        [`id,phone\n${many}x y,\n`, /line 6002: "x y" is no customer's id/],
      ]) {
        await refuses(load(content), cause);
        assert.deepEqual(await stored("x%"), []);
      }
    });
  });
}

test("a list of ids finds the money of a customer whom the books lack, or is refused", async () => {
  // Under another firm the same seed has another account, but gives the same addresses.
  const lost = new Firm(site, network, "west", sqliteFile(site, "lost"), { folder: "lost" });
  await lost.configure([]);
  await lost.importCustomers(["c-1,,"]);
  await lost.deposit(lost.customers.get("c-1"), "50", "USD");
  const firm = new Firm(site, network, "east", sqliteFile(site, "found"), { folder: "found", seedOf: lost });
  await firm.setUp([]);
  const reconcile = async (content) => firm.reconcile(undefined, "--customers", await file(content));
  await eventually("the node shows the deposit", async () => (await reconcile("id\nc-1\n")).exitCode === 1);
  for (const content of ["id\nc-1 \n", "Name;ID\nAna; c-1\u00a0\n"]) {
    const [{ customer, ledger }] = (await reconcile(content)).differences;
    assert.deepEqual([customer, ledger], ["c-1", "50.00"]);
  }
  for (const [content, cause] of [["c-1\n", /no column is called id/], ["", /empty/], ["id\n", /lists no customer/], ["id\nc 1\n", /line 2/], ["id\n1042.0\n", /line 2: 1042.0 may be a number/], ['id,name\nc-0,"Ana\nc-1,Bea\n', /line 2: a quote/]]) {
    await refuses(reconcile(content), cause);
  }
});

async function init(database) {
  const dir = join(site.folder, `gateway-${++count}`);
  const printed = await trellis("gateway", "init", dir, "--network", network.hash, "--firm", "south", "--node", network.nodes[0].api, "--database", database);
  await trellis(...printed.match(/gateway certify .*/)[0].replace("admin.key", join(network.dir, "admin/south.key")).split(" "));
  return join(dir, "gateway.toml");
}
const openBooks = async (config) => trellis("gateway", "import", config, await file("id\nann\n"));

test("a mistaken `database` is an error, and makes no books", async () => {
  const config = await init("books.sqlite");
  const [settings, files] = [await readFile(config, "utf8"), await readdir(join(config, ".."))];
  for (const database of ["host=127.0.0.1 dbname=books", "${DATABASE_URL}", "DATABASE_URL", "sqlite:books.db", "", `jdbc:${postgres.location}`, `${postgres.location}?ssl=true`]) {
    await refuses(init(database), /cannot use `database`/);
    await writeFile(config, settings.replace("books.sqlite", () => database));
    await refuses(openBooks(config), /cannot use `database`/);
    assert.deepEqual(await readdir(join(config, "..")), files);
  }
  await writeFile(config, settings);
  await refuses(trellis("gateway", "move", config, join(site.folder, "elsewhere")), /postgres:\/\//);
  assert.ok(!existsSync(join(site.folder, "elsewhere")));
});

test("a PostgreSQL server beyond loopback must prove its name, unless the URL says otherwise", async () => {
  // To the gateway this is no loopback address, and yet it leads to the test's own server.
  const afar = (server) => server.location.replace("127.0.0.1", "0.0.0.0");
  const [key, certificate] = ["key", "crt"].map((ending) => join(site.folder, `server.${ending}`));
  const names = ["-subj", "/CN=books", "-addext", "subjectAltName=IP:0.0.0.0", "-addext", "basicConstraints=critical,CA:FALSE"];
  await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", ...names, "-keyout", key, "-out", certificate]);
  if (process.getuid() === 0) await run("chown", ["postgres", key]);
  const [plain, secure] = await Promise.all([startPostgres(site, "plain"), startPostgres(site, "secure", ["ssl=on", `ssl_cert_file=${certificate}`, `ssl_key_file=${key}`])]);
  for (const server of [plain, secure]) await refuses(openBooks(await init(afar(server))), /must show a certificate/);
  assert.match(await openBooks(await init(`${afar(secure)}?sslrootcert=${certificate}`)), /ann,trl1/);
  assert.match(await openBooks(await init(`${afar(plain)}?sslmode=disable`)), /ann,trl1/);
});

test("an authority that the URL names is the only one, and otherwise the system's count (bug 423)", async () => {
  async function certify(name) {
    const [key, certificate] = ["key", "crt"].map((ending) => join(site.folder, `${name}.${ending}`));
    const names = ["-subj", `/CN=${name}`, "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"];
    await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", ...names, "-keyout", key, "-out", certificate]);
    if (process.getuid() === 0) await run("chown", ["postgres", key]);
    return { key, certificate };
  }
  const [shown, other] = await Promise.all(["shown", "other"].map(certify));
  const { location } = await startPostgres(site, "pinned", ["ssl=on", `ssl_cert_file=${shown.certificate}`, `ssl_key_file=${shown.key}`]);
  const env = { ...process.env, SSL_CERT_FILE: shown.certificate };
  const connects = async (query) => {
    const config = await init(`${location.replace(/postgres$/, "absent")}?${query}`);
    // Only a server that was trusted gets to say that.
    return run(TRELLIS, ["gateway", "alarms", config], { env }).catch(({ stderr }) => /"absent" does not exist/.test(stderr));
  };
  for (const mode of ["prefer", "require", "verify-ca", "verify-full"]) {
    const tried = [await connects(`sslmode=${mode}&sslrootcert=${shown.certificate}`), await connects(`sslmode=${mode}&sslrootcert=${other.certificate}`)];
    assert.deepEqual(tried, [true, false], mode);
  }
  assert.equal(await connects("sslmode=verify-full"), true);
});

test("new books need a database that can hold every name", async () => {
  await postgres.execute("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0");
  await refuses(openBooks(await init(postgres.location.replace(/postgres$/, "latin"))), /its encoding is LATIN1/);
});

test("a weak webhook secret, and a required detail that no person has, are refused", async () => {
  const config = await init("books.sqlite");
  const settings = await readFile(config, "utf8");
  const webhook = (secret) => [`[webhook]\nurl = "http://127.0.0.1:${site.ports(1)}"\nsecret = "${secret}"`, /24 or more random bytes/];
  const required = [`[remittances]\nlisten = "127.0.0.1:${site.ports(1)}"\ncertificate_file = "c.json"\nrequired_details = ["originator.address"]`, /names originator.address/];
  for (const [section, cause] of [...["", "whsec_", `whsec_${btoa("x".repeat(23))}`].map(webhook), required]) {
    await writeFile(config, `${settings}\n${section}\n`);
    await refuses(openBooks(config), cause);
  }
});
