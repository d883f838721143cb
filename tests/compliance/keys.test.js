// Keys behind a token, as docs/compliance.md and docs/operating/keys.md describe them. The token is SoftHSM.

import assert from "node:assert/strict";
import { mkdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { http } from "../gateway/firms.js";
import { Site, eventually, run, startNetwork, trellis } from "../gateway/processes.js";

const WRAPPING = "pkcs11:token=vault;object=wrapping";

let site, network, tokens;

before(async () => {
  site = await Site.open();
  tokens = join(site.folder, "tokens");
  await mkdir(tokens);
  await writeFile(`${tokens}.conf`, `directories.tokendir = ${tokens}\n`);
  Object.assign(process.env, { SOFTHSM2_CONF: `${tokens}.conf`, TRELLIS_PIN: "1234", TRELLIS_PKCS11_MODULE: "/usr/lib/softhsm/libsofthsm2.so" });
  await run("softhsm2-util", ["--init-token", "--free", "--label", "vault", "--pin", "1234", "--so-pin", "5678"]);
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
});
after(() => site?.close());

async function wrap(file) {
  const digits = (await readFile(file, "utf8")).trim();
  await trellis("key", "wrap", file, `${file}.wrapped`, "--by", WRAPPING);
  await rename(`${file}.wrapped`, file);
  assert.ok(!(await readFile(file, "utf8")).includes(digits));
}

async function withoutToken(work) {
  await rename(tokens, `${tokens}.away`);
  await mkdir(tokens);
  await work().finally(() => rename(`${tokens}.away`, tokens));
}

test("validators start from wrapped keys, and go on closing ledgers once the token is gone", async () => {
  const fileOf = ({ name }) => join(network.dir, "nodes", name, "node.key");
  for (const node of network.nodes) {
    await node.kill();
    await wrap(fileOf(node));
    await node.start();
  }
  for (const { api, name } of network.nodes) await eventually(`${name} is ready`, async () => (await http(`${api}/ready`)).status === 200);
  const file = fileOf(network.nodes[0]);
  await withoutToken(async () => {
    assert.equal((await network.wallet("pay", "alice", "bob", "1", "USD")).status, "confirmed");
    await assert.rejects(trellis("key", "show", file), /no token called vault is present/);
  });
  const damaged = (await readFile(file, "utf8")).replace(/.\n$/, (last) => (last[0] === "0" ? "1" : "0"));
  await writeFile(`${file}.damaged`, damaged, { mode: 0o600 });
  await assert.rejects(trellis("key", "show", `${file}.damaged`), /did not wrap this secret/);
});
