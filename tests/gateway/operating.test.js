// What docs/gateway.md tells an operator: restoring the books, serving TLS, and failing over to another node.

import assert from "node:assert/strict";
import { appendFile, copyFile, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, run, sqliteFile, startNetwork } from "./processes.js";

let site, network;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

const prepend = async (file, line) => writeFile(file, `${line}\n${await readFile(file, "utf8")}`);

test("from an old backup, or from the seed and the ids alone, every balance comes out right", async () => {
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  const [[gateway], backup, { location }] = [firm.gateways, join(site.folder, "backup"), firm.database];
  await firm.addCustomer("old", {}, { USD: "10" });
  await firm.database.execute(`VACUUM INTO '${backup}'`);
  await firm.addCustomer("new");
  const { ledger } = await firm.settle("/v1/payments", { from: "old", to: "new", amount: "4", asset: "USD" });

  for (const restore of [() => copyFile(backup, location), () => prepend(firm.config, "start_after_ledger = 0")]) {
    await gateway.kill();
    for (const suffix of ["", "-wal", "-shm"]) await rm(location + suffix, { force: true });
    await restore();
    await firm.importCustomers(["old,,", "new,,"]);
    gateway.start();
    await eventually("it has caught up", async () => (await firm.call("GET", "/v1/status")).ledger >= ledger);
    assert.deepEqual([await firm.balances("old"), await firm.balances("new")], [{ USD: "6.00" }, { USD: "4.00" }]);
    assert.equal((await firm.receiver.expect("spend.unknown", () => true)).amount, "-4.00");
    assert.equal((await firm.reconcile()).exitCode, 1);
    await firm.resume();
    assert.equal((await firm.reconcile()).exitCode, 0);
  }
  assert.deepEqual(firm.receiver.faults, []);
});

test("the API and the partners' port speak TLS, and a partner's certificate is checked", async () => {
  const firm = new Firm(site, network, "east", sqliteFile(site, "east"));
  await firm.setUp([firm]);
  await firm.addCustomer("ida", { name: "Ida" });
  const [[gateway], certificate] = [firm.gateways, join(firm.dir, "tls.pem")];
  const subject = ["-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"];
  await run("openssl", ["req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", join(firm.dir, "tls.key"), "-out", certificate, ...subject]);
  await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(gateway.partnerUrl, gateway.partnerUrl.replace("http", "https")));
  await appendFile(firm.config, '[tls]\ncertificate_file = "tls.pem"\nkey_file = "tls.key"\n');

  const lookUpAfterRestart = async () => {
    await gateway.kill();
    gateway.start();
    await eventually("it is ready", () => run("curl", ["-fsS", "--cacert", certificate, `https://127.0.0.1:${gateway.port}/ready`]));
    const words = ["-sS", "--cacert", certificate, "-H", `Authorization: Bearer ${firm.token}`, `https://127.0.0.1:${gateway.port}/v1/firms/east/payees/ida`];
    return JSON.parse(await eventually("it answers", () => run("curl", words)));
  };
  assert.equal((await lookUpAfterRestart()).code, "partner_unavailable");
  await prepend(firm.config, 'ca_file = "tls.pem"');
  assert.deepEqual(await lookUpAfterRestart(), { name: "Ida" });
});

test("it goes on through another node while its first is frozen", async (t) => {
  const firm = new Firm(site, network, "west", sqliteFile(site, "west"));
  await firm.setUp([]);
  await firm.addCustomer("payer", {}, { USD: "1" });
  await firm.addCustomer("payee");
  const frozen = network.nodes.find((node) => node.firm === "west");
  await frozen.signal("SIGSTOP");
  t.after(() => frozen.signal("SIGCONT"));
  assert.equal((await firm.settle("/v1/payments", { from: "payer", to: "payee", amount: "1", asset: "USD" })).status, "confirmed");
});
