// Schemathesis sends every route what its document allows and what it forbids, and holds each reply to the document.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { startDevnet } from "./devnet.js";
import { Site, startNetwork } from "./gateway/processes.js";

/** Fixed, so that a commit passes or fails by its own merits. Set another to search further. */
const SEED = process.env.OPENAPI_SEED ?? "1";

/**
 * No schema can say that a checksum or a signature must be right, so 400 is a fair reply to what it allows. What it
 * forbids must get one of this API's own refusals, of which 413, for too many payments, is not on the tool's list.
 */
const CHECKS = `
[checks]
positive_data_acceptance.expected-statuses = ["200", "400", "404"]
negative_data_rejection.expected-statuses = ["400", "404", "405", "413", "415"]
`;

test("no request gets a server error, and every reply is as documented", async (t) => {
  const devnet = await startDevnet();
  t.after(devnet.stop);
  const { id, ledger } = await devnet.wallet("pay", "alice", "bob", "1", "USD", "--reference", "rent");
  await devnet.trellis("trust", "propose", "--firm", "m09", "--key", join(devnet.dir, "admin/m09.key"), "--rely-on", "6 of (m01, m02, m03, m04, m05, m06, m07, m08)");

  // Made-up ids and addresses lead nowhere, so the routes that take them run a second time with real ones.
  const real = `[parameters]\n"path.id" = "${id}"\n"path.address" = "${devnet.addresses.alice}"\n"path.sequence" = ${ledger}\n`;
  for (const [parameters, only] of [["", []], [real, ["--include-path-regex", "\\{(id|address|sequence)\\}"]]]) {
    const config = join(devnet.folder, "schemathesis.toml");
    await writeFile(config, parameters + CHECKS);
    // The stream of ledgers never ends, and is tested in Rust.
    const run = ["run", `${devnet.url}/openapi.json`, "--exclude-path", "/v1/ledgers/stream", ...only];
    const options = ["--seed", SEED, "--max-examples", "20", "--suppress-health-check", "all", "--request-timeout", "120"];
    const program = process.env.SCHEMATHESIS ?? "schemathesis";
    const child = spawn(program, ["--config-file", config, ...run, ...options], { cwd: devnet.folder, stdio: "inherit" });
    assert.deepEqual(await once(child, "exit"), [0, null]);
  }
});

test("the same holds for a gateway", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const [{ api }] = (await startNetwork(site, { options: ["--gateways"] })).gateways;
  const config = join(site.folder, "schemathesis.toml");
  // It also has refusals of its own, such as for a customer that does not exist.
  await writeFile(config, CHECKS.replace('"200", "400", "404"', '"200", "400", "404", "409", "422"'));
  const run = ["run", `${api}/openapi.json`, "--header", "Authorization: Bearer devnet"];
  const options = ["--seed", SEED, "--max-examples", "20", "--suppress-health-check", "all", "--request-timeout", "120"];
  const child = spawn(process.env.SCHEMATHESIS ?? "schemathesis", ["--config-file", config, ...run, ...options], { cwd: site.folder, stdio: "inherit" });
  assert.deepEqual(await once(child, "exit"), [0, null]);
});
