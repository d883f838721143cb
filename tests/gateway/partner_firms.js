// What the tests of dealings between firms share.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer as createHttpServer } from "node:http";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";

import { http } from "./firms.js";
import { trellis } from "./processes.js";
import { Rival, randomHex } from "./rival.js";

/** An IVMS101 person with a legal name, and any aliases. */
export const person = (...names) => ({
  naturalPerson: { name: { nameIdentifier: names.map((primaryIdentifier, place) => ({ primaryIdentifier, naturalPersonNameIdentifierType: place ? "ALIA" : "LEGL" })) } },
});

export const beneficiaryOf = (payment) => payment.ivms101?.beneficiary?.beneficiaryPerson[0].naturalPerson.name.nameIdentifier[0].primaryIdentifier;
export const outcome = (reply) => reply.status ?? reply.code;

/** A promise, with the function that fulfils it as `open`. */
export function gate() {
  let open;
  return Object.assign(new Promise((resolve) => (open = resolve)), { open });
}

/** Has the firm's screening service keep back its answer to the next question of that type. Resolves, once that is asked, to what allows it. */
export function stallScreening({ receiver }, type, customer) {
  const [asked, allowed, usual] = [gate(), gate(), receiver.screen];
  receiver.screen = (question) => {
    if (question.type !== type || (customer && question.data.customer !== customer)) return usual(question);
    receiver.screen = usual;
    asked.open(() => allowed.open({ verdict: "allow" }));
    return allowed;
  };
  return asked;
}

/** A way to `url`. Its `hold` keeps all replies back, and returns the function that lets them go on. */
export async function relayTo(site, url) {
  const port = site.ports(1);
  let opened = Promise.resolve();
  const server = createServer((near) => {
    const far = connect(new URL(url).port, "127.0.0.1");
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => opened.then(() => other.end()));
    near.pipe(far).on("data", (bytes) => opened.then(() => near.write(bytes)));
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => server.close());
  return { url: `http://127.0.0.1:${port}`, hold: () => (opened = gate()).open };
}

/** Stands for `firm` among another's partners. Each envelope goes to its `handle`, with a function that passes it on and gives the reply. */
export async function frontOf(site, { name, gateways: [{ partnerUrl }] }) {
  const port = site.ports(1);
  const front = { name, gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }], handle: (_, passOn) => passOn() };
  const answer = (body) => front.handle(body, () => http(`${partnerUrl}/partner/v1`, { method: "POST", body }));
  const server = createHttpServer((call, reply) => json(call).then(answer).then(({ status, body }) => reply.writeHead(status).end(JSON.stringify(body)), () => reply.destroy()));
  await once(server.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => server.close().closeAllConnections());
  return front;
}

/** A signer with a new certificate for `name`, such as that firm's admin or its sponsor's can make. */
export async function signerFor(name, { site, network }) {
  const [setting, file] = [{ name, seed: randomHex(32), network: network.hash }, join(site.folder, `${randomHex(8)}.json`)];
  const [key, admin] = [new Rival(setting).key.toString("hex"), join(network.dir, `admin/${name.split(".").at(-1)}.key`)];
  await trellis("gateway", "certify", "--network", network.hash, "--firm", name, "--gateway-key", key, "--key", admin, "--out", file);
  return new Rival({ ...setting, certificate: JSON.parse(await readFile(file)) });
}

/** A link to `firm` under a new certificate for `name`. */
export const speakAs = async (name, firm) => (await signerFor(name, firm)).linkTo(firm.name, firm.gateways[0].partnerUrl);
