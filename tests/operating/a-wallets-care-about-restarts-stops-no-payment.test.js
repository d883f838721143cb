// What a wallet does to be safe across a restart must not keep it from paying under ordinary faults.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { knownBug } from "../known_bugs.js";
import { slowClock } from "../slow_clock.js";
import { lyingNode, memoryJournal, program } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";
import { KINDS, shop } from "./wallets.js";

const DAY_S = 86_400;
const [[, makeSdkWallet], [, makeCommandLineWallet]] = KINDS;

function shiftClock(t, seconds) {
  const { now } = Date;
  t.mock.method(Date, "now", () => now() + seconds * 1_000);
}

async function issue(it, address, names) {
  const { ledger } = JSON.parse(await it.ok(`wallet --json issue mint ${address} 100000 USD`));
  for (const name of names) {
    await eventually("the money is listed", async () => (await it.get(name, `/v1/addresses/${address}/balances`)).as_of >= ledger);
  }
}

test("a void plan, a fast clock and a hung node together hold back no answer (bug 1620)", { timeout: 300_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, [..."abcd"]));
  const wallet = await makeSdkWallet(t, it, ["a-1", "b-1", "c-1"]);
  await it.kill("c-1", "d-1");
  const plan = await it.planRestart("restart.json", ["a", "b"], ["c", "d"]);
  for (const name of ["c-1", "d-1"]) it.start(name);
  for (const name of ["c-1", "d-1"]) await it.untilVoting(name);
  assert.equal(await wallet.pay("tea"), "confirmed");
  // A failure takes the most questions to all the nodes.
  const answer = { status: "rejected", rejection: { reason: "wrong_owner", input: 1 }, message: "no" };
  const rejecting = (name) => lyingNode(it, { api: it.url(name) }, () => {}, { forSdk: true, answer });
  await wallet.connect([await rejecting("a-1"), await rejecting("b-1"), it.url("c-1")], plan);
  it.nodes["c-1"].process.kill("SIGSTOP");
  shiftClock(t, 15);
  assert.equal(await wallet.pay("rent"), "rejected");
});

test("a slow clock stops no payment while the map's first firm is stalled (bug 1621)", { timeout: 300_000 }, async (t) => {
  const it = await Firms.found(t, { a: "4 of a,b,c,d,e", ...allNeed(3, [..."bcde"]) });
  const [sdk, { home }] = [await makeSdkWallet(t, it, ["b-1", "c-1"]), await makeCommandLineWallet(t, it, ["b-1", "c-1"])];
  await it.ok(`wallet --home ${home} connect ${it.url("b-1")} ${it.url("c-1")} --network ${it.network} --firm b`);
  await it.kill("a-1", "e-1");
  // From here on, no ledger has the seals that would convince that firm.
  assert.equal(await sdk.pay("tea"), "confirmed");

  await t.test("in `trellis wallet`", async () => {
    const { code, all } = await program(["wallet", "--home", it.path(home), "pay", "ann", shop, "1", "USD"], { env: await slowClock(it, DAY_S) });
    assert.equal(code, 0, all);
  });
  await t.test("in the SDK", async (t) => {
    shiftClock(t, -DAY_S);
    assert.equal(await sdk.pay("rent"), "confirmed");
  });
});

test("a wallet whose first node shows an old ledger", { timeout: 300_000 }, async (t) => {
  const it = await Firms.found(t, allNeed(3, [..."abcd"]));
  const anHourOld = (path, reply) => void (path === "/v1/network" && (reply.close_time_ms -= 3_600_000));
  const wallet = await makeSdkWallet(t, it, ["a-1", "b-1"]);
  const nodes = [await lyingNode(it, { api: it.url("a-1") }, anHourOld, { forSdk: true }), it.url("b-1")];

  await t.test("pays at the other", async () => {
    await wallet.connect(nodes);
    assert.equal(await wallet.pay("tea"), "confirmed");
  });
  await knownBug(1681, t.test.bind(t))("does so with a slow clock too", async (t) => {
    const wallet = await makeSdkWallet(t, it, ["a-1", "b-1"]);
    const [{ fetch }, oldTip] = [globalThis, await (await globalThis.fetch(`${nodes[0]}/v1/network`)).text()];
    // A slow reply must not send it to the sound node by chance. So the first node's time comes without any wait, and until
    // the payment is signed the sound node tells only its time.
    let isSigned = false;
    t.mock.method(globalThis, "fetch", async (url, options) => {
      isSigned ||= options?.method === "POST";
      if (url === `${nodes[0]}/v1/network`) return new Response(oldTip);
      if (!isSigned && url.startsWith(`${nodes[1]}/`) && !url.endsWith("/v1/network")) throw new Error("no reply");
      return fetch(url, options);
    });
    shiftClock(t, -DAY_S);
    await wallet.connect(nodes);
    assert.equal(await wallet.pay("rent"), "confirmed");
  });
});

test("a restart that the nodes have forgotten stops no newer wallet (bug 1622)", { timeout: 600_000 }, async (t) => {
  const settings = (config) => config.replace(/^#? *index_budget_mb = .*$/m, "index_budget_mb = 1");
  const [it, names] = [await Firms.found(t, allNeed(3, [..."abcd"]), { settings }), ["a-1", "b-1"]];
  await it.kill("c-1", "d-1");
  await it.restart("restart.json", ["a", "b"], ["c", "d"]);
  for (const name of names) await eventually("the restart is in force", async () => (await it.get(name, "/v1/trust/changes")).changes?.length);

  // These two keys are made after the restart, so the nodes end up forgetting ledgers that follow it.
  const [marker, stranger] = [Key.generate(), Key.generate()];
  await it.closeLedgers(100);
  for (const { address } of [marker, stranger]) await issue(it, address, names);
  const network = await Network.connect({ network: it.network, nodes: names.map(it.url), firm: "a" });
  t.after(() => network.close());
  const busy = await Wallet.open(network, stranger, memoryJournal());
  const payees = Array.from({ length: 200 }, () => ({ address: Key.generate().address, amount: 1n }));
  const remembers = async (name) => (await it.get(name, `/v1/addresses/${marker.address}/history`)).code !== "no_index";
  for (let round = 0; (await Promise.all(names.map(remembers))).includes(true); round++) {
    await Promise.all(Array.from({ length: 20 }, (_, place) => busy.pay(`${round} ${place}`, { asset: 0, payees })));
  }

  for (const [kind, make] of KINDS) {
    await t.test(`in ${kind}`, async () => {
      const wallet = await make(t, it, names);
      // The tenth dollar leaves no change, so only the history guards the next payment.
      for (let dollar = 1; dollar <= 10; dollar++) assert.equal(await wallet.pay(`dollar-${dollar}`), "confirmed");
      await issue(it, wallet.address, names);
      assert.equal(await wallet.pay("next"), "confirmed");
    });
  }

  await t.test("nor if the nearest node shows no restart, as one that it left out (bug 1721)", async () => {
    const wallet = await makeCommandLineWallet(t, it, names);
    let hides = false;
    const hideOnce = (path, reply) => {
      if (hides && path === "/v1/trust/changes") [hides, reply.changes] = [false, []];
    };
    const front = (name, lie, options) => lyingNode(it, { api: it.url(name) }, lie, options);
    await wallet.connect([await front("a-1", hideOnce), await front("b-1", () => {}, { delayMs: 100 })]);
    hides = true;
    assert.equal(await wallet.pay("first"), "confirmed");
    await it.ok(`wallet --home ${wallet.home} pay ann ${shop} 9 USD --timeout 180`);
    await issue(it, wallet.address, names);
    assert.equal(await wallet.pay("next"), "confirmed");
  });
});
