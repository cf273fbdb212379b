// One sandbox in detail, with its log of commands.
import { call, stream } from "./api.js";
import { openFork } from "./terminal.js";
import { $, button, bytes, count, duration, make, moment, pairs, state } from "./view.js";

// openRollout forks a sandbox. One that is paused or lost stays so: the fork is of its last acknowledged state.
export async function openRollout(sandbox) {
  const { state } = await call("Yard/GetSandbox", { id: sandbox });
  const { id } = await call("Yard/TakeSnapshot", { target: { sandbox }, ttl: "3600s", lastSaved: state !== "LIVE" });
  await openFork(id, sandbox);
}

async function batch(method, id) {
  for await (const { outcomes = [] } of stream(method, { ids: [id], key: `console-${Date.now()}` })) {
    if (outcomes[0]?.failure) throw new Error(outcomes[0].failure.message);
  }
  await showDetail(id);
}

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

export async function showDetail(id) {
  const box = await call("Yard/GetSandbox", { id });
  $("detail-title").textContent = id;
  $("detail-problem").textContent = "";
  $("detail-actions").replaceChildren(
    button("Open a fork", () => openRollout(id), { id: "detail-fork" }),
    { LIVE: button("Pause", () => batch("Yard/Pause", id)), PAUSED: button("Resume", () => batch("Yard/Resume", id)) }[box.state] ?? "",
    button("Refresh", () => showDetail(id)),
    button("Close", async () => $("detail").close(), { id: "detail-close" }));
  const shown = Object.entries(facts(box)).filter(([, value]) => value);
  $("facts").replaceChildren(...shown.flatMap(([name, value]) => [make("dt", {}, name), make("dd", {}, ...[value].flat())]));
  $("log").replaceChildren();
  $("log-note").textContent = "";
  if (!$("detail").open) $("detail").showModal();

  const { entries = [], dropped, saved } = await call("Yard/GetLog", { id });
  if ($("detail-title").textContent !== id) return;
  const notes = [entries.length ? "the latest first" : "none", saved && "as of its last save", dropped && `${count(dropped)} earlier ones are not kept`];
  $("log-note").textContent = notes.filter(Boolean).join("; ");
  $("log").replaceChildren(...entries.toReversed().map((entry) => logEntry(entry, id)));
}
