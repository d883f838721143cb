// A signature for a joint address's input would also spend that input if it were the signer's own.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import * as sdk from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, fundedKey, holdings, lyingNode, order, sdkWallet } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site);
const honest = network.nodes.map(({ api }) => api);
const outputsOf = async (address) => (await (await fetch(`${honest[0]}/v1/addresses/${address}/outputs`)).json()).outputs;

describe("a key that also holds money by itself", { timeout: 300_000 }, () => {
  after(() => site.close());

  /** Two officers, each with a wallet's folder and 100.00 USD of its own, and a reserve of as much that needs both. */
  async function officers(lie) {
    const urls = lie ? [await lyingNode(site, network.nodes[0], lie)] : honest;
    const [drafter, cosigner] = [await commandLineWallet(site, network, urls), await commandLineWallet(site, network, honest)];
    for (const wallet of [drafter, cosigner]) wallet.address = (await wallet("new", "officer")).out.trim();
    const signers = `${drafter.address},${cosigner.address}`;
    const reserve = (await drafter("joint", "reserve", `2 of (${signers})`)).out.trim();
    await cosigner("joint", "reserve", `2 of (${signers})`);
    for (const address of [drafter.address, cosigner.address, reserve]) {
      await network.issue(address, "100", "USD");
      await eventually("it has the money", async () => (await outputsOf(address)).length > 0);
    }
    const file = join(drafter.home, "payment.json");
    const signAndSend = async (...options) => {
      await drafter("sign", file, "officer");
      const signed = await cosigner("sign", file, "officer", ...options);
      return signed.code === 0 ? JSON.parse((await drafter("send", file, "--json")).out).status : "not signed";
    };
    const alter = async (change) => {
      const draft = JSON.parse(await readFile(file));
      const payment = { ...sdk.decodePayment(Buffer.from(draft.payment, "base64")), ...change };
      await writeFile(file, JSON.stringify({ ...draft, payment: Buffer.from(sdk.encodePayment(payment)).toString("base64") }));
    };
    const draft = (...words) => drafter("draft", ...words, "--signers", signers);
    return { drafter, cosigner, reserve, draft, alter, signAndSend, own: (await outputsOf(cosigner.address))[0] };
  }

  test("control: signs a true draft from the joint address", async () => {
    const { reserve, draft, signAndSend } = await officers();
    await draft("pay", "reserve", "bob", "40", "USD");
    assert.equal(await signAndSend(), "confirmed");
    assert.equal(await holdings(network, reserve), "60.00 USD");
  });

  test("does not sign a draft from the joint address in which the drafter has listed that money", async () => {
    const { cosigner, draft, alter, signAndSend, own } = await officers();
    await draft("pay", "reserve", "bob", "40", "USD");
    await alter({ inputs: [own.number] });
    await signAndSend();
    assert.equal(await holdings(network, cosigner.address), "100.00 USD");
  });

  test("signs a draft that spends that money, and was made elsewhere, only if it is told to", async () => {
    const { cosigner, draft, signAndSend } = await officers();
    await draft("pay", cosigner.address, "bob", "40", "USD");
    assert.equal(await signAndSend(), "not signed");
    assert.equal(await signAndSend("--own-money"), "confirmed");
  });

  for (const from of ["reserve", "officer"]) {
    test(`keeps it if the drafter's node lists it as that of the drafter's ${from}`, async () => {
      let listed;
      const lie = (path, reply) => void (listed && path.endsWith("/outputs/largest") && (reply.outputs[0].number = listed));
      const { cosigner, draft, signAndSend, own } = await officers(lie);
      listed = own.number;
      if ((await draft("pay", from, "bob", "40", "USD")).code === 0) await signAndSend();
      assert.equal(await holdings(network, cosigner.address), "100.00 USD");
    });
  }

  test("signs with the SDK only for the joint address's outputs", async () => {
    const [drafter, cosigner] = [sdk.Key.generate(), await fundedKey(network, "100")];
    const signers = [drafter.address, cosigner.address];
    const keys = sdk.keySetOf(2, signers);
    await network.issue(sdk.jointAddress(keys), "100", "USD");
    await eventually("it has the money", async () => (await outputsOf(sdk.jointAddress(keys))).length > 0);
    const { connection } = await sdkWallet(site, network, cosigner, honest);
    const draft = await sdk.draftJoint(connection, keys, signers, order(drafter.address, 4_000n));
    // Output 0 is one of the genesis.
    for (const input of [(await outputsOf(cosigner.address))[0].number, 0]) {
      await assert.rejects(sdk.signJoint(connection, { ...draft, inputs: [input] }, cosigner, keys), { kind: "unfair" });
    }
    const signed = await sdk.signJoint(connection, await sdk.signJoint(connection, draft, drafter, keys), cosigner, keys);
    assert.equal((await connection.send(signed)).status, "confirmed");
  });

  test("signs with the SDK for no input that it has not named", async () => {
    const [drafter, cosigner] = [sdk.Key.generate(), await fundedKey(network, "100")];
    const signers = [drafter.address, cosigner.address];
    const [meant, other] = [sdk.keySetOf(2, signers), sdk.keySetOf(2, [...signers, sdk.Key.generate().address])];
    await network.issue(sdk.jointAddress(other), "100", "USD");
    const { connection } = await sdkWallet(site, network, cosigner, honest);
    const draft = await eventually("it has the money", () => sdk.draftJoint(connection, other, signers, order(drafter.address, 4_000n)));
    await assert.rejects(sdk.signJoint(connection, draft, cosigner, meant), { kind: "unfair" });
    await assert.rejects(sdk.signJoint(connection, draft, cosigner), { kind: "malformed" });

    const own = (await outputsOf(cosigner.address))[0].number;
    const padded = (end) => ({ ...draft, inputs: [...draft.inputs, own], spans: signers.map(() => ({ start: 0, end })) });
    assert.throws(() => sdk.signPayment(connection.id, padded(2), cosigner), { kind: "malformed" });
    assert.throws(() => sdk.signPayment(connection.id, padded(2), cosigner, draft.inputs), { kind: "unfair" });
    assert.throws(() => sdk.signPayment(connection.id, { ...padded(1), signers: [cosigner.address] }, cosigner, draft.inputs), { kind: "unfair" });
    sdk.signPayment(connection.id, padded(1), cosigner, draft.inputs);
  });

  test("signs with `trellis wallet` for no joint address that it has not named", async () => {
    const [drafter, cosigner] = [await commandLineWallet(site, network, honest), await commandLineWallet(site, network, honest)];
    const officer = (await cosigner("new", "officer")).out.trim();
    const joint = (await drafter("joint", "pension", `2 of (alice, ${officer})`)).out.trim();
    await network.issue(joint, "100", "USD");
    await eventually("it has the money", async () => (await outputsOf(joint)).length > 0);
    await drafter("draft", "pay", "pension", "alice", "40", "USD", "--signers", `alice,${officer}`);
    const sign = (...more) => cosigner("sign", join(drafter.home, "payment.json"), "officer", ...more);
    assert.match((await sign()).all, /has not named. Nothing was signed/);
    assert.equal((await sign("--from", joint)).code, 0);
  });

  test("lends no power of an issuer to a draft that it signs with the SDK", async () => {
    const [drafter, mint] = [sdk.Key.generate(), new sdk.Key(JSON.parse(await readFile(join(network.dir, "wallet/keys/mint.json"))).seed)];
    const signers = [drafter.address, mint.address];
    const keys = sdk.keySetOf(2, signers);
    await network.issue(sdk.jointAddress(keys), "100", "USD");
    await eventually("it has the money", async () => (await outputsOf(sdk.jointAddress(keys))).length > 0);
    const { connection } = await sdkWallet(site, network, mint, honest);
    const draft = await sdk.draftJoint(connection, keys, signers, order(drafter.address, 4_000n));
    const minting = {
      ...draft,
      outputs: [...draft.outputs, { owner: drafter.address, asset: 0, amount: 100_000_000n }],
      supplyChanges: [{ asset: 0, issued: 100_000_000n, redeemed: 0n }],
    };
    const signed = await sdk.signJoint(connection, sdk.signPayment(connection.id, minting, drafter, minting.inputs), mint, keys).catch(() => undefined);
    if (signed) await connection.send(signed);
    assert.equal(await holdings(network, drafter.address), "nothing");
    const thawing = { ...draft, freezes: [{ asset: 0, owner: drafter.address, frozen: false }] };
    for (const it of [minting, thawing]) await assert.rejects(sdk.signJoint(connection, it, mint, keys), { kind: "unfair" });
  });
});
