// The firms that a restart left out can come back, and so make the very map that it halted.

import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";
import { KINDS, shop } from "./wallets.js";

test("after a return to the map that a restart halted", { timeout: 900_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const inForce = () => it.get("a-1", "/v1/trust/map");
  const founding = await inForce();
  const connectReader = () => it.ok(`wallet --home reader connect ${it.url("a-1")} --network ${it.network} --firm a`);
  await connectReader();
  await it.stop("c-1", "d-1");
  const first = await it.restart("first.json", ["a", "b"], ["c", "d"]);
  await it.ok(`recover install ${first} c/c-1 d/d-1 reader`);
  for (const firm of founding.map.firms.slice(2)) {
    it.write("back.json", JSON.stringify({ ...firm, trusts: { need: 2, members: [{ firm: "a" }, { firm: "b" }] } }));
    await it.propose("a", "--admit back.json --restarts-in wallet", { signers: ["a", "b", firm.name] });
    it.start(`${firm.name}-1`);
    await it.untilVoting(`${firm.name}-1`);
  }
  for (const firm of "abcd") await it.propose(firm, '--rely-on "3 of (a, b, c, d)" --restarts-in wallet');
  await eventually("the first map is back", async () => (await inForce()).hash === founding.hash);

  const { id } = await it.pay(2);
  await connectReader();
  const receipt = await it.run(`wallet --home reader receipt ${id} --firm b`);
  await knownBug(1348, t.test.bind(t))("`trellis wallet` keeps that restart, and gives receipts for any firm", () => {
    assert.equal(receipt.code, 0, `${receipt.all} ${readdirSync(it.path("reader/restarts"))}`);
  });

  await t.test("the SDK repeats no `confirmed` that a second restart has given up", async () => {
    const wallet = await KINDS[0][1](t, it, STAYING);
    const goBack = await backUp(it);
    await wallet.connect([it.url("a-1")], first);
    assert.equal(await wallet.pay("rent"), "confirmed");
    const second = await goBack();
    await eventually("the second restart is in force", async () => (await inForce()).map?.firms.length === 2);
    await wallet.connect([it.url("a-1")], first, second);
    const isConfirmed = (await wallet.pay("rent")) === "confirmed";
    const { ledger } = await it.pay();
    let held;
    await eventually("the balance is up to date", async () => (held = await it.get("a-1", `/v1/addresses/${shop}/balances`)).as_of >= ledger);
    assert.equal(held.balances.length > 0, isConfirmed);
  });
});
