// The trust graph by firm. The most trusted firms are on the inner ring. Hundreds of lines cannot all be read, so they
// only give the texture; those of the chosen firm stand out.

import { h, svg } from "./dom.js";

const SIZE = 600;
/** With fewer firms than this, one ring is enough. */
const FEW = 13;

/** Each firm with whom it trusts, who trusts it, and which of its validators this node misses. */
export function firmsOf(map, status) {
  const owners = new Map(map.firms.flatMap((firm) => firm.nodes.map((node) => [node.name, firm.name])));
  const named = (set) => set.members.flatMap((it) => (it.group ? named(it.group) : (it.firm ?? owners.get(it.validator))));
  const firms = map.firms.map((firm) => {
    const validators = firm.nodes.filter((node) => node.role === "validator").map((node) => node.name);
    const absent = validators.filter((name) => !status.present.includes(name));
    const health = absent.length === 0 ? "up" : absent.length * 2 < validators.length ? "weakened" : "down";
    return { ...firm, validators, absent, health, relies: new Set(named(firm.trusts)) };
  });
  const trusting = (firm) => firms.filter((other) => other !== firm && other.relies.has(firm.name));
  return firms.map((firm) => ({ ...firm, trustedBy: trusting(firm).map((other) => other.name) }));
}

function layOut(firms) {
  const most = Math.max(...firms.map((firm) => firm.trustedBy.length));
  const inner = firms.filter((firm) => firm.trustedBy.length * 2 > most);
  const outer = firms.filter((firm) => !inner.includes(firm));
  const rings = firms.length < FEW || inner.length > outer.length ? [[firms, 262]] : [[inner, 140], [outer, 270]];
  const place = ([ring, distance]) =>
    ring.map((firm, index) => {
      const angle = (2 * Math.PI * index) / ring.length;
      const radius = Math.min(distance > 262 ? 24 : 30, (0.9 * Math.PI * distance) / ring.length);
      const [x, y] = [Math.sin(angle), -Math.cos(angle)].map((part) => Math.round(SIZE / 2 + distance * part));
      return [firm.name, { x, y, radius }];
    });
  return new Map(rings.flatMap(place));
}

export function graph(firms, chosen) {
  const places = layOut(firms);
  const lines = (from) => {
    const line = (a, b) => `M${a.x} ${a.y}L${b.x} ${b.y}`;
    return from.flatMap((firm) => [...firm.relies].map((name) => line(places.get(firm.name), places.get(name)))).join("");
  };
  const dot = (firm) => {
    const { x, y, radius } = places.get(firm.name);
    const role = firm === chosen ? "chosen" : chosen.relies.has(firm.name) ? "relied-on" : "";
    const label = firm.name.length > 6 ? `${firm.name.slice(0, 5)}…` : firm.name;
    const words = `${firm.name}: ${firm.health}, trusted by ${firm.trustedBy.length}`;
    return svg(
      "a",
      { href: `#/trust?firm=${firm.name}`, class: `firm ${firm.health} ${role}`, "aria-label": words, "data-key": firm.name },
      svg("circle", { cx: x, cy: y, r: radius }),
      svg("text", { x, y, "font-size": (radius * 2.2) / Math.max(3, label.length) }, label),
    );
  };
  const key = (kind, words) => h("li", {}, h("i", { class: kind }), words);
  return [
    svg(
      "svg",
      { class: "graph", viewBox: `0 0 ${SIZE} ${SIZE}`, role: "group", "aria-label": "Who trusts whom" },
      svg("path", { class: "trust", d: lines(firms) }),
      svg("path", { class: "trust chosen", d: lines([chosen]) }),
      firms.map(dot),
    ),
    h(
      "ul",
      { class: "legend" },
      key("up", "up"),
      key("weakened", "a validator down"),
      key("down", "down"),
      key("relied-on", `trusted by ${chosen.name}`),
    ),
  ];
}
