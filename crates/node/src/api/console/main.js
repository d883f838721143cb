// Chooses the page that the address names, and keeps it up to date.
//
// A page is a module with `show({ status, id, query })`, which gives its elements. A `live` one is shown again every
// second. Its forms name their handlers in `data-form`, and those are in its `forms`.

import { get, Refused, useToken } from "./api.js";
import { h, patch } from "./dom.js";
import * as accounts from "./pages/accounts.js";
import * as address from "./pages/address.js";
import * as day from "./pages/day.js";
import * as ledger from "./pages/ledger.js";
import * as node from "./pages/node.js";
import * as overview from "./pages/overview.js";
import * as payment from "./pages/payment.js";
import * as trust from "./pages/trust.js";
import { badge, card, condition, heading, note, sentence } from "./parts.js";

const PAGES = new Map(Object.entries({ "": overview, day, trust, node, ledger, payment, address, accounts }));
const REFRESH_MS = 1000;
/** A node that takes longer over one refresh may be frozen, and what the page shows may no longer be true. */
const LATE_MS = 2000;
const [main, state, search] = ["main", "#state", "#search"].map((selector) => document.querySelector(selector));

let latest = 0;
/** The address whose page is shown and needs no more updates. */
let settled;

function route() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  const [name, id = ""] = path.split("/");
  return { name, page: PAGES.get(name), id: encodeURIComponent(id), query: Object.fromEntries(new URLSearchParams(query)) };
}

async function refresh() {
  const [turn, hash, { name, page, id, query }] = [++latest, location.hash, route()];
  let content, status, failure;
  const late = setTimeout(() => turn === latest && showLateness(), LATE_MS);
  try {
    status = await get("/v1/node");
    if (!page) throw new Refused({ code: "not_found", message: "the console has no such page" });
    // A node that is not serving, or is behind this page, shows nothing about the ledger.
    if (settled !== hash) content = await (status.tip ? page : node).show({ status, id, query });
  } catch (error) {
    if (!(error instanceof Refused)) throw error;
    [content, failure] = [trouble(error), error];
  } finally {
    clearTimeout(late);
  }
  if (turn !== latest) return;
  const absent = failure?.code === "unauthorized" ? ["plain", "locked"] : ["bad", "unreachable"];
  patch(state, h("p", {}, status?.name, " ", badge(...(status ? condition(status) : absent))));
  if (!content) return;
  settled = !failure && status.tip && !page.live ? hash : undefined;
  patch(main, h("main", {}, h("div", { class: "stack", "data-key": `${name}/${id}` }, content)));
  document.title = `${main.querySelector("h1").textContent} · Trellis`;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
}

function showLateness() {
  patch(state, h("p", {}, badge("warn", "no answer: this page may be out of date")));
}

function trouble({ code, message }) {
  if (code !== "unauthorized") {
    const titles = { unreachable: "No answer", not_yet: "Not here yet", try_later: "Not just now", no_index: "Ask a watcher" };
    return heading(titles[code] ?? "Not found", note(sentence(message)));
  }
  const input = h("input", { name: "token", type: "password", required: true, autocomplete: "off", pattern: "[ -~]+" });
  const form = h("form", { "data-form": "token", class: "fields" }, h("label", {}, "Token", input), h("button", {}, "Open"));
  return [heading("This node needs a token"), card("Sign in", note("Its operator hands them out. This tab keeps it."), form)];
}

function find(text) {
  if (/^[0-9a-f]{64}$/i.test(text)) return `#/payment/${text.toLowerCase()}`;
  if (/^\d[\d,]*$/.test(text)) return `#/ledger/${text.replaceAll(",", "")}`;
  if (/^trl1\w+$/i.test(text)) return `#/address/${text.toLowerCase()}`;
}

search.addEventListener("input", () => search.query.setCustomValidity(""));
search.addEventListener("submit", (event) => {
  event.preventDefault();
  const found = find(search.query.value.trim());
  if (!found) {
    search.query.setCustomValidity("Enter a ledger's number, a payment's id of 64 digits, or an address that begins with trl1.");
    return search.reportValidity();
  }
  search.reset();
  location.hash = found;
});

main.addEventListener("submit", async (event) => {
  event.preventDefault();
  const [form, fields] = [event.target, Object.fromEntries(new FormData(event.target))];
  if (form.dataset.form === "token") {
    useToken(fields.token);
    form.reset();
    return refresh();
  }
  const [output, { page, id }] = [form.querySelector("output"), route()];
  output.value = "Fetching…";
  output.value = await page.forms[form.dataset.form](id, fields).catch((error) => sentence(error.message));
});

document.querySelector(".skip").addEventListener("click", () => main.focus());
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input")) return;
  event.preventDefault();
  search.query.focus();
});

addEventListener("hashchange", async ({ oldURL, newURL }) => {
  settled = undefined;
  await refresh();
  if (oldURL.split("?")[0] !== newURL.split("?")[0]) scrollTo(0, 0);
  // Whoever came by the search box, or by a link that is now gone, goes on from the top of the page.
  if (!main.contains(document.activeElement)) main.focus({ preventScroll: true });
});

for (;;) {
  if (!document.hidden || latest === 0) await refresh().catch(reportError);
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
