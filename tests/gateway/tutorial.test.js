// Runs the `sh` blocks of docs/start/tutorial.md in one shell. A block that follows one shows what that must print.

import assert from "node:assert/strict";
import { readFile, symlink } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { TRELLIS } from "../devnet.js";
import { Site, clearOfMidnight, run } from "./processes.js";

// Needs a calm disk: its quote must come within 5 s, and the page asks only once.

const END_OF_STEP = "=== end of step ===";
const PATIENCE_S = 120;

/** The page's commands, with its ports moved to begin at `firstPort`. */
function stepsOf(page, firstPort) {
  const steps = [];
  for (const [, language, text] of page.matchAll(/^```(\w+)\n(.*?)^```$/gms)) {
    if (language === "sh") steps.push({ script: text.replace(/\b76\d\d\b/g, (port) => firstPort + (port % 100)) });
    if (language === "json" || language === "text") steps.at(-1).prints = text;
  }
  return steps;
}

test("the tutorial leads from nothing to a reconciled remittance, and prints what it shows", async (t) => {
  // It shows the books of one day.
  await clearOfMidnight(PATIENCE_S * 1_000);

  const site = await Site.open();
  t.after(() => site.close());
  await symlink(fileURLToPath(new URL("../../networks", import.meta.url)), join(site.folder, "networks"));
  const steps = stepsOf(await readFile(new URL("../../docs/start/tutorial.md", import.meta.url), "utf8"), site.ports(16));
  const script = ["trap 'jobs -p | xargs -r kill; wait' EXIT", ...steps.map((step) => `${step.script}echo ${END_OF_STEP}`)].join("\n");
  const env = { ...site.environment, PATH: `${dirname(TRELLIS)}:${process.env.PATH}` };
  const printed = (await run("timeout", [PATIENCE_S, "bash", "-euo", "pipefail", "-c", script], { cwd: site.folder, env })).split(`${END_OF_STEP}\n`);

  assert.match(printed.join(""), /match the ledger/);
  for (const [index, step] of steps.entries()) {
    if (step.prints) assert.equal(printed[index], step.prints, step.script);
  }
});
