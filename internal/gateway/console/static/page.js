// Every list is bounded, so the page costs the same however large the cluster is.
import { call, request } from "./api.js";
import { plots } from "./plots.js";
import { openFork } from "./terminal.js";

const refreshEvery = 2000, shownHosts = 100, shownSnapshots = 300, shownSandboxes = 100;
const $ = (id) => document.getElementById(id);
let labels = {};

function make(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

const count = (n) => Number(n ?? 0).toLocaleString("en");
const report = (error) => ($("problem").textContent = error.message);
const state = (text) => make("span", { className: { live: "", paused: "dim" }[text] ?? "bad" }, text);
const button = (text, act, className = "") => make("button", { className, onclick: () => act().catch(report) }, text);

function bytes(n = 0) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 5), value = n / 1024 ** power;
  return `${value.toFixed(value < 10 && power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function fill(id, heads, rows) {
  const row = (cell, values) => make("tr", {}, ...values.map((value) => make(cell, {}, ...[value].flat())));
  $(id).replaceChildren(row("th", heads), ...rows.map((values) => row("td", values)));
}

function showTotals(status, survey) {
  const totals = { hosts: count(status.hosts?.length), sandboxes: count(status.sandboxes), snapshots: count(status.snapshots) };
  if (survey) Object.assign(totals, { paused: count(survey.paused), lost: count(survey.lost), "if nothing were shared": bytes(survey.logical) });
  totals["stored, as last measured"] = bytes(status.storedBytes);
  $("cluster").textContent = `cluster ${status.cluster}`;
  $("totals").replaceChildren(...Object.entries(totals).map(([name, value]) => make("div", {}, make("b", {}, value), name)));
}

function showHosts(hosts = []) {
  const used = ({ load }) => (load?.memoryUsed ?? 0) / (load?.memoryLimit ?? 1);
  const worry = (host) => used(host) + (host.state === "live" ? 0 : 1);
  const shown = hosts.length > shownHosts ? hosts.toSorted((a, b) => worry(b) - worry(a)).slice(0, shownHosts) : hosts;
  $("hosts-note").textContent = shown === hosts ? "" : `the ${shownHosts} with least headroom`;
  fill("hosts", ["name", "state", "resident", "parked", "memory", "disk free"], shown.map((host) => {
    const load = host.load ?? {};
    const memory = [make("meter", { value: used(host), high: 0.75, optimum: 0 }), `${bytes(load.memoryUsed)} of ${bytes(load.memoryLimit)}`];
    return [host.name, state(host.state), count(load.resident), count(load.parked), memory, bytes(load.diskFree)];
  }));
}

function showRuns(runs) {
  fill("runs", ["label", "live", "paused", "lost", "snapshots", "unshared size"], (runs ?? []).map((run) => {
    const chosen = labels[run.name] === run.value;
    const choose = () => ((labels = chosen ? {} : { [run.name]: run.value }), refresh());
    const name = button(`${run.name}=${run.value}`.slice(0, 48), choose, chosen ? "chosen" : "");
    return [name, count(run.live), count(run.paused), count(run.lost), count(run.snapshots), bytes(run.logical)];
  }));
}

function showTree({ snapshots = [], nextPage }) {
  const known = new Set(snapshots.map((s) => s.id));
  const inOrder = snapshots.toSorted((a, b) => Date.parse(a.created) - Date.parse(b.created));
  const children = Map.groupBy(inOrder, (s) => (known.has(s.parent) ? s.parent : ""));
  const rows = (parent, depth) => (children.get(parent) ?? []).flatMap((s) => [
    [make("code", {}, "  ".repeat(Math.min(depth, 12)) + (depth ? "└ " : "") + s.id), new Date(s.created).toLocaleTimeString("en-GB"),
      bytes(s.logicalBytes), bytes(s.newBytes), button("terminal", () => openFork(s.id))],
    ...rows(s.id, depth + 1),
  ]);
  $("tree-note").textContent = nextPage ? `the first ${shownSnapshots}` : "";
  fill("tree", ["id", "taken", "size", "added to the store", ""], rows("", 0));
}

async function openRollout(sandbox) {
  await openFork((await call("Yard/TakeSnapshot", { target: { sandbox }, ttl: "3600s" })).id);
}

function showSandboxes({ sandboxes = [], nextPage }) {
  $("boxes-note").textContent = nextPage ? `the first ${shownSandboxes}` : "";
  fill("boxes", ["id", "state", "host", "forked from", ""], sandboxes.map((s) => [
    make("code", {}, s.id), state(s.state.toLowerCase()), s.host ?? "", make("code", {}, s.parent ?? s.spec.image),
    s.state === "LIVE" ? button("open a fork", () => openRollout(s.id)) : "",
  ]));
}

async function refresh() {
  const [status, survey, snapshots, sandboxes, figures] = await Promise.all([
    call("Yard/Status", { quick: true }),
    request("survey").then((response) => response.json()),
    call("Yard/ListSnapshots", { labels, limit: shownSnapshots }),
    call("Yard/ListSandboxes", { labels, limit: shownSandboxes }),
    plots(),
  ]);
  showTotals(status, survey);
  showHosts(status.hosts);
  showRuns(survey?.runs);
  showTree(snapshots);
  showSandboxes(sandboxes);
  $("plots").replaceChildren(...figures);
}

async function keepFresh() {
  let open = true;
  try {
    if (!document.hidden) await refresh();
    $("problem").textContent = "";
  } catch (error) {
    open = error.code !== "unauthenticated";
    if (sessionStorage.key) report(error);
  }
  [$("login").hidden, document.querySelector("main").hidden] = [open, !open];
  if (open) setTimeout(keepFresh, refreshEvery);
}

$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.key = $("key").value.trim();
  keepFresh();
};
keepFresh();
