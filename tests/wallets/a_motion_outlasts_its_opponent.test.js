// A firm that gets hold of a motion can send it early with its own signature on it, and then replace its admin key.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";

import { Site, startNetwork, trellis } from "../gateway/processes.js";
import { program } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const node = ["--node", network.nodes[0].api];
const keysOf = (...firms) => firms.flatMap((firm) => ["--key", join(network.dir, `admin/${firm}.key`)]);

after(() => site.close());

test("a motion that an opponent sent early and voided is pending again once its sponsor sends it", { timeout: 120_000 }, async () => {
  const [file, next] = ["motion.json", "next-admin.key"].map((name) => join(site.folder, name));
  const standing = async () => (await (await fetch(`${network.nodes[0].api}/v1/trust/edits`)).json()).edits.find(({ edit }) => edit.firm === "north");
  await trellis("trust", "plan", ...node, "--firm", "north", "--charter", "safety_margin=1", "--out", file);
  // Validators refuse this margin, so the motion stays pending however long the opponent takes.
  await writeFile(file, (await readFile(file, "utf8")).replace('"safety_margin": 1', '"safety_margin": 3'));
  const send = (...firms) => program(["trust", "propose", ...node, "--edit", file, "--unchecked", ...keysOf(...firms)]);

  await send("north", "east", "west");
  await trellis("trust", "propose", ...node, "--firm", "west", "--rotate-admin", (await trellis("key", "new", next)).trim(), ...keysOf("west"), "--key", next);
  const voided = await standing();
  assert.equal(voided.state, "lapsed");
  assert.equal(voided.lapses_ms, voided.edit.expiry_ms);

  const { all } = await send("north", "east", "south", "west");
  assert.equal((await standing()).state, "refused", all);
});
