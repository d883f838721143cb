// Runs the script of each bug that is still open. README.md, beside this file, says how to add or remove one.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";
import { describe, test } from "node:test";

import { TRELLIS } from "../devnet.js";
import { knownBug } from "../known_bugs.js";

const HERE = import.meta.dirname;
const [AT_ONCE, PORTS_PER_SCRIPT, TIMEOUT_MS] = [3, 100, 900_000];
const FIRST_PORT = Number(process.env.OPEN_BUGS_PORT ?? 8_200);
// Twice as many blocks as are in use, so that each rests between two scripts.
const blocks = Array.from({ length: 2 * AT_ONCE }, (_, block) => FIRST_PORT + block * PORTS_PER_SCRIPT);

async function run(script) {
  const port = blocks.shift();
  const env = { ...process.env, BASE_PORT: port, CHECKOUT: join(HERE, "../.."), PYTHONDONTWRITEBYTECODE: 1 };
  const ended = await new Promise((resolve) =>
    execFile("python3", [script, dirname(TRELLIS)], { env, timeout: TIMEOUT_MS }, (error, out, errors) =>
      resolve({ code: error ? error.code : 0, said: out + errors }),
    ),
  );
  blocks.push(port);
  return ended;
}

describe("open bugs", { concurrency: AT_ONCE }, () => {
  for (const name of readdirSync(HERE, { recursive: true }).sort()) {
    const [script, number] = [join(HERE, name), name.match(/\bbug_(\d+)_\w+\.py$/)?.[1]];
    if (!number) continue;
    const racy = readFileSync(script, "utf8").includes("# The fault depends on a race");
    knownBug(number, test, { racy })(name, async () => {
      const { code, said } = await run(script);
      if (code !== 0 && code !== 1) throw new Error(`it could not stage its fault:\n${said}`);
      assert.equal(code, 0, said.match(/^FAULT.*/m)?.[0] ?? said);
    });
  }
});
