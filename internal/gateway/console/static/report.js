// The report of a run. It has every host read its logs, so it is made only when it is asked for.
import { call } from "./api.js";
import { showDetail } from "./detail.js";
import { ceiling, svg } from "./plots.js";
import { $, button, bytes, count, duration, fill, make, moment, pairs } from "./view.js";

const width = 280, height = 110, left = 52, below = 18, above = 8;
const seconds = (us) => Number(us ?? 0) / 1e6;
const lostTo = (cause) => (account) => seconds(account.lost?.[`${cause}Us`]);
const causes = ["queue", "cpu", "store", "host", "fence", "pause", "own"];
const measures = [
  ["Time in commands", (account) => seconds(account.commandUs), duration],
  ["Core-hours", (account) => seconds(account.cpuUs) / 3600, (hours) => Number(hours.toPrecision(2)).toString()],
  ["Stored", (account) => Number(account.storedBytes ?? 0), bytes],
  ["Voided rollouts", (account) => Number(account.voided ?? 0), count],
];

function bars(groups, [title, measure, format]) {
  const values = groups.map((group) => measure(group.account));
  const top = ceiling(Math.max(...values) || 1), step = (width - left) / groups.length;
  const y = (value) => height - below - (value / top) * (height - below - above);
  const plot = svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  for (const value of [0, top]) {
    plot.append(svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
      svg("text", { x: left - 4, y: y(value) + 3, "text-anchor": "end" }, value ? format(value) : "0"));
  }
  groups.forEach(({ value: name = "none" }, i) => {
    plot.append(svg("rect", { x: left + (i + 0.1) * step, width: 0.8 * step, y: y(values[i]), height: y(0) - y(values[i]) },
      svg("title", {}, `${name}: ${format(values[i])}`)));
    if (i % Math.ceil(groups.length / 4) === 0) plot.append(svg("text", { x: left + (i + 0.1) * step, y: height - 4 }, name.slice(0, 9)));
  });
  return make("figure", {}, make("figcaption", {}, `${title}: ${format(values.reduce((sum, value) => sum + value))}`), plot);
}

const usualNote = $("report-note").textContent;
let cleared = 0;

// clearReport also drops one that is on its way.
export function clearReport() {
  cleared++;
  $("report-note").textContent = usualNote;
  for (const part of ["report-gaps", "report-plots", "slowest"]) $(part).replaceChildren();
}

export async function showReport({ labels, prefix }, by) {
  if (prefix) throw new Error(`A report takes only labels, such as run=${prefix}`);
  const asked = cleared, isLatest = () => asked === cleared;
  $("report-note").textContent = "adding up…";
  const { total, groups = [], slowest = [], gaps = [] } = await call("Yard/GetReport", { labels, by })
    .catch((error) => (isLatest() && clearReport(), Promise.reject(error)));
  if (!isLatest()) return;
  const losses = causes.filter((cause) => lostTo(cause)(total) > 0).map((cause) => [`Lost, ${cause}`, lostTo(cause), duration]);
  $("report-note").textContent = `of ${count(total.sandboxes)} sandboxes ${pairs(labels)}, at ${moment(new Date())}`;
  $("report-gaps").replaceChildren(...gaps.map((gap) => make("div", {}, gap)));
  $("report-plots").replaceChildren(...(groups.length ? [...measures, ...losses] : []).map((measure) => bars(groups, measure)));
  fill("slowest", ["slowest", by, "in commands", "lost", "voided as"], slowest.map(({ sandbox, value, account }) => [
    button(make("code", {}, sandbox), () => showDetail(sandbox)), value ?? "", duration(seconds(account.commandUs)),
    duration(causes.reduce((sum, cause) => sum + lostTo(cause)(account), 0)), account.lost?.reason ?? "",
  ]));
}
