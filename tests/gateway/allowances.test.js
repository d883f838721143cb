// What one partner may ask and claim, and what that costs honest senders. East lets each partner miss a few payees.

import assert from "node:assert/strict";
import { request } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { outcome, speakAs } from "./partner_firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork } from "./processes.js";
import { randomHex } from "./rival.js";
import { SETBACKS, loseSpare, whileStopped } from "./setbacks.js";

const ALLOWANCE = 4;
const PAYEES = Array.from({ length: ALLOWANCE }, (_, place) => `payee-${place}`);
let site, north, east, south, west;

before(async () => {
  await clearOfMidnight();
  site = await Site.open();
  const network = await startNetwork(site);
  const create = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  east = create("east", { remittances: `limits = { unpaid_payees_per_day = ${ALLOWANCE} }\nphone_prefixes = ["+44"]`, screens: true, keepsSpare: true });
  [north, south, west] = ["north", "south", "west"].map((name) => create(name));
  await Promise.all([east.setUp([north, south, west]), ...[north, south, west].map((firm) => firm.setUp([east]))]);
  await Promise.all([north.addCustomer("ann", {}, { USD: "10" }), ...[...PAYEES, "bea", "cy"].map((id) => east.addCustomer(id, { name: id }))]);
});
after(() => site?.close());

const lookUp = async (firm, payee, from) => (await firm.send("GET", `/v1/firms/east/payees/${payee}${from ? `?from=${from}` : ""}`)).body;

/** Returns how many payees it could miss. */
async function useUp(firm, from) {
  let misses = 0;
  while ((await lookUp(firm, randomHex(4), from)).code === "unknown_payee") misses++;
  return misses;
}

test("offers that an outage left unpaid stop no later remittance", async () => {
  const remit = async (to) => outcome((await north.send("POST", "/v1/remittances", { from: "ann", firm: "east", to, amount: "1", asset: "USD" }, { key: to })).body);
  east.receiver.screen = () => 500;
  for (const payee of PAYEES) assert.equal(await remit(payee), "partner_unavailable");
  east.receiver.screen = () => ({ verdict: "allow" });
  await whileStopped(east, () => east.database.execute("UPDATE inquiries SET asked_ms = asked_ms - 60000"));
  await east.ready();
  assert.equal(await eventually("east answers", () => remit("bea").then((it) => it !== "partner_unavailable" && it)), "confirmed");
});

test("a customer who looks up stale payees leaves a share for the others", async () => {
  await Promise.all(["nosy", "ann"].map((id) => south.addCustomer(id)));
  assert.equal(await useUp(south, "nosy"), ALLOWANCE / 2);
  assert.equal((await lookUp(south, "bea", "ann")).masked_name, "b***");
});

knownBug(1144, test)("so do any number of such customers together", async () => {
  for (const id of PAYEES) await south.addCustomer(id).then(() => useUp(south, id));
  await south.addCustomer("honest");
  assert.equal((await lookUp(south, "cy", "honest")).masked_name, "c***");
});

knownBug(1147, test)("a partner gets no new allowance from a restore that loses the spare copy too", { timeout: 600_000 }, async () => {
  const putBack = await east.database.dump();
  await useUp(west);
  await whileStopped(east, () => loseSpare(east).then(putBack));
  const code = await eventually("east answers", () => lookUp(west, "anybody").then(({ code }) => code !== "partner_unavailable" && code));
  assert.equal(code, "too_many_look_ups");
});

test("a restore gives a partner no new allowance (bug 1147)", async () => {
  const restore = await SETBACKS["a backup"](east);
  const rations = () => east.database.query("SELECT used FROM rations WHERE firm = 'west'");
  await eventually("east counts a search", () => west.send("GET", "/v1/payees/+447700900009").then(rations).then((it) => it.length));
  await useUp(west);
  const used = await rations();
  await restore();
  const code = await eventually("east answers", () => lookUp(west, "nobody").then(({ code }) => code !== "partner_unavailable" && code));
  assert.equal(code, "too_many_look_ups");
  assert.deepEqual(await rations(), used);
});

knownBug(1146, test)("a partner cannot say that it has a number which nobody has given it", async () => {
  await east.addCustomer("impostor", { name: "Ida Impostor", phone: "+447700900001" });
  const { payees } = await eventually("east has been asked", () => north.send("GET", "/v1/payees/+447700900001").then(({ body }) => !body.retry && body));
  assert.equal(payees, undefined);
});

test("a new connection with a partner's pass is not treated as a stranger's while its first message comes", async () => {
  const hello = JSON.stringify((await speakAs("north", east)).seal("hello"));
  function begin(headers) {
    const sent = request(`${east.gateways[0].partnerUrl}/partner/v1`, { method: "POST", agent: false, headers: { "content-type": "application/json", "content-length": hello.length, ...headers } });
    const reply = new Promise((resolve) => sent.on("response", (it) => resolve(json(it).catch(() => ({})))).on("error", () => resolve({})));
    return new Promise((resolve) => sent.write(hello.slice(0, 1), () => resolve({ sent, reply })));
  }
  const [partner, stranger, crowd] = [await begin({ "trellis-pass": hello }), await begin(), []];
  // The gateway checks a pass as it checks a message, so it has done that once a later message is answered.
  await (await speakAs("north", east)).account();
  let isPushedOut = false;
  stranger.reply.then(() => (isPushedOut = true));
  while (!isPushedOut && crowd.length < 2_200) crowd.push(...(await Promise.all(Array.from({ length: 100 }, () => begin()))));
  assert.equal((await stranger.reply).certificate, undefined);
  partner.sent.end(hello.slice(1));
  const { certificate } = await partner.reply;
  for (const { sent } of crowd) sent.destroy();
  assert.equal(certificate?.firm, "east");
});
