// The last 24 hours as this node saw them: the rate, the wait, and when each firm was down.

import { getFor, trustMap } from "../api.js";
import { h, svg } from "../dom.js";
import { card, clock, columns, count, heading, note, seconds, table } from "../parts.js";

export const live = true;

const MINUTE_MS = 60_000;
/** A node that has just started still gets an axis of this many minutes. */
const LEAST_MINUTES = 30;
/** Neighbouring minutes share a bar, so that a chart has no more than this many. */
const MOST_BARS = 144;
const ASK_EVERY_MS = 5_000;

export async function show({ status }) {
  const [map, { minutes }] = await Promise.all([trustMap(status), getFor(Math.floor(Date.now() / ASK_EVERY_MS), "/v1/activity")]);
  const top = heading("The last day", note("As this node saw it, since it last started. Times are in UTC."));
  if (minutes.length === 0) return [top, note("Nothing yet. It takes a look every five seconds.")];
  const axis = axisOf(minutes);
  const rate = (some) => (1000 * sum(some, (minute) => minute.payments)) / sum(some, (minute) => minute.observed_ms);
  const wait = (field) => (some) => Math.max(0, ...some.map((minute) => minute.wait?.[field] ?? 0));
  const perSecond = (value) => `${value < 10 ? value.toFixed(2) : count(Math.round(value))} a second`;
  return [
    top,
    columns(
      card("Payments", note(`In the whole network: ${perSecond(rate(minutes))} on average.`), chart(axis, perSecond, [["rate", rate]])),
      card(
        "Wait",
        note("Of payments sent here: the median, and paler p99, in each bar's worst minute."),
        chart(axis, seconds, [["p99", wait("p99_ms"), "pale"], ["median", wait("p50_ms")]]),
      ),
    ),
    card("Uptime", note("A firm is down while half or more of its validators do not keep up."), uptimes(map.firms, minutes, axis)),
  ];
}

const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
const hourAndMinute = (ms) => clock(ms).slice(0, 5);

/** Equal stretches of time up to now, each with the minutes that fall in it. */
function axisOf(minutes) {
  const endMs = minutes.at(-1).start_ms + MINUTE_MS;
  const span = Math.max(LEAST_MINUTES, (endMs - minutes[0].start_ms) / MINUTE_MS);
  const stepMs = Math.ceil(span / MOST_BARS) * MINUTE_MS;
  const length = Math.ceil((span * MINUTE_MS) / stepMs);
  const startMs = endMs - length * stepMs;
  const bars = Array.from({ length }, (_, place) => ({ place, startMs: startMs + place * stepMs, minutes: [] }));
  for (const minute of minutes) bars[Math.floor((minute.start_ms - startMs) / stepMs)].minutes.push(minute);
  return { length, startMs, endMs, bars: bars.filter((bar) => bar.minutes.length > 0) };
}

const picture = (axis, kind, words, shapes) =>
  svg("svg", { class: kind, viewBox: `0 0 ${axis.length} 100`, preserveAspectRatio: "none", role: "img", "aria-label": words }, shapes);

const times = ({ startMs, endMs }) =>
  h("div", { class: "times note" }, [startMs, (startMs + endMs) / 2, endMs].map((ms) => h("span", {}, hourAndMinute(ms))));

/** Each series is a name, how to get a bar's value from its minutes, and perhaps a class. Later ones are in front. */
function chart(axis, format, series) {
  const most = Math.max(...series.flatMap(([, valueOf]) => axis.bars.map((bar) => valueOf(bar.minutes))));
  const shape = ([name, valueOf, kind], { place, startMs, minutes }) => {
    const height = (100 * valueOf(minutes)) / (most || 1);
    const title = svg("title", {}, `${hourAndMinute(startMs)}: ${name} ${format(valueOf(minutes))}`);
    return svg("rect", { class: kind, x: place, width: 1, y: 100 - height, height }, title);
  };
  const shapes = series.flatMap((one) => axis.bars.map((bar) => shape(one, bar)));
  const words = `A bar chart whose highest is ${format(most)}`;
  return h("div", {}, h("div", { class: "note" }, format(most)), picture(axis, "day", words, shapes), times(axis));
}

function uptimes(firms, minutes, axis) {
  const downMs = (firm) => (minute) => (Object.hasOwn(minute.down_ms, firm.name) ? minute.down_ms[firm.name] : 0);
  const downShare = (firm, some) => sum(some, downMs(firm)) / sum(some, (minute) => minute.observed_ms);
  // Rounded down, so that only a firm that was never down shows 100.
  const uptime = (firm, some) => `${(Math.floor(10_000 * (1 - downShare(firm, some))) / 100).toFixed(2)}%`;
  const strip = (firm) => {
    const whole = ({ place }) => svg("rect", { x: place, width: 1, height: 100 });
    const outage = ({ place, startMs, minutes }) => {
      const height = 30 + 70 * downShare(firm, minutes);
      const title = svg("title", {}, `${hourAndMinute(startMs)}: up ${uptime(firm, minutes)}`);
      return svg("rect", { class: "outage", x: place, width: 1, y: 100 - height, height }, title);
    };
    const outages = axis.bars.filter((bar) => downShare(firm, bar.minutes) > 0);
    const words = outages.length ? `was first down at about ${hourAndMinute(outages[0].startMs)}` : "was never down";
    return picture(axis, "strip", `${firm.name} ${words}`, [axis.bars.map(whole), outages.map(outage)]);
  };
  return table(firms, {
    key: (firm) => firm.name,
    columns: [["Firm", (firm) => firm.name, "tight"], [times(axis), strip], ["Up", (firm) => uptime(firm, minutes), "number tight"]],
  });
}
