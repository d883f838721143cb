// Kills three gateways of 5c0b2fb9 under load, and saves their books with all that their back ends had sent and heard:
//
//   TRELLIS_BIN=FOLDER_OF_THAT_PROGRAM node releases/make_busy.js
//
// Its payments last 75 s. So if busy.test.js runs at once, they are still under way, and later they have expired.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { eventually } from "../gateway/processes.js";
import { openFirms, openNetwork, openSite, pack } from "./world.js";

const [release, charter] = ["5c0b2fb9-busy", { max_lifetime_ms: 150_000 }];
const customers = Array.from({ length: 12 }, (_, number) => `c${number}`);
const site = await openSite(release);
const network = await openNetwork(site, charter);
const firms = await openFirms(site, network);
const { north, east, south } = firms;
for (const firm of Object.values(firms)) await firm.setUp(Object.values(firms));
await south.addCustomer("desk", {}, { KES: "1000000" });
await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
for (const firm of [north, east]) for (const id of customers) await firm.addCustomer(id, { name: id }, { USD: "100" });
await north.addCustomer("trellis.beacon", {}, { USD: "1" });

const orders = [];
async function keepPaying(firm, partner, from, number) {
  for (let turn = number; firm.gateways[0].isRunning; turn++) {
    const abroad = { firm: partner.name, details: { purpose: `order ${orders.length}` } };
    const body = { from, to: customers[(number + 1) % customers.length], amount: "0.10", asset: "USD", ...[{}, abroad, { ...abroad, payee_asset: "KES" }][turn % 3] };
    const order = { firm: firm.name, path: body.firm ? "/v1/remittances" : "/v1/payments", key: `key-${orders.length}`, body };
    orders.push(order);
    order.answer = (await firm.send("POST", `${order.path}?wait_ms=${number % 2 ? 0 : 500}`, body, { key: order.key }).catch(() => {}))?.body;
    await sleep(50);
  }
}
const paying = [[north, east], [east, north]].flatMap((pair) => customers.map((id, number) => keepPaying(...pair, id, number)));
await eventually("many are sent", () => orders.length > 300);
// North's last payments are in ledgers that it never posts, and east's last reach no node.
await north.gateways[0].kill();
await sleep(60);
await Promise.all(network.nodes.map((node) => node.kill()));
const last = { firm: "east", path: "/v1/payments", key: "last", body: { from: "c0", to: "c1", amount: "0.10", asset: "USD" } };
orders.push({ ...last, answer: (await east.send("POST", `${last.path}?wait_ms=0`, last.body, { key: last.key })).body });
await Promise.all([east, south].map((firm) => firm.gateways[0].kill()));
await Promise.all(paying);
for (const firm of [north, east]) assert.ok((await firm.database.query("SELECT 1 FROM outbox")).length > 0, `${firm.name} has nothing pending`);

const secrets = ({ name, token, tokensWithout, receiver }) => [name, { token, tokensWithout, secret: receiver.secret, taken: [...receiver.events] }];
await writeFile(join(site.folder, "saved.json"), JSON.stringify({ folder: site.folder, charter, customers, orders, firms: Object.fromEntries(Object.values(firms).map(secrets)) }));
await pack(site, north, release);
process.exit();
