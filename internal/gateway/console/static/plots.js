// Latency plots, from the differences between readings of the gateway's histograms.
import { get } from "./api.js";
import { duration, make } from "./view.js";

const calls = { Fork: "Fork", Exec: "Command", TakeSnapshot: "Snapshot", Pause: "Pause", Resume: "Resume" };
// The plots show this many seconds, in a box of this size, and leave this much room for the axes' labels.
const span = 180, width = 240, height = 110, left = 46, below = 18, above = 8;
const series = Object.fromEntries(Object.keys(calls).map((call) => [call, []]));
let before;

// read returns each call's buckets, as [upper bound, count up to it].
async function read() {
  const buckets = {};
  const text = await (await get("/metrics")).text();
  for (const [, call, bound, count] of text.matchAll(/^forkyard_call_seconds_bucket{call="(\w+)",outcome="ok",le="(.+)"} (.+)$/gm)) {
    (buckets[call] ??= []).push([Number(bound.replace("+Inf", "Infinity")), Number(count)]);
  }
  return buckets;
}

function quantile(buckets, q) {
  const rank = q * buckets.at(-1)[1];
  const i = buckets.findIndex(([, count]) => count >= rank);
  const [low, below] = buckets[i - 1] ?? [0, 0], [high, upTo] = buckets[i];
  return high === Infinity ? low : low + ((high - low) * (rank - below)) / (upTo - below);
}

// ceiling returns the least of 1, 2, 5, 10, 20 and so on, in any decade, that is at least value.
export function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 2, 5, 10].find((step) => step * decade >= value);
}

export function svg(name, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children);
  return element;
}

function figure(title, points, now) {
  const top = ceiling(Math.max(0.001, ...points.map((p) => p.p99)));
  const x = (at) => width - 4 - ((now - at) / span) * (width - 4 - left);
  const y = (seconds) => height - below - (seconds / top) * (height - below - above);
  const plot = svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": `${title} latency` });
  for (const seconds of [0, top / 2, top]) {
    plot.append(svg("line", { x1: left, x2: x(now), y1: y(seconds), y2: y(seconds) }),
      svg("text", { x: left - 4, y: y(seconds) + 3, "text-anchor": "end" }, seconds ? duration(seconds) : "0"));
  }
  for (let ago = 0; ago <= span; ago += 60) {
    plot.append(svg("text", { x: x(now - ago), y: height - 4, "text-anchor": ago ? "middle" : "end" }, ago ? `−${ago / 60} min` : "now"));
  }
  for (const q of ["p50", "p99"]) {
    plot.append(svg("polyline", { class: q, points: points.map((p) => `${x(p.at)},${y(p[q])}`).join(" ") }),
      ...points.map((p) => svg("circle", { class: q, cx: x(p.at), cy: y(p[q]), r: 1.3 })));
  }
  const last = points.at(-1);
  return make("figure", {}, make("figcaption", {}, last ? `${title}: ${duration(last.p50)}, ${duration(last.p99)}` : `${title}: no calls`), plot);
}

export async function plots() {
  const buckets = await read(), at = Date.now() / 1000;
  for (const call in calls) {
    // The first reading counts all calls since the gateway started, so it is only what the next is compared with.
    const fresh = before && buckets[call]?.map(([bound, count], i) => [bound, count - (before[call]?.[i][1] ?? 0)]);
    if (fresh?.at(-1)[1] > 0) series[call].push({ at, p50: quantile(fresh, 0.5), p99: quantile(fresh, 0.99) });
    series[call] = series[call].filter((p) => p.at >= at - span);
  }
  before = buckets;
  return Object.entries(calls).map(([call, title]) => figure(title, series[call], at));
}
