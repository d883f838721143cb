// Clients generated for Python and TypeScript, from the node's OpenAPI document and from the gateway's, make payments.
// CLIENTS_PYTHON names a virtual environment with the generator and what pay.py needs.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { ed25519 } from "@noble/curves/ed25519.js";
import { bech32m } from "@scure/base";

import { Site, eventually, startNetwork } from "../gateway/processes.js";

const here = fileURLToPath(new URL(".", import.meta.url));
const generated = join(here, "generated");
const PATH = [join(process.env.CLIENTS_PYTHON ?? "", "bin"), join(here, "../node_modules/.bin"), process.env.PATH].join(":");

let site, network, urls;

/** Fails on any warning, too. */
async function run(program, ...words) {
  const options = { cwd: generated, env: { ...process.env, PATH, PYTHONPATH: generated }, timeout: 240_000 };
  const { stdout, stderr } = await promisify(execFile)(program, words, options).catch((error) => assert.fail(error.message + error.stdout));
  assert.doesNotMatch(stdout + stderr, /warn|⚠/i);
  return stdout;
}

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { options: ["--gateways"] });
  urls = { gateway: network.gateways[0].api, node: network.nodes[0].api };
  await rm(generated, { recursive: true, force: true });
  await mkdir(generated);
  for (const [name, url] of Object.entries(urls)) await writeFile(join(generated, `${name}.json`), await (await fetch(`${url}/openapi.json`)).text());
});
after(() => site?.close());

async function pays(...command) {
  const { secretKey, publicKey } = ed25519.keygen();
  const key = [Buffer.from(secretKey).toString("hex"), bech32m.encode("trl", bech32m.toWords(publicKey), 90)];
  await eventually("the gateway is ready", async () => (await fetch(`${urls.gateway}/ready`)).ok);
  assert.match(await run(...command, urls.gateway, urls.node, network.hash, ...key, network.gateways[1].firm), /^confirmed in ledger \d+/);
}

test("Python", async () => {
  for (const name of Object.keys(urls)) {
    await run("openapi-python-client", "generate", "--path", `${name}.json`, "--meta", "none", "--output-path", `${name}_client`, "--fail-on-warning");
  }
  await pays("python", join(here, "pay.py"));
});

test("TypeScript", async () => {
  for (const name of Object.keys(urls)) await run("openapi-typescript", `${name}.json`, "--output", `${name}.d.ts`);
  await run("tsc", "--strict", "--module", "nodenext", "--target", "es2022", "--outDir", generated, join(here, "pay.ts"));
  await pays("node", "pay.js");
});

test("what the node's document offers as plain text comes as that", async () => {
  for (const path of ["/metrics", "/v1/ledgers/stream"]) {
    const reply = await fetch(urls.node + path, { headers: { accept: "text/plain" } });
    assert.match(reply.headers.get("content-type"), /^text\/plain/);
    await reply.body.cancel();
  }
});
