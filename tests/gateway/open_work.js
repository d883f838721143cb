// What a firm has left open. Once a campaign's faults have ended and its staff have decided, nothing has a cause to be.

import { eventually } from "./processes.js";

const LISTS = [
  ["payouts", "/v1/payouts?status=", ["awaiting_approval", "running", "paused"]],
  ["reviews", "/v1/reviews?state=", ["screening", "held"]],
  ["orders", "/v1/treasury/orders?status=", ["placed", "paying", "awaiting_issuer"]],
];

async function list(firm) {
  const status = await firm.call("GET", "/v1/status");
  const open = ["pending_payments", "pending_webhooks"].filter((name) => status[name]).map((name) => `${status[name]} ${name}`);
  for (const [name, path, states] of LISTS) {
    for (const state of states) open.push(...(await firm.call("GET", path + state))[name].map(({ id }) => `${id} is ${state}`));
  }
  // An allowed review's payment that was never made shows in no list.
  return [...open, ...(await firm.database.query("SELECT id FROM review_work")).map(({ id }) => `${id} awaits the gateway`)];
}

/** A line for each piece of work that does not end by itself. */
export async function openWork(firm) {
  let open = ["the lists cannot be read"];
  await eventually("nothing is open", async () => (open = await list(firm)).length === 0).catch(() => {});
  return open;
}
