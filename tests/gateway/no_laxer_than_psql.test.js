// Given one URL and one environment, the gateway trusts no PostgreSQL server that psql turns down (bugs 1831 and 1832).

import assert from "node:assert/strict";
import { copyFile, mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { REACHED, connectTo } from "./connecting.js";
import { Site, run, startNetwork, startPostgres } from "./processes.js";

const MODES = ["prefer", "require", "verify-ca", "verify-full"];
const servers = {};
let site, network;
let serial = 0;

const at = (name) => join(site.folder, name);
const openssl = (line) => run("openssl", line.split(" "), { cwd: site.folder });
const NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

/** It takes only TLS, so that psql cannot fall back to none. */
async function serve(name, authority, address) {
  await openssl(`req -new ${NEW_KEY} -subj /CN=${name} -keyout ${name}.key -out ${name}.csr`);
  await writeFile(at("names"), `subjectAltName = IP:${address}\n`);
  await openssl(`x509 -req -in ${name}.csr -CA ${authority}.crt -CAkey ${authority}.key -out ${name}.crt${address ? " -extfile names" : ""}`);
  if (process.getuid() === 0) await run("chown", ["postgres", at(`${name}.key`)]);
  const tls = ["ssl=on", `ssl_cert_file=${at(`${name}.crt`)}`, `ssl_key_file=${at(`${name}.key`)}`, `hba_file=${at("hba")}`];
  servers[name] = (await startPostgres(site, name, tls)).port;
}

async function home(name, files) {
  await mkdir(at(`${name}/.postgresql`), { recursive: true });
  for (const [file, source] of Object.entries(files)) await copyFile(at(source), at(`${name}/.postgresql/${file}`));
}

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  await writeFile(at("hba"), "hostssl all all 127.0.0.1/32 trust\n");
  for (const name of ["ours", "public"]) await openssl(`req -x509 ${NEW_KEY} -subj /CN=${name} -keyout ${name}.key -out ${name}.crt`);
  for (const server of [["sound", "ours", "127.0.0.1"], ["misnamed", "ours", "127.0.0.2"], ["foreign", "public", "127.0.0.1"], ["stranger", "public", "127.0.0.2"], ["old", "ours"]]) await serve(...server);
  await Promise.all([writeFile(at("index"), ""), writeFile(at("ca.cnf"), "[ca]\ndefault_ca = it\n[it]\ndatabase = index\ndefault_md = sha256\ndefault_crl_days = 1\n")]);
  await mkdir(at("lists"));
  for (const step of ["-revoke sound.crt", "-gencrl -out lists/ours.crl"]) await openssl(`ca -config ca.cnf -cert ours.crt -keyfile ours.key ${step}`);
  await openssl("rehash lists");
  await Promise.all([home("bare", {}), home("rooted", { "root.crt": "ours.crt" }), home("revoking", { "root.crt": "ours.crt", "root.crl": "lists/ours.crl" })]);
  await writeFile(at("services"), `[books]\nsslmode=verify-full\nsslrootcert=${at("ours.crt")}\n`);
});
after(() => site?.close());

/** What each says. The system trusts the authority `public`. */
async function ask(server, query, more) {
  const [url, env] = [`postgres://trellis@127.0.0.1:${servers[server]}/absent?${query}`, { HOME: at("bare"), SSL_CERT_FILE: at("public.crt"), ...more }];
  const psql = run("psql", ["-Xw", url, "-c", ""], { env: { ...process.env, ...env } }).catch(({ stderr }) => stderr);
  return { psql: await psql, gateway: await connectTo({ site, network }, `gateway-${++serial}`, url, env) };
}

test("with an authority from the URL, a variable or the home folder, it trusts the servers that psql does", async () => {
  const authorities = [[[`sslrootcert=${at("ours.crt")}`], {}], [[], { PGSSLROOTCERT: at("ours.crt") }], [[], { HOME: at("rooted") }], [["sslrootcert="], { HOME: at("rooted") }]];
  const modes = [[[], {}], [[], { PGREQUIRESSL: "1" }], ...MODES.flatMap((mode) => [[[`sslmode=${mode}`], {}], [[], { PGSSLMODE: mode }]])];
  const differences = [];
  for (const [[rootQuery, rootEnv], [modeQuery, modeEnv]] of authorities.flatMap((root) => modes.map((mode) => [root, mode]))) {
    const [query, env] = [[...rootQuery, ...modeQuery].join("&"), { ...rootEnv, ...modeEnv }];
    await Promise.all(["sound", "misnamed", "foreign"].map(async (server) => {
      const { psql, gateway } = await ask(server, query, env);
      if (server === "sound") assert.match(psql, REACHED);
      if (REACHED.test(psql) !== REACHED.test(gateway)) differences.push(`${server} ?${query} ${JSON.stringify(env)}: ${gateway}`);
    }));
  }
  assert.deepEqual(differences, []);
});

test("it is turned away by whatever else turns psql away, and says what that is", async (t) => {
  const cases = [
    ["sound", "sslmode=verify-full", { HOME: at("revoking") }, /root\.crl lists revoked/],
    ["sound", "sslmode=require", { HOME: at("rooted"), PGSSLCRL: at("lists/ours.crl") }, /PGSSLCRL lists revoked/],
    ["sound", `sslrootcert=${at("ours.crt")}`, { PGSSLCRLDIR: at("lists") }, /PGSSLCRLDIR lists revoked/],
    ["foreign", "", { PGSERVICE: "books", PGSERVICEFILE: at("services") }, /PGSERVICE is set/],
    ["foreign", "", { PGCHANNELBINDING: "require" }, /PGCHANNELBINDING is set/],
    ["foreign", "", { PGGSSENCMODE: "require" }, /PGGSSENCMODE is set/],
    ["foreign", "", { PGSSLMODE: "verify_full" }, /is no mode/],
    ["foreign", `application_name=a#b&sslmode=verify-full&sslrootcert=${at("ours.crt")}`, {}, /write %23/],
    ["stranger", "sslmode=verify-ca", {}, /must show a certificate/],
    ["stranger", "sslmode=verify-ca", { PGSSLROOTCERT: "system" }, /must show a certificate/],
  ];
  for (const [server, query, env, reason] of cases) {
    await t.test(`${query.split("/")[0]} ${Object.keys(env)}`, async () => {
      const { psql, gateway } = await ask(server, query, env);
      assert.doesNotMatch(psql, REACHED);
      assert.match(gateway, reason);
    });
  }
  assert.match((await ask("foreign", "", { PGSSLROOTCERT: "system", PGCHANNELBINDING: "prefer" })).gateway, REACHED);
});

test("it says how to replace a certificate of version 1", async (t) => {
  if (!(await openssl("x509 -noout -text -in old.crt")).includes("Version: 1")) return t.skip("this openssl makes only version 3");
  for (const query of ["", "sslmode=require", `sslrootcert=${at("ours.crt")}`]) assert.match((await ask("old", query)).gateway, /of version 1.*-extfile/);
});
