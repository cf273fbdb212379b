// A terminal into a fork. It is enough for a shell; `forkyard shell` runs full-screen programs.
import { batch, call, newKey, read, stream } from "./api.js";
import { choose } from "./view.js";

const cols = 100, rows = 30, kept = 2000;
const keys = {
  Enter: "\r", Backspace: "\x7f", Tab: "\t", Escape: "\x1b", Delete: "\x1b[3~", Home: "\x1b[H", End: "\x1b[F",
  ArrowUp: "\x1b[A", ArrowDown: "\x1b[B", ArrowRight: "\x1b[C", ArrowLeft: "\x1b[D",
};

// Screen is a dumb terminal: it knows carriage return, line feed, backspace and tab, and drops escapes.
class Screen {
  lines = [[]];
  column = 0;

  write(text) {
    for (const c of text.replace(/\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07]*\x07)/g, "")) {
      if (c === "\r") this.column = 0;
      else if (c === "\n") this.lines.push([]);
      else if (c === "\b") this.column = Math.max(this.column - 1, 0);
      else if (c === "\t") this.column += 8 - (this.column % 8);
      else if (c >= " ") this.put(c);
    }
    this.lines = this.lines.slice(-kept);
  }

  put(c) {
    if (this.column >= cols) {
      this.lines.push([]);
      this.column = 0;
    }
    this.lines.at(-1)[this.column++] = c;
  }

  draw(element) {
    const text = (line) => Array.from(line, (c) => c ?? " ").join("");
    const last = text(this.lines.at(-1)).padEnd(this.column + 1);
    const cursor = Object.assign(document.createElement("mark"), { textContent: last[this.column] });
    const above = this.lines.slice(0, -1).map((line) => text(line) + "\n").join("");
    element.replaceChildren(above + last.slice(0, this.column), cursor, last.slice(this.column + 1));
    element.scrollTop = element.scrollHeight;
  }
}

// apart takes the inherited labels off, so that what the console makes is no part of a run.
const apart = (labels = {}) => ({ ...Object.fromEntries(Object.keys(labels).map((name) => [name, ""])), console: "terminal" });
// The time to live covers a closed tab.
const ttl = "3600s";

// leftBehind makes an error that stays true when a later terminal closes well.
const leftBehind = (what, error) => Object.assign(new Error(`${what}: ${error.message}`), { lasting: true });

// openRollout forks a sandbox. One that is paused or lost stays so: the fork is of its last acknowledged state.
export async function openRollout(sandbox) {
  const isChosen = choose();
  const { state, labels } = await read("Yard/GetSandbox", { id: sandbox });
  const snapshot = await call("Yard/TakeSnapshot", { target: { sandbox }, ttl, labels: apart(labels), lastSaved: state !== "LIVE" });
  const errors = [];
  await openFork(snapshot, sandbox, isChosen).catch((error) => errors.push(error));
  await call("Yard/DeleteSnapshot", { id: snapshot.id, key: newKey() })
    .catch((error) => errors.push(leftBehind(`The snapshot ${snapshot.id} could not be deleted`, error)));
  if (errors.length) throw Object.assign(new Error(errors.map((error) => error.message).join(". ")), { lasting: errors.some((error) => error.lasting) });
}

// openFork forks a snapshot, and destroys the fork when the dialog closes, or if something else has been chosen meanwhile.
export async function openFork(snapshot, original = snapshot.id, isChosen = choose()) {
  const [{ id }] = (await call("Yard/Fork", { snapshot: snapshot.id, ttl, labels: apart(snapshot.labels) })).sandboxes;
  if (isChosen()) await new Promise((closed) => showTerminal({ sandbox: id }, original, closed));
  await batch("Yard/Destroy", id).catch((error) => Promise.reject(leftBehind(`The fork ${id} could not be destroyed`, error)));
}

async function showTerminal(target, original, onClose) {
  const [dialog, element] = ["shell", "screen"].map((id) => document.getElementById(id));
  const screen = new Screen(), decoder = new TextDecoder(), closed = new AbortController();
  const show = (text) => closed.signal.aborted || (screen.write(text), screen.draw(element));
  const showError = (error) => show(`\r\n${error.message}\r\n`);

  let command, typed = Promise.resolve();
  const type = (text) => {
    const data = btoa(String.fromCharCode(...new TextEncoder().encode(text)));
    typed = typed.then(() => call("Guest/Input", { target, command, data })).catch(showError);
  };
  element.onpaste = (event) => type(event.clipboardData.getData("text"));
  element.onkeydown = (event) => {
    if (event.ctrlKey && event.shiftKey && event.key.toUpperCase() === "C") return event.preventDefault(), document.execCommand("copy");
    const text = event.key.length === 1 ? event.key : keys[event.key];
    if (!text || !command || event.metaKey || (event.ctrlKey && event.key.toUpperCase() === "V")) return;
    event.preventDefault();
    type(event.ctrlKey ? String.fromCharCode(text.charCodeAt(0) & 31) : text);
  };
  document.getElementById("shell-title").textContent = `${target.sandbox}, a fork of ${original}`;
  document.getElementById("shell-close").onclick = () => dialog.close();
  dialog.oncancel = (event) => event.preventDefault(); // only its button destroys the fork
  dialog.onclose = () => {
    closed.abort();
    onClose();
  };
  show("");
  dialog.showModal();
  element.focus();

  try {
    const script = "exec $(command -v bash || echo sh) -l";
    for await (const event of stream("Guest/Exec", { target, script, env: { TERM: "dumb", PAGER: "cat" }, pty: { rows, cols } }, closed.signal)) {
      command ??= event.started.command;
      if (event.stdout) show(decoder.decode(Uint8Array.from(atob(event.stdout), (c) => c.charCodeAt(0)), { stream: true }));
    }
    dialog.close();
  } catch (error) {
    showError(error);
  }
}
