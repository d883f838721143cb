// Races between made-up nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Hedging } from "../src/hedging.js";
import { Race } from "../src/race.js";

/** Sends 100 requests at once to nodes that take these times, and counts the attempts. */
async function attemptsAt(answerMs: Record<string, number>): Promise<number> {
  const hedging = new Hedging();
  for (let answer = 0; answer < 100; answer++) hedging.noteAnswer("a", performance.now());
  let attempts = 0;
  const race = () =>
    Race.run(["a", "b"], {
      hedging,
      attempt: ({ url, over }) => (attempts++, setTimeout(answerMs[url], url, { signal: over })),
      checkErrors: () => assert.fail("no attempt fails"),
    });
  await Promise.all(Array.from({ length: 100 }, race));
  return attempts;
}

test("a network that is slow everywhere gets few hedges", async () => {
  assert.equal(await attemptsAt({ a: 1_000, b: 60_000 }), 110);
});

test("once a hedge shows that a node is stuck, all that wait for it move on", async () => {
  assert.equal(await attemptsAt({ a: 60_000, b: 10 }), 200);
});
