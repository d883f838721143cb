// Whoever is told that a receipt is valid will believe all that the file says.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { decode, encode, text } from "../../sdk/dist/src/codec.js";
import { Key } from "../../sdk/dist/src/index.js";
import { Site, eventually, startNetwork } from "../gateway/processes.js";
import { commandLineWallet, sdkWallet } from "./users.js";

const site = await Site.open();
const network = await startNetwork(site, { options: ["--gateways"] });
const urls = [network.nodes[0].api];
const [wallet, { connection }] = [await commandLineWallet(site, network, urls), await sdkWallet(site, network, Key.generate(), urls)];

const headers = { authorization: "Bearer devnet", "idempotency-key": "rent", "content-type": "application/json" };
const ask = (method, path, body) =>
  eventually(`${path} is answered`, () => fetch(network.gateways[0].api + path, { method, headers, body: JSON.stringify(body) }).then((it) => it.ok && it.json()));
await ask("PUT", "/v1/customers/bea", {});
const { id } = await ask("POST", "/v1/payments", { from: "maria", to: "bea", amount: "12.34", asset: "USD" });
const receipt = await ask("GET", `/v1/payments/${id}/receipt`);

async function verdicts(given) {
  await writeFile(join(wallet.home, "given.json"), JSON.stringify(given));
  return { command: (await wallet("verify", "given.json")).code === 0, sdk: await connection.verify(given).then(Boolean, () => false) };
}

describe("a receipt", () => {
  after(() => site.close());

  test("of a gateway is valid as it came", async () => assert.deepEqual(await verdicts(receipt), { command: true, sdk: true }));

  test("is refused if the amount in its record was changed", async () => {
    const bytes = receipt.record.bytes.replaceAll("d204000000000000", "3f420f0000000000");
    assert.deepEqual(await verdicts({ ...receipt, record: { ...receipt.record, bytes } }), { command: false, sdk: false });
  });

  test("is refused if it has a field that nothing proves", async () => {
    const { record, ...rest } = receipt;
    for (const given of [{ ...rest, Record: record }, { ...receipt, amount: "2500.00 USD" }]) {
      assert.deepEqual(await verdicts(given), { command: false, sdk: false });
    }
  });

  test("can name a node or a network whose text begins with a byte order mark", () => {
    assert.equal(decode(text, encode(text, "\uFEFFwatcher:7400")), "\uFEFFwatcher:7400");
  });
});
