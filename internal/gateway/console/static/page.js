// Every list is read a page at a time, so the page costs the same however large the cluster is.
import { get, read, storeKey, storedKey } from "./api.js";
import { refreshDetail, showDetail } from "./detail.js";
import { plots } from "./plots.js";
import { clearReport, showReport } from "./report.js";
import { openFork, openRollout } from "./terminal.js";
import { $, attempt, button, bytes, count, dismiss, fill, make, moment, pairs, state, update } from "./view.js";

const refreshEvery = 2000, shownHosts = 100;

// A Listing shows one page of a list. It remembers where the pages before it began.
class Listing {
  starts = [""];
  reads = 0;

  constructor(id, method, limit, show) {
    Object.assign(this, { id, method, limit, show });
  }

  async refresh() {
    const asked = ++this.reads;
    const page = await read(this.method, { ...filter, limit: this.limit, page: this.starts.at(-1) });
    if (asked !== this.reads) return; // a later search or page has been asked for
    this.show(page);
    const turn = (text, starts, properties) => button(text, () => ((this.starts = starts), this.refresh()), { ...properties, value: starts.join() });
    update($(`${this.id}-pages`),
      turn("Previous", this.starts.slice(0, -1), { disabled: this.starts.length === 1 }),
      make("small", {}, `page ${this.starts.length}`),
      turn("Next", [...this.starts, page.nextPage], { disabled: !page.nextPage, id: `${this.id}-next` }));
  }
}

const listings = [new Listing("boxes", "Yard/ListSandboxes", 50, showSandboxes), new Listing("tree", "Yard/ListSnapshots", 200, showTree)];
let filter = {};

const quote = (text) => (/[\s"=]/.test(text) ? `"${text.replace(/["\\]/g, "\\$&")}"` : text);
const unquote = (text) => (/^".*"$/s.test(text) ? text.slice(1, -1).replace(/\\(["\\])/g, "$1") : text);

// parseQuery reads words of the form NAME=VALUE as labels, and any other as the beginning of an id. Either side may be quoted.
function parseQuery(text) {
  const found = { labels: {} };
  for (const [, name, value, word] of text.matchAll(/("(?:\\.|[^"\\])*"|[^\s=]+)=("(?:\\.|[^"\\])*"|\S*)|(\S+)/gs)) {
    if (word) found.prefix = word.toLowerCase();
    else found.labels[unquote(name)] = unquote(value);
  }
  return found;
}

async function search(text) {
  $("query").value = text;
  history.replaceState(null, "", `#${encodeURIComponent(text)}`);
  filter = parseQuery(text);
  clearReport();
  await Promise.all(listings.map((listing) => ((listing.starts = [""]), listing.refresh())));
}

function showTotals(status, survey) {
  const totals = { hosts: count(status.hosts?.length), sandboxes: count(status.sandboxes), snapshots: count(status.snapshots) };
  if (survey) Object.assign(totals, { paused: count(survey.paused), lost: count(survey.lost), "if nothing were shared": bytes(survey.logical) });
  totals["stored, as last measured"] = bytes(status.storedBytes);
  $("cluster").textContent = `cluster ${status.cluster}`;
  update($("totals"), ...Object.entries(totals).map(([name, value]) => make("div", {}, make("b", {}, value), name)));
}

function showHosts(hosts = []) {
  const used = ({ load }) => (load?.memoryUsed ?? 0) / (load?.memoryLimit ?? 1);
  const worry = (host) => used(host) + (host.state === "live" ? 0 : 1);
  const shown = hosts.length > shownHosts ? hosts.toSorted((a, b) => worry(b) - worry(a)).slice(0, shownHosts) : hosts;
  $("hosts-note").textContent = shown === hosts ? "" : `the ${shownHosts} with least headroom`;
  fill("hosts", ["name", "state", "resident", "parked", "memory", "disk free", "CPU", "queue"], shown.map((host) => {
    const load = host.load ?? {};
    const memory = [make("meter", { value: used(host), high: 0.75, optimum: 0 }), `${bytes(load.memoryUsed)} of ${bytes(load.memoryLimit)}`];
    const cpu = `${Math.round((100 * (load.coresUsed ?? 0)) / (host.cores || 1))}%`;
    return [host.name, state(host.state), count(load.resident), count(load.parked), memory, bytes(load.diskFree), cpu, count(load.queued)];
  }));
}

function showRuns(runs) {
  fill("runs", ["label", "live", "paused", "lost", "snapshots", "unshared size"], (runs ?? []).map((run) => {
    const chosen = filter.labels[run.name] === run.value;
    const query = `${quote(run.name)}=${quote(run.value)}`;
    const name = button(`${run.name}=${run.value}`.slice(0, 48), () => search(chosen ? "" : query), { className: chosen ? "chosen" : "", title: query });
    return [name, count(run.live), count(run.paused), count(run.lost), count(run.snapshots), bytes(run.logical)];
  }));
}

function showTree({ snapshots = [] }) {
  const known = new Set(snapshots.map((s) => s.id));
  const inOrder = snapshots.toSorted((a, b) => Date.parse(a.created) - Date.parse(b.created));
  // One whose parent is gone lies, with a dotted line, under the last that was taken of its sandbox before it.
  const latest = new Map();
  const children = Map.groupBy(inOrder, (s) => {
    const earlier = s.parent && s.sandbox && latest.get(s.sandbox);
    latest.set(s.sandbox, s.id);
    return known.has(s.parent) ? s.parent : earlier || "";
  });
  const rows = (parent, depth) => (children.get(parent) ?? []).flatMap((s) => [
    [make("code", {}, "  ".repeat(Math.min(depth, 12)) + (depth ? (s.parent === parent ? "└ " : "┊ ") : "") + s.id), moment(s.created),
      s.logicalBytes ? bytes(s.logicalBytes) : "", bytes(s.newBytes), button("open a fork", () => openFork(s), { value: s.id })],
    ...rows(s.id, depth + 1),
  ]);
  fill("tree", ["id", "taken", "size", "added to the store", ""], rows("", 0));
}

function showSandboxes({ sandboxes = [] }) {
  fill("boxes", ["id", "state", "host", "created", "forked from", "labels", ""], sandboxes.map((s) => [
    button(make("code", {}, s.id), () => showDetail(s.id)), state(s.state.toLowerCase()), s.host ?? "", moment(s.created),
    make("code", { className: "clipped" }, s.parent ?? s.spec.image), make("span", { className: "clipped", title: pairs(s.labels) }, pairs(s.labels)),
    button("open a fork", () => openRollout(s.id), { value: s.id }),
  ]));
}

function showImages({ images = [], imageCount }) {
  $("images-note").textContent = imageCount > images.length ? `the newest ${images.length} of ${count(imageCount)}` : "";
  fill("images", ["name", "made", "size"], images.map((image) => [make("span", { className: "clipped" }, image.name), moment(image.created), bytes(image.logical)]));
}

async function refresh() {
  const [status, survey, figures] = await Promise.all([
    read("Yard/Status", { quick: true }),
    get("survey").then((response) => response.json()),
    plots(),
    refreshDetail(),
    ...listings.map((listing) => listing.refresh()),
  ]);
  update($("problems"), ...(status.problems ?? []).map((problem) => make("div", {}, problem)));
  $("runs-note").textContent = survey ? `counted at ${moment(survey.at)}; choose one to search for it` : "";
  showTotals(status, survey);
  showHosts(status.hosts);
  showRuns(survey?.runs);
  showImages(survey ?? {});
  $("plots").replaceChildren(...figures);
}

let freshAt;

async function keepFresh() {
  const error = document.hidden ? undefined : await refresh().then(() => void (freshAt = new Date()), (error) => error);
  const open = error?.code !== "unauthenticated";
  if (!open) $("problem").textContent = storedKey() && "That is not the cluster's API key.";
  else $("problem").textContent = error ? `Not refreshed${freshAt ? ` since ${moment(freshAt)}` : ""}: ${error.message}` : "";
  document.body.classList.toggle("old", Boolean(error) || document.hidden);
  [$("login").hidden, document.querySelector("main").hidden] = [open, !open];
  if (open) setTimeout(keepFresh, refreshEvery);
}

$("dismiss").onclick = dismiss;
$("login").onsubmit = (event) => {
  event.preventDefault();
  storeKey($("key").value.trim());
  keepFresh();
};
$("search").onsubmit = (event) => {
  event.preventDefault();
  attempt("Search", search($("query").value));
};
$("report").onsubmit = (event) => {
  event.preventDefault();
  attempt("Add up", Promise.all([search($("query").value), showReport(filter, $("by").value.trim())]));
};
// Unlike decodeURIComponent, this takes a stray percent sign as it is.
$("query").value = new URLSearchParams(`q=${location.hash.slice(1).replace(/[&+]/g, encodeURIComponent)}`).get("q");
filter = parseQuery($("query").value);
keepFresh();
