// One sandbox in detail, with its log of commands.
import { batch, read } from "./api.js";
import { openRollout } from "./terminal.js";
import { $, button, bytes, choose, count, duration, make, moment, pairs, state, update } from "./view.js";

function facts(box) {
  const { limits, network = {}, image } = box.spec, usage = box.usage;
  const saved = box.saved?.snapshot ? `as ${box.saved.snapshot}` : "by a pause";
  return {
    state: [state(box.state.toLowerCase()), box.host ? ` on ${box.host}` : "", usage?.parked ? ", parked" : "", box.onHold ? ", until it is resumed" : ""],
    held: usage?.held,
    labels: pairs(box.labels),
    from: box.parent ? `the snapshot ${box.parent}, of the image ${image}` : `the image ${image}`,
    created: moment(box.created),
    expires: box.state === "LIVE" && moment(box.expires),
    "last saved": `${moment(box.saved?.at)} ${saved}`,
    generation: box.generation > 1 && `${box.generation}: it has been lost or rolled back`,
    limits: `${limits.cpus} CPUs, ${bytes(limits.memoryMb * 2 ** 20)} of memory, ${bytes(limits.diskMb * 2 ** 20)} of disk`,
    using: usage && `${bytes(usage.privateBytes)} of memory of its own, ${bytes(usage.diskBytes)} of disk, ${count(usage.threads)} threads`,
    network: network.open ? "open" : network.allow?.join(", ") ?? "closed",
    warnings: usage?.warnings?.join("; "),
  };
}

function outcome({ exit, error }) {
  if (!exit) return error ? "failed" : "running";
  const lost = Object.entries(exit.stalled ?? {}).filter(([name, us]) => name.endsWith("Us") && us >= 1000);
  return [
    `exit ${exit.code ?? 0} after ${duration((exit.timing?.runUs ?? 0) / 1e6)}`,
    ...lost.map(([name, us]) => `stalled for ${duration(us / 1e6)} (${name.slice(0, -2)})`),
    ...(exit.stalled?.interrupted ? [`interrupted as ${exit.stalled.reason}`] : []),
    ...(exit.oomKills ? [`${exit.oomKills} killed for memory`] : []),
  ].join(", ");
}

function output(base64, size, className) {
  if (!base64) return "";
  const data = Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
  return make("pre", { className }, (size > data.length ? "…" : "") + new TextDecoder().decode(data));
}

function logEntry(entry, id) {
  const notes = [entry.error, entry.exit?.hint].filter(Boolean).join(" ");
  return make("article", {},
    make("small", {}, moment(entry.started), " ", make("span", { className: entry.error || entry.exit?.code ? "bad" : "" }, outcome(entry)),
      entry.sandbox === id ? "" : `, in its ancestor ${entry.sandbox}`),
    make("pre", { className: "command" }, `$ ${entry.command ?? ""}`),
    output(entry.stdout, entry.stdoutSize, ""), output(entry.stderr, entry.stderrSize, "dim"),
    notes && make("div", { className: "bad" }, notes));
}

const isShown = (id) => $("detail").open && $("detail-title").textContent === id;
let reads = 0;

export async function showDetail(id) {
  choose();
  $("detail-title").textContent = id;
  for (const part of ["detail-problem", "facts", "log", "log-note"]) $(part).replaceChildren();
  showActions(id);
  if (!$("detail").open) $("detail").showModal();
  await refreshDetail();
}
$("detail").oncancel = () => void choose();

function showActions(id, now) {
  const change = { LIVE: "Pause", PAUSED: "Resume" }[now];
  const named = (error) => Promise.reject(new Error(`${change} of ${id}: ${error.message}`));
  // The second half of a double click would find the opposite button in the same place.
  const act = async (event) => event.detail > 1 || batch(`Yard/${change}`, id).then(refreshDetail, named);
  update($("detail-actions"),
    button("Open a fork", () => openRollout(id), { id: "detail-fork", value: id }),
    ...(change ? [button(change, act, { value: id })] : []),
    button("Refresh", () => showDetail(id), { value: id }),
    button("Close", async () => (choose(), $("detail").close()), { id: "detail-close" }));
}

// refreshDetail reads the facts and the log of the open dialog again, if there is one.
export async function refreshDetail() {
  const id = $("detail-title").textContent, turn = ++reads;
  if (!isShown(id)) return;
  // The two are shown as they come, since a host that has just died holds only the log up.
  const isLatest = () => turn === reads && isShown(id);
  const show = (method, draw) => read(method, { id }).catch((error) => ({ error })).then((answer) => isLatest() && draw(id, answer));
  await Promise.all([show("Yard/GetSandbox", showFacts), show("Yard/GetLog", showLog)]);
}

function showFacts(id, box) {
  showActions(id, box.state);
  const shown = Object.entries(box.error ? { state: state(`unknown: ${box.error.message}`) } : facts(box)).filter(([, value]) => value);
  update($("facts"), ...shown.flatMap(([name, value]) => [make("dt", {}, name), make("dd", {}, ...[value].flat())]));
}

function showLog(id, { entries = [], dropped, saved, error }) {
  $("log").classList.toggle("old", Boolean(error));
  if (error) {
    $("log-note").textContent = `not refreshed: ${error.message}`;
    return;
  }
  const notes = [entries.length ? "the latest first" : "none", saved && "as of its last save", dropped && `${count(dropped)} earlier ones are not kept`];
  $("log-note").textContent = notes.filter(Boolean).join("; ");
  update($("log"), ...entries.toReversed().map((entry) => logEntry(entry, id)));
}
