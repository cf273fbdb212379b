// Every list is read a page at a time, so the page costs the same however large the cluster is.
import { call, request } from "./api.js";
import { openRollout, showDetail } from "./detail.js";
import { plots } from "./plots.js";
import { openFork } from "./terminal.js";
import { $, button, bytes, count, fill, make, moment, pairs, report, state } from "./view.js";

const refreshEvery = 2000, shownHosts = 100;

// A Listing shows one page of a list. It remembers where the pages before it began.
class Listing {
  starts = [""];
  reads = 0;

  constructor(id, method, limit, show) {
    Object.assign(this, { id, method, limit, show });
  }

  async refresh() {
    const read = ++this.reads;
    const page = await call(this.method, { ...filter, limit: this.limit, page: this.starts.at(-1) });
    if (read !== this.reads) return; // a later search or page has been asked for
    this.show(page);
    const turn = (starts) => () => ((this.starts = starts), this.refresh());
    $(`${this.id}-pages`).replaceChildren(
      button("Previous", turn(this.starts.slice(0, -1)), { disabled: this.starts.length === 1 }),
      make("small", {}, `page ${this.starts.length}`),
      button("Next", turn([...this.starts, page.nextPage]), { disabled: !page.nextPage, id: `${this.id}-next` }));
  }
}

const listings = [new Listing("boxes", "Yard/ListSandboxes", 50, showSandboxes), new Listing("tree", "Yard/ListSnapshots", 200, showTree)];
let filter = {};

// parseQuery reads words of the form NAME=VALUE or NAME="VALUE" as labels, and any other as the beginning of an id.
function parseQuery(text) {
  const found = { labels: {} };
  for (const [, name, quoted, plain, word] of text.matchAll(/([^\s=]+)=(?:"([^"]*)"|(\S*))|(\S+)/g)) {
    if (word) found.prefix = word.toLowerCase();
    else found.labels[name] = quoted ?? plain;
  }
  return found;
}

async function search(text) {
  $("query").value = text;
  history.replaceState(null, "", `#${encodeURIComponent(text)}`);
  filter = parseQuery(text);
  await Promise.all(listings.map((listing) => ((listing.starts = [""]), listing.refresh())));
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
    const chosen = filter.labels[run.name] === run.value;
    const query = /\s/.test(run.value) ? `${run.name}="${run.value}"` : `${run.name}=${run.value}`;
    const name = button(`${run.name}=${run.value}`.slice(0, 48), () => search(chosen ? "" : query), { className: chosen ? "chosen" : "" });
    return [name, count(run.live), count(run.paused), count(run.lost), count(run.snapshots), bytes(run.logical)];
  }));
}

function showTree({ snapshots = [] }) {
  const known = new Set(snapshots.map((s) => s.id));
  const inOrder = snapshots.toSorted((a, b) => Date.parse(a.created) - Date.parse(b.created));
  const children = Map.groupBy(inOrder, (s) => (known.has(s.parent) ? s.parent : ""));
  const rows = (parent, depth) => (children.get(parent) ?? []).flatMap((s) => [
    [make("code", {}, "  ".repeat(Math.min(depth, 12)) + (depth ? "└ " : "") + s.id), moment(s.created),
      s.logicalBytes ? bytes(s.logicalBytes) : "", bytes(s.newBytes), button("open a fork", () => openFork(s.id))],
    ...rows(s.id, depth + 1),
  ]);
  fill("tree", ["id", "taken", "size", "added to the store", ""], rows("", 0));
}

function showSandboxes({ sandboxes = [] }) {
  fill("boxes", ["id", "state", "host", "created", "forked from", "labels", ""], sandboxes.map((s) => [
    button(make("code", {}, s.id), () => showDetail(s.id)), state(s.state.toLowerCase()), s.host ?? "", moment(s.created),
    make("code", { className: "clipped" }, s.parent ?? s.spec.image), make("span", { className: "clipped", title: pairs(s.labels) }, pairs(s.labels)),
    button("open a fork", () => openRollout(s.id)),
  ]));
}

function showImages({ images = [], imageCount }) {
  $("images-note").textContent = imageCount > images.length ? `the newest ${images.length} of ${count(imageCount)}` : "";
  fill("images", ["name", "made", "size"], images.map((image) => [make("span", { className: "clipped" }, image.name), moment(image.created), bytes(image.logical)]));
}

async function refresh() {
  const [status, survey, figures] = await Promise.all([
    call("Yard/Status", { quick: true }),
    request("survey").then((response) => response.json()),
    plots(),
    ...listings.map((listing) => listing.refresh()),
  ]);
  showTotals(status, survey);
  showHosts(status.hosts);
  showRuns(survey?.runs);
  showImages(survey ?? {});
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
$("search").onsubmit = (event) => {
  event.preventDefault();
  search($("query").value).catch(report);
};
$("query").value = decodeURIComponent(location.hash.slice(1));
filter = parseQuery($("query").value);
keepFresh();
