// A credit's review is named by its ledger, and a restart of the network gives the numbers of lost ledgers to new ones.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

test("no review gets the id of one that a restart of the network gave up", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  const token = (await it.ok("gateway token gw/gateway.toml officer read review")).trim();
  it.write("gw/gateway.toml", `${it.read("gw/gateway.toml")}\n[compliance]\n`);
  await it.stop("gateway");
  it.start("gateway");
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  async function ask(route, body) {
    let reply;
    await eventually(`${route} is answered`, async () => {
      reply = await it.get("gateway", route, { headers, ...(body && { method: "PUT", body: JSON.stringify(body) }) });
      return Object.keys(reply).length > 0 && !reply.retry;
    });
    return reply;
  }
  const held = async () => (await ask("/v1/reviews?state=held&limit=1000")).reviews;
  const placeOf = ({ proposal }) => proposal.subject.cursor;
  await ask("/v1/customers/maria/controls", { blocked: true });

  const restart = await backUp(it);
  for (let count = 0; count < 60; count++) await gateway.deposit(1);
  const lost = await held();
  await restart();
  await it.stop("gateway");
  await it.ok("gateway rebuild gw/gateway.toml");
  it.start("gateway");
  let successor;
  await eventually("a credit takes a lost one's place", async () => {
    await gateway.deposit(2);
    return (successor = (await held()).find((review) => lost.map(placeOf).includes(placeOf(review))));
  });

  const { id } = lost.find((review) => placeOf(review) === placeOf(successor));
  assert.equal((await ask(`/v1/reviews/${id}/decision`, { allow: true })).code, "not_found");
  assert.equal(successor.proposal.subject.review, successor.id);

  await it.stop("gateway");
  for (const ending of ["", "-wal", "-shm"]) rmSync(it.path(`gw/books.sqlite${ending}`), { force: true });
  it.start("gateway");
  assert.equal((await ask(`/v1/reviews/${id}/decision`, { allow: true })).code, "not_found", "nor in books that were emptied since");
  assert.equal((await ask(`/v1/reviews/${successor.id}/decision`, { allow: false })).state, "refused");
});
