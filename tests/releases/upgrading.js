// Starting a saved release again, and the steps of docs/gateway/upgrade.md.

import assert from "node:assert/strict";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { http } from "../gateway/firms.js";
import { eventually, run, trellis } from "../gateway/processes.js";
import { POSTGRES_DUMP, ask, openFirms, savedFile } from "./world.js";

/** `answer` without the fields that `old` lacks, since an API may gain some. `as_of` names the newest ledger, which moves on. */
function likeOld(answer, old) {
  if (Array.isArray(answer) && Array.isArray(old)) return answer.map((item, place) => likeOld(item, old[place]));
  if (!answer || !old || typeof answer !== "object" || typeof old !== "object") return answer;
  return Object.fromEntries(Object.keys(old).map((name) => [name, name === "as_of" ? old[name] : likeOld(answer[name], old[name])]));
}

/** Earlier releases gave this reason even for a review that screening had answered (bug 1813). A webhook whose body they stored keeps it. */
const withTrueReason = (_, value) => (value?.reason === "The screening service has not answered." && value.state !== "screening" ? { ...value, reason: "It had to be screened." } : value);

/** Unpacks a release into the site's folder, and points its configurations there. */
export async function unpack(release, folder) {
  await run("tar", ["--extract", "--no-same-owner", "--file", savedFile(release), "--directory", folder]);
  const saved = JSON.parse(await readFile(join(folder, "saved.json")), withTrueReason);
  for (const name of (await readdir(folder, { recursive: true })).filter((name) => name.endsWith(".toml"))) {
    await writeFile(join(folder, name), (await readFile(join(folder, name), "utf8")).replaceAll(saved.folder, folder));
  }
  return saved;
}

export async function assertAnswersOf(saved, world, isAsked) {
  const answers = saved.answers.filter(({ question }) => isAsked(question));
  assert.ok(answers.length > 0);
  for (const { question, answer } of answers) assert.deepEqual({ question, answer: likeOld(await ask(world, question), answer) }, { question, answer });
}

/** With their databases and their back ends, and no gateway running. */
export async function openSavedFirms(site, network, saved) {
  const firms = await openFirms(site, network);
  await run("psql", [firms.north.database.location, "-Xq", "-v", "ON_ERROR_STOP=1", "-f", join(site.folder, POSTGRES_DUMP)]);
  for (const firm of Object.values(firms)) {
    const { token, tokensWithout, secret } = saved.firms[firm.name];
    Object.assign(firm, { token, tokensWithout }).receiver.secret = secret;
    await firm.receiver.listen(site);
  }
  return firms;
}

export async function moveToProtocol(network, version) {
  await network.amend("--charter", `protocol=${version}`);
  for (const { name, api } of network.nodes) await eventually(`${name} has protocol ${version}`, async () => (await http(`${api}/v1/network`)).body.charter.protocol === version);
}

export const moveToAccounts = (network) => moveToProtocol(network, 2);

export const upgrade = (firm, ...options) => trellis("gateway", "upgrade", firm.config, ...options);
const refusal = (firm) => upgrade(firm).then(assert.fail, ({ stderr }) => stderr);

/** Does what the program says about the configuration. */
export async function editConfig(firm) {
  const [, line] = (await refusal(firm)).match(/`last_ledger_file` with `(.*?)`/);
  await writeFile(firm.config, (await readFile(firm.config, "utf8")).replace(/^last_ledger_file = .*/m, line));
}

/** The same, and then about the certificate. */
export async function prepareUpgrade(firm) {
  await editConfig(firm);
  await firm.certify((await refusal(firm)).match(/--gateway-key (\w+)/)[1]);
}

export async function start(firm) {
  firm.gateways[0].start();
  await firm.ready();
}

/** It must find that nothing is lost. */
export async function rebuild(firm, ...options) {
  await firm.gateways[0].kill();
  assert.equal(await trellis("gateway", "rebuild", firm.config, ...options), "");
  await start(firm);
}

export async function awaitUndelivered(firm, saved) {
  for (const event of saved.firms[firm.name].undelivered) {
    const isIt = ({ type, timestamp, data }) => type === event.type && timestamp === event.timestamp && JSON.stringify(data, withTrueReason) === JSON.stringify(event.data);
    await eventually(`${event.type} arrives`, () => [...firm.receiver.events.values()].some(isIt));
  }
}
