// The node that serves this page. It is all that there is to see while the node is not serving.

import { h } from "../dom.js";
import { badge, card, code, columns, condition, count, facts, heading, list, note, seconds, stack } from "../parts.js";

export const live = true;

export function show({ status }) {
  const { slot, counters, catch_up, index } = status;
  const behind = catch_up && `from ledger ${count(catch_up.from)} to ${count(catch_up.target)}`;
  const indexed = index && `${index.serving ? "up to" : "being made, now at"} ledger ${count(index.indexed)}`;
  const about = facts(
    ["State", badge(...condition(status))],
    ["Firm", status.firm ?? "none"],
    ["On its disk", `ledger ${count(status.applied)}`],
    catch_up && ["Catching up", behind, catch_up.left_ms != null && `, about ${seconds(catch_up.left_ms)} left`],
    status.fence > status.applied && ["Silent until", `after ledger ${count(status.fence)}`],
    ["Indexes", indexed ?? "none"],
    ["Payments pending", count(status.pending_payments)],
    ["Version", status.version],
    ["Network", code(status.network)],
    ["API", h("a", { href: "/openapi.json" }, "OpenAPI document")],
  );
  const next = facts(
    ["Phase", `${slot.phase}, round ${slot.round}`],
    ["Leader", slot.leader ?? "none"],
    ["Open for", slot.open_ms ? seconds(slot.open_ms) : "not due yet"],
    (slot.open_ms > 0 || !status.serving) && ["Waiting for", list(slot.waiting_for)],
  );
  const since = facts(
    ["Ledgers agreed", `${count(counters.ledgers_agreed)}, of which ${count(counters.first_ballot_ledgers)} on the first ballot`],
    ["Ledgers fetched", count(counters.ledgers_fetched)],
    ["Payments", count(counters.payments_confirmed)],
  );
  const peers = facts(
    [`Linked (${status.linked.length})`, list(status.linked)],
    ["Passed over", list(status.passed_over.map(([name, why]) => `${name} (${why})`))],
    ["Wrong clocks", list(status.wrong_clocks.map(({ node, ahead_ms }) => `${node} (${Math.round(ahead_ms / 1000)} s)`))],
  );
  return [
    heading(`Node ${status.name ?? ""}`, !status.serving && note("It shows nothing about the ledger until it has caught up with its quorum.")),
    columns(card("This node", about), stack(card("The next ledger", next), card("Since it started", since))),
    card("Peers", peers),
  ];
}
