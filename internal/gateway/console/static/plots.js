// Latency plots, from the differences between readings of the gateway's histograms.
import { request } from "./api.js";

const calls = { Fork: "Fork", Exec: "Command", TakeSnapshot: "Snapshot", Pause: "Pause", Resume: "Resume" };
const kept = 90;
const series = Object.fromEntries(Object.keys(calls).map((call) => [call, []]));
let before = {};

// read returns each call's buckets, as [upper bound, count up to it].
async function read() {
  const buckets = {};
  const text = await (await request("/metrics")).text();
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

const time = (s) => (s < 1 ? `${(s * 1000).toPrecision(3)} ms` : `${s.toPrecision(3)} s`);

function figure(title, points) {
  const svg = (name, attributes) => {
    const element = document.createElementNS("http://www.w3.org/2000/svg", name);
    for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
    return element;
  };
  const top = Math.max(...points.map((p) => p.p99));
  const plot = svg("svg", { viewBox: "0 -4 100 104", preserveAspectRatio: "none" });
  for (const q of ["p50", "p99"]) {
    const drawn = points.length === 1 ? [points[0], points[0]] : points;
    plot.append(svg("polyline", { class: q, points: drawn.map((p, i) => `${(100 * i) / (drawn.length - 1)},${100 - (100 * p[q]) / top}`).join(" ") }));
  }
  const last = points.at(-1), element = document.createElement("figure"), caption = document.createElement("figcaption");
  caption.textContent = last ? `${title}: ${time(last.p50)}, ${time(last.p99)}` : `${title}: no calls`;
  element.append(plot, caption);
  return element;
}

export async function plots() {
  const now = await read();
  for (const call in calls) {
    const fresh = now[call]?.map(([bound, count], i) => [bound, count - (before[call]?.[i][1] ?? 0)]);
    if (fresh?.at(-1)[1] > 0) series[call] = [...series[call], { p50: quantile(fresh, 0.5), p99: quantile(fresh, 0.99) }].slice(-kept);
  }
  before = now;
  return Object.entries(calls).map(([call, title]) => figure(title, series[call]));
}
