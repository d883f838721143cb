// Set-ups that psql connects with (bug 1831).

import assert from "node:assert/strict";
import { chmod, mkdir } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { REACHED, connectTo } from "./connecting.js";
import { Site, run, startNetwork, startPostgres } from "./processes.js";

let site, network, port;
const at = (name) => join(site.folder, name);

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  await run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=db -keyout db.key -out db.crt".split(" "), { cwd: site.folder });
  if (process.getuid() === 0) await run("chown", ["postgres", at("db.key")]);
  await mkdir(at("sockets"));
  await chmod(at("sockets"), 0o777);
  ({ port } = await startPostgres(site, "db", ["ssl=on", `ssl_cert_file=${at("db.crt")}`, `ssl_key_file=${at("db.key")}`, `unix_socket_directories=${at("sockets")}`]));
});
after(() => site?.close());

async function ask(folder, query, more) {
  const [url, env] = [`postgres://trellis@127.0.0.1:${port}/absent?${query}`, { HOME: site.folder, ...more }];
  assert.match(await run("psql", ["-Xw", url, "-c", ""], { env: { ...process.env, ...env } }).catch(({ stderr }) => stderr), REACHED);
  return connectTo({ site, network }, folder, url, env);
}

test("if the file in PGSSLROOTCERT is missing, it names that file and the variable", async () => {
  assert.match(await ask("missing", "sslmode=require", { PGSSLROOTCERT: at("gone.crt") }), /gone\.crt, from PGSSLROOTCERT/);
});

test("if the file in the URL is missing, it names that file and the parameter", async () => {
  assert.match(await ask("missing", `sslmode=require&sslrootcert=${at("gone.crt")}`), /gone\.crt, from sslrootcert/);
});

test("a mode from the environment has no effect on a Unix socket", async () => {
  for (const env of [{ PGREQUIRESSL: "1" }, { PGSSLMODE: "require" }]) assert.match(await ask("socket", `host=${at("sockets")}`, env), REACHED);
});
