// Reading from the node that served this page.

const PATIENCE_MS = 15_000;

/** The API's typed error; or, with the code `unreachable`, no reply at all. */
export class Refused extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** The token lasts as long as the tab does. */
export const useToken = (token) => sessionStorage.setItem("token", token);

/** Parameters without a value are left out. */
export function withQuery(path, query = {}) {
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  return given.size ? `${path}?${given}` : path;
}

/** The node answers from no ledger before the last that this page has shown. */
let latestLedger = 0;

export async function request(path, query) {
  const token = sessionStorage.getItem("token");
  const headers = { "trellis-min-ledger": latestLedger, ...(token && { authorization: `Bearer ${token}` }) };
  const options = { headers, signal: AbortSignal.timeout(PATIENCE_MS) };
  const reply = await fetch(withQuery(path, query), options).catch(() => {
    throw new Refused({ code: "unreachable", message: "the node does not answer; this page keeps trying" });
  });
  latestLedger = Math.max(latestLedger, Number(reply.headers.get("trellis-tip")));
  if (!reply.ok) throw new Refused(await reply.json());
  return reply;
}

export const get = async (path, query) => (await request(path, query)).json();

/** The last reply of each route. */
const remembered = new Map();

/** Like `get`, but asks again only when `version` changes. */
export async function getFor(version, path, query) {
  const route = path.split("/").at(-1);
  if (remembered.has(route) && remembered.get(route).version === version) return remembered.get(route).reply;
  const reply = await get(path, query);
  remembered.set(route, { version, reply });
  return reply;
}

/** The network, with each asset's supply at the node's tip. */
export const network = (status) => getFor(status.applied, "/v1/network");

export const trustMap = (status) => getFor(status.tip?.trust_map, `/v1/ledgers/${status.applied}/trust-map`);
