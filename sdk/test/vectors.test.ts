import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64, hex } from "@scure/base";
import { action, meaningOf } from "../src/action.js";
import { encode, hash } from "../src/codec.js";
import { firstRulebook } from "../src/genesis.js";
import * as sdk from "../src/index.js";
import { verifies } from "../src/keys.js";
import { followPath } from "../src/merkle.js";
import { headerHash, sealDigest } from "../src/receipt.js";
import { canonical, rulebookHash } from "../src/rulebook.js";
import { edited, mapHash } from "../src/trust.js";

const vectors = JSON.parse(readFileSync(new URL("../../../docs/vectors.json", import.meta.url), "utf8"));
const genesis = sdk.decodeGenesis(hex.decode(vectors.genesis.bytes));
const network: string = vectors.genesis.hash;

test("hashes, keys and addresses are those of the vectors", () => {
  for (const { domain, input, hash: expected } of vectors.hashes) {
    assert.equal(hash(domain.replace("trellis/", ""), hex.decode(input)), expected);
  }
  for (const { seed, public: key, address } of vectors.keys) {
    assert.equal(new sdk.Key(seed).address, address);
    assert.equal(sdk.keyOf(address.toUpperCase()), key);
    assert.throws(() => sdk.keyOf(address.slice(0, -1)), { kind: "malformed" });
  }
});

test("signatures get the ledger's verdict, odd ones too", () => {
  for (const { what, key, digest, signature, valid } of vectors.signatures) {
    assert.equal(verifies(key, digest, signature), valid, what);
  }
});

test("the genesis decodes to its document, and hashes to the network", () => {
  const plain = JSON.stringify(genesis, (_, value) => (typeof value === "bigint" ? Number(value) : value));
  assert.deepEqual(JSON.parse(plain), vectors.genesis.document);
  assert.equal(sdk.networkOf(genesis), network);
  assert.equal(mapHash(genesis.map), vectors.genesis.header.trust_map);
  assert.deepEqual(firstRulebook(genesis), vectors.genesis.rulebook);
  assert.equal(rulebookHash(vectors.genesis.rulebook), vectors.genesis.header.rulebook);
});

test("a rulebook's hash covers the firms' own ceilings, in whatever order they come", () => {
  const { rulebook, rulebook_hash } = vectors.ceilings;
  const { north, west } = rulebook.ceilings;
  assert.deepEqual(canonical(rulebook), rulebook);
  assert.equal(rulebookHash({ ...rulebook, ceilings: { west, north } }), rulebook_hash);
  assert.notEqual(rulebookHash({ ...rulebook, ceilings: { north } }), rulebook_hash);
  assert.notEqual(rulebookHash({ ...rulebook, ceilings: {} }), rulebook_hash);
});

test("payments built and signed from their fields are the vectors' bytes", () => {
  const keys: sdk.Key[] = vectors.keys.map(({ seed }: any) => new sdk.Key(seed));
  for (const vector of vectors.payments) {
    const draft: sdk.Payment = {
      expiryMs: vector.expiry_ms,
      inputs: vector.inputs,
      outputs: vector.outputs.map((output: any) => ({ ...output, amount: BigInt(output.amount) })),
      supplyChanges: vector.supply_changes.map(({ asset, issued, redeemed }: any) => ({
        asset,
        issued: BigInt(issued),
        redeemed: BigInt(redeemed),
      })),
      signers: vector.signers,
      spans: vector.signers.length === 1 ? [] : vector.spans,
      reference: hex.decode(vector.reference),
      signatures: [],
    };
    const signers = keys.filter((key) => draft.signers.includes(key.address));
    const signed = signers.reduce((payment, key) => sdk.signPayment(network, payment, key, draft.inputs), draft);
    assert.equal(sdk.paymentId(network, draft), vector.id);
    assert.equal(hex.encode(sdk.encodePayment(signed)), vector.bytes);
    assert.deepEqual(sdk.decodePayment(hex.decode(vector.bytes)), signed);
    for (const wrong of [vector.bytes.slice(0, -2), `${vector.bytes}00`]) {
      assert.throws(() => sdk.decodePayment(hex.decode(wrong)), { kind: "malformed" });
    }
  }
});

test("a joint address, and a payment from it, are those of the vectors", () => {
  const { key_set, address, payment } = vectors.joint;
  assert.deepEqual(sdk.keySetOf(key_set.need, key_set.keys.map(sdk.addressOf).reverse()), key_set);
  assert.equal(sdk.jointAddress(key_set), address);
  const decoded = sdk.decodePayment(hex.decode(payment.bytes));
  assert.deepEqual([decoded.keySets, sdk.paymentId(network, decoded)], [[key_set], payment.id]);
  assert.equal(hex.encode(sdk.encodePayment(decoded)), payment.bytes);
});

test("a freezable asset, and a payment that freezes, are those of the vectors", () => {
  const { rulebook, rulebook_hash, order, payment } = vectors.freeze;
  assert.equal(rulebookHash(rulebook), rulebook_hash);
  const decoded = sdk.decodePayment(hex.decode(payment.bytes));
  assert.deepEqual([decoded.freezes, sdk.paymentId(network, decoded)], [[order], payment.id]);
  assert.equal(hex.encode(sdk.encodePayment(decoded)), payment.bytes);
});

test("Merkle paths lead to their roots, and headers to their hashes", () => {
  for (const { leaves, root, paths } of vectors.trees) {
    leaves.forEach((leaf: string, index: number) =>
      assert.equal(followPath(leaf, index, leaves.length, paths[index]), root),
    );
  }
  for (const { header, hash, seal_digest } of vectors.ledgers) {
    assert.deepEqual([headerHash(header), sealDigest(network, header)], [hash, seal_digest]);
  }
});

test("each kind of edit makes the map of the vectors", () => {
  let map = genesis.map;
  for (const { edit, map: expected } of vectors.edits) {
    map = edited(map, edit);
    assert.equal(mapHash(map), expected, JSON.stringify(edit.change));
  }
});

test("good receipts hold, and no other does", () => {
  for (const { what, receipt, firm, valid } of vectors.receipts) {
    const verify = () => sdk.verifyReceipt(receipt, genesis, firm);
    if (valid) verify();
    else assert.throws(verify, { kind: "unproved" }, what);
  }
});

const withAccounts = sdk.decodeGenesis(hex.decode(vectors.accounts.genesis));
const provedOf = ({ receipt }: { receipt: sdk.Receipt }) => sdk.verifyReceipt(receipt, withAccounts, "north");

test("receipts say whether they prove a payment, an accepted append or a settled transfer", () => {
  const { exchange } = vectors.accounts;
  const [appended, settled] = [provedOf(exchange.append), provedOf(exchange.transfer)];
  assert.deepEqual([appended.id, settled.id], [exchange.append.id, exchange.transfer.id]);
  assert(appended.kind === "action" && "append" in appended.action.act && settled.kind === "transfer");
  const [{ basis, steps }, { moves, place, ...source }] = [appended.action.act.append, settled.transfer];
  assert.deepEqual(basis, exchange.append.basis);
  assert.deepEqual(source, { append: appended.id, initiator: appended.action.account });
  const { expiryMs, reference, outputs } = settled.payment;
  assert.deepEqual(steps[place], { initiate: { moves, expiryMs: BigInt(expiryMs), reference } });
  const paidOut = moves.flatMap(({ to, asset, amount }) =>
    "address" in to ? { owner: to.address, asset, amount } : [],
  );
  assert.deepEqual([outputs, outputs.length], [paidOut, 1]);
  assert.deepEqual(encode(action, appended.action), appended.payment.accountAction);

  const { receipt, firm } = vectors.receipts.find(({ valid }: any) => valid);
  assert.equal(sdk.verifyReceipt(receipt, genesis, firm).kind, "payment");
});

test("no byte of a receipt's append or transfer can be changed", () => {
  for (const vector of [vectors.accounts.exchange.append, vectors.accounts.exchange.transfer]) {
    const bytes = base64.decode(vector.receipt.payment);
    for (let place = 0; place < bytes.length - 64 * provedOf(vector).payment.signers.length; place++) {
      const payment = base64.encode(bytes.map((byte, at) => (at === place ? byte ^ 1 : byte)));
      assert.throws(() => provedOf({ receipt: { ...vector.receipt, payment } }), sdk.TrellisError);
    }
  }
});

test("a payment that only copies a transfer's extension is no transfer", () => {
  const { payment } = provedOf(vectors.accounts.exchange.transfer);
  assert.equal(meaningOf({ ...payment, inputs: [7], signers: [sdk.Key.generate().address] }).kind, "payment");
});

test("a key that is asked to sign a payment signs no action of an account", () => {
  const key = sdk.Key.generate();
  const draft = { ...provedOf(vectors.accounts.exchange.append).payment, signers: [key.address], signatures: [] };
  assert.throws(() => sdk.signPayment(network, sdk.decodePayment(sdk.encodePayment(draft)), key, []), {
    kind: "unfair",
  });
});

test("only the keys of the reader's newest map count", () => {
  for (const { what, firm, known, proof, valid } of vectors.proofs) {
    const verifier = new sdk.Verifier(genesis, firm, known);
    if (!valid) assert.throws(() => verifier.verify(proof), { kind: "unproved" }, what);
    else {
      const { id } = verifier.verify(proof);
      assert.equal(sdk.verifyReceipt(verifier.withMaps(proof), genesis, firm).id, id, what);
    }
  }
});

test("missing seals are made up for only by as good a proof", () => {
  const overlapping = sdk.decodeGenesis(Buffer.from(vectors.missing_seals.genesis, "hex"));
  for (const { what, firm, proof, valid } of vectors.missing_seals.proofs) {
    const verifier = new sdk.Verifier(overlapping, firm);
    if (!valid) assert.throws(() => verifier.verify(proof), { kind: "unproved" }, what);
    else {
      const { id } = verifier.verify(proof);
      assert.deepEqual(verifier.maps, proof.maps ?? [], what);
      assert.equal(sdk.verifyReceipt(verifier.withMaps(proof), overlapping, firm).id, id, what);
    }
  }
});

test("a reader follows a restart only if it was given it, and all its survivors have sealed it", () => {
  const { change } = vectors.restart;
  const willing = () => new sdk.Verifier(genesis, "north", [], [change.edit.change.restart]);
  assert.throws(() => new sdk.Verifier(genesis, "north").follow(change), /was restarted/);
  assert.throws(() => willing().follow({ ...change, seals: change.seals.slice(0, -1) }), { kind: "unproved" });
  willing().follow(change);
});

test("a map keeps nothing that its hash leaves out", () => {
  const { firm, proof } = vectors.proofs[0];
  const smuggled = structuredClone(proof);
  smuggled.maps[0].map.firms[0].trusts.members[0].validator = "north-1";
  smuggled.maps[0].seals.push(...proof.maps[0].seals);
  const [misled, plain] = [new sdk.Verifier(genesis, firm), new sdk.Verifier(genesis, firm)];
  misled.verify(smuggled);
  plain.verify(proof);
  assert.deepEqual(misled.maps, plain.maps);
});

test("amounts are never rounded", () => {
  assert.deepEqual(
    ["12", "12.5", "12.500"].map((text) => sdk.parseAmount(text, 2)),
    [1200n, 1250n, 1250n],
  );
  for (const text of ["", ".5", "-1", "1e3", "0.001"])
    assert.throws(() => sdk.parseAmount(text, 2), { kind: "malformed" });
  assert.deepEqual([sdk.formatAmount(-5n, 2), sdk.formatAmount(7n, 0)], ["-0.05", "7"]);
});
