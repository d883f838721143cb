// What the tests of dealings between firms share.

import { once } from "node:events";
import { connect, createServer } from "node:net";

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
export function stallScreening({ receiver }, type) {
  const [asked, allowed, usual] = [gate(), gate(), receiver.screen];
  receiver.screen = (question) => {
    if (question.type !== type) return usual(question);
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
