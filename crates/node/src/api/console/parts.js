// What the pages are made of.

import { h } from "./dom.js";

export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const seconds = (ms) => `${(ms / 1000).toFixed(ms < 10_000 ? 2 : 0)}\u00a0s`;
export const clock = (ms) => new Date(ms).toISOString().slice(11, 19);
/** A genesis that names no time has 0, which is no date. */
export const moment = (ms) => (ms ? `${new Date(ms).toISOString().slice(0, 10)} ${clock(ms)} UTC` : "at the founding");
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
export const list = (names) => names.join(", ") || "none";

/** Amounts are strings or BigInts throughout, so no digit is ever lost. */
export function decimal(amount, { decimals }) {
  const [units, scale] = [BigInt(amount), 10n ** BigInt(decimals)];
  const size = units < 0n ? -units : units;
  const fraction = decimals ? `.${String(size % scale).padStart(decimals, "0")}` : "";
  return `${units < 0n ? "−" : ""}${count(size / scale)}${fraction}`;
}

export const money = (amount, asset) => `${decimal(amount, asset)}\u00a0${asset.code}`;

/** As text if it is printable, and otherwise as it came. */
export function reference(hex) {
  const text = new TextDecoder().decode(Uint8Array.from(hex.match(/../g) ?? [], (byte) => parseInt(byte, 16)));
  return /[\p{C}\ufffd]/u.test(text) ? `0x${hex}` : text;
}

const shorten = (text) => `${text.slice(0, 8)}…${text.slice(-4)}`;
export const code = (text) => h("code", {}, text);
export const shortCode = (text) => h("code", { title: text }, shorten(text));
export const ledgerLink = (sequence) => h("a", { href: `#/ledger/${sequence}` }, count(sequence));
export const paymentLink = (id) => h("a", { href: `#/payment/${id}` }, shortCode(id));
export const addressLink = (address) => h("a", { href: `#/address/${address}` }, shortCode(address));

/** `tone` is good, warn, bad or plain. The words say the same as the colour. */
export const badge = (tone, words) => h("span", { class: `badge ${tone}` }, words);
export const note = (...words) => h("p", { class: "note" }, words);
export const asOf = (sequence) => note("As of ledger ", ledgerLink(sequence), ".");
export const heading = (title, ...below) => h("div", { class: "heading" }, h("h1", {}, title), below);
export const card = (title, ...content) => h("section", { class: "card", "data-key": title }, h("h2", {}, title), content);
export const columns = (...cards) => h("div", { class: "columns" }, cards);
export const stack = (...cards) => h("div", { class: "stack" }, cards);
export const actions = (...controls) => h("p", { class: "actions" }, controls);
export const go = (href, words) => h("a", { class: "button", href }, words);

/** Each tile is a label, a figure and a remark. */
export function tiles(...entries) {
  const tile = ([label, figure, remark]) =>
    h("div", { class: "card" }, h("dt", {}, label), h("dd", { class: "figure" }, figure), h("dd", { class: "note" }, remark));
  return h("dl", { class: "tiles" }, entries.map(tile));
}

export function facts(...pairs) {
  const fact = ([name, ...value]) => [h("dt", {}, name), h("dd", {}, value)];
  return h("dl", { class: "facts" }, pairs.filter(Boolean).map(fact));
}

/** A column is `[title, cell, classes]`. Class `number` aligns right; class `spare` is left out on a phone. */
export function table(rows, { key, empty, columns }) {
  if (rows.length === 0) return note(empty);
  const titles = columns.map(([title, , classes]) => h("th", { scope: "col", class: classes }, title));
  const line = (row) =>
    h("tr", { "data-key": key(row) }, columns.map(([, cell, classes]) => h("td", { class: classes }, cell(row))));
  return h("table", {}, h("thead", {}, h("tr", {}, titles)), h("tbody", {}, rows.map(line)));
}

/** Hands the browser a file. A link could not carry the token. */
export function save(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** How the node is, in a tone and a few words. */
export function condition(status) {
  if (status.slow_disk) return ["bad", "slow disk"];
  if (!status.serving) return ["warn", status.stage === "catching_up" ? "catching up" : "starting"];
  if (status.slot.open_ms > 5000) return ["bad", "stalled"];
  return status.stage === "amnesia" ? ["warn", "not voting yet"] : ["good", status.stage];
}
