// Only its own firm can override a validator's amnesia, so the shipped alert must fire there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";

const rules = readFileSync(new URL("../../deploy/alerts.yml", import.meta.url), "utf8");
const [, series] = rules.match(/alert: TrellisAmnesia\s+expr: (\S+) == 1\n/);

test("the alert for amnesia holds while the others need the validator that lost its disk", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  /** The value that the rule compares with 1, or nothing while the node does not answer. */
  const valueAt = async (name) => {
    const text = await fetch(`${it.url(name)}/metrics`).then((reply) => reply.text(), () => "");
    const line = text.split("\n").find((line) => line.startsWith(`${series} `));
    return line && Number(line.slice(series.length));
  };
  await it.kill("b-1", "c-1", "d-1");
  it.remove("c-1", "data");

  // With its disk, a node that has heard no quorum has forgotten nothing.
  it.start("b-1");
  await eventually("b-1 is starting", async () => (await it.info("b-1")).stage === "starting");
  assert.equal(await valueAt("b-1"), 0);

  it.start("c-1");
  await eventually("c-1 names a slot", async () => (await it.info("c-1")).slot?.override_amnesia_from);
  await eventually("the alert holds", async () => (await valueAt("c-1")) === 1);

  it.start("d-1");
  await it.untilVoting("c-1");
  await eventually("the alert has ended", async () => (await valueAt("c-1")) === 0);
});
