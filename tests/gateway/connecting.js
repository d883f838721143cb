// Trying a database's URL with a command that only connects.

import { rm } from "node:fs/promises";
import { join } from "node:path";

import { TRELLIS } from "../devnet.js";
import { run, trellis } from "./processes.js";

/** What a client says of the database `absent` once it has trusted the server. */
export const REACHED = /"absent" does not exist/;

/** What the gateway says of `url`, with more variables in its environment. */
export async function connectTo({ site, network }, folder, url, env = {}) {
  const dir = join(site.folder, folder);
  const init = ["gateway", "init", dir, "--network", network.hash, "--firm", "south", "--node", network.nodes[0].api, "--database", url];
  const alarms = () => run(TRELLIS, ["gateway", "alarms", join(dir, "gateway.toml")], { env: { ...process.env, ...env } });
  const said = await trellis(...init).then(alarms).catch(({ stderr }) => stderr);
  await rm(dir, { recursive: true, force: true });
  return said;
}
