// Who trusts whom, who is down, how much more the network can take, and what firms want to change.

import { get, getFor, network, trustMap } from "../api.js";
import { h } from "../dom.js";
import { firmsOf, graph } from "../graph.js";
import { badge, card, columns, facts, heading, ledgerLink, list, moment, note, plural, sentence } from "../parts.js";
import { shortCode, stack, table, tiles } from "../parts.js";

export const live = true;

const HEALTH = { up: "good", weakened: "warn", down: "bad" };
const EDIT_STATES = { checking: "plain", undecided: "warn", refused: "bad", endorsed: "good", enacted: "good", lapsed: "plain" };

export async function show({ status, query }) {
  const [{ charter }, map, margins, { edits }, { evidence }] = await Promise.all([
    network(status),
    trustMap(status),
    getFor(`${status.tip.trust_map} ${status.present}`, "/v1/trust/margins"),
    get("/v1/trust/edits"),
    getFor(status.applied, "/v1/evidence"),
  ]);
  const outagesOf = (firm) => margins.firms.find((it) => it.firm === firm.name)?.outages ?? {};
  const firms = firmsOf(map, status).map((firm) => ({ ...firm, outages: outagesOf(firm) }));
  const [own, chosen] = [status.firm, query.firm ?? status.firm].map((name) => firms.find((it) => it.name === name) ?? firms[0]);
  const down = firms.filter((firm) => firm.health === "down").map((firm) => firm.name);
  const pending = edits.filter((it) => !["enacted", "lapsed"].includes(it.state));
  return [
    heading("Trust", note(`As ${status.name ?? "this node"} sees it at ledger `, ledgerLink(status.applied), ".")),
    tiles(
      ["Firms that may lie", size(margins.liars), `${charter.safety_margin} by the charter, and ${charter.rollback_margin ?? "none"} more for a restore${broken(margins.liars, "split it")}`],
      [`More that ${own.name} can lose`, size(own.outages), `${charter.liveness_margin} by the charter${broken(own.outages, "stop it")}`],
      ["Firms down", `${down.length} of ${firms.length}`, list(down)],
      ["Edits pending", pending.length, `${pending.filter((it) => it.state === "refused").length} refused here`],
    ),
    columns(
      card("Who trusts whom", graph(firms, chosen)),
      stack(
        card(`Firm ${chosen.name}`, details(chosen)),
        card("Edits", edits.length ? edits.toSorted((a, b) => b.taken_in - a.taken_in).map(edit) : note("No firm has asked for a change.")),
        card("Evidence of lies", evidence.length ? evidence.map(lie) : note("This node has seen no validator contradict itself.")),
      ),
    ),
    card("All firms", overview(firms)),
  ];
}

function size({ takes, broken_by }) {
  if (takes == null) return broken_by ? "no quorum" : "unknown";
  return `${broken_by ? "" : "≥ "}${takes}`;
}

const broken = ({ broken_by }, harm) => (broken_by?.length ? `; ${list(broken_by)} could ${harm}` : "");

function inWords({ need, members }) {
  return `${need} of (${list(members.map((member) => (member.group ? inWords(member.group) : (member.firm ?? member.validator))))})`;
}

function details(firm) {
  const node = ({ name, role }) =>
    role === "watcher" ? badge("plain", `${name} watches`) : firm.absent.includes(name) ? badge("bad", `${name} down`) : badge("good", `${name} up`);
  return facts(
    ["Nodes", firm.nodes.map((it) => [node(it), " "])],
    ["Needs", inWords(firm.trusts)],
    ["Trusted by", firm.trustedBy.length > 12 ? plural(firm.trustedBy.length, "firm") : list(firm.trustedBy)],
    ["Can lose", `${size(firm.outages)}${firm.outages.takes == null ? "" : " more"}${broken(firm.outages, "stop it")}`],
  );
}

const overview = (firms) =>
  table(firms, {
    key: (firm) => firm.name,
    columns: [
      ["Firm", (firm) => h("a", { href: `#/trust?firm=${firm.name}` }, firm.name)],
      ["Validators", (firm) => badge(HEALTH[firm.health], `${firm.validators.length - firm.absent.length} of ${firm.validators.length} up`)],
      ["Needs", (firm) => inWords(firm.trusts), "spare"],
      ["Trusted by", (firm) => firm.trustedBy.length, "number"],
      ["Can lose", (firm) => size(firm.outages), "number"],
    ],
  });

function amendment({ add_asset, set_issuer, set_charter, set_junk_rules, set_ceilings }) {
  const signers = ({ need, keys }) => [`${need} of `, keys.map((key) => [shortCode(key), " "])];
  const freezable = add_asset?.freezable ? " (freezable)" : "";
  if (add_asset) return [`to add ${add_asset.code}${freezable}, issued by `, signers(add_asset.issuer)];
  if (set_issuer) return [`to have ${set_issuer.code} issued by `, signers(set_issuer.issuer)];
  const fields = (record) => list(Object.entries(record).map(([name, value]) => `${name} ${value}`));
  if (set_ceilings) return `to make the firms' own ceilings: ${Object.keys(set_ceilings).length ? fields(set_ceilings) : "none"}`;
  return set_junk_rules ? `to make the junk rules: ${fields(set_junk_rules)}` : `to make the charter: ${fields(set_charter)}`;
}

function change({ trust, put_node, retire_node, rotate_admin, admit, expel, amend, restart }) {
  if (restart) return `to restart without ${list(restart.gone)}`;
  if (amend) return amendment(amend);
  if (trust) return `to need ${inWords(trust)}`;
  if (put_node) return `to run ${put_node.name} as a ${put_node.role} at ${put_node.address}`;
  if (rotate_admin) return ["to change its admin key to ", shortCode(rotate_admin)];
  return retire_node ? `to retire ${retire_node}` : admit ? `to admit ${admit.name}` : `to expel ${list(expel)}`;
}

function edit(it) {
  const open = !["enacted", "lapsed"].includes(it.state);
  return h(
    "article",
    { "data-key": it.id },
    h("h3", {}, badge(EDIT_STATES[it.state], it.state), ` ${it.edit.firm} asks `, change(it.edit.change)),
    it.reason && h("p", {}, sentence(it.reason)),
    note(
      "Taken in ledger ",
      ledgerLink(it.taken_in),
      it.enacted_in != null && ["; in force after ledger ", ledgerLink(it.enacted_in)],
      open && `; ${plural(it.endorsers.length, "endorsement")}; lapses at ${moment(it.lapses_ms)}`,
      ".",
    ),
  );
}

const lie = (it) =>
  h(
    "article",
    { "data-key": `${it.liar} ${it.slot} ${it.kind}` },
    h("h3", {}, it.name ?? shortCode(it.liar), ` signed contradicting ${it.kind} for ledger ${it.slot}`),
    it.said.map((said) => h("p", {}, h("code", {}, said))),
  );
