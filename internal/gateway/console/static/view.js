// Elements and numbers. Text from the cluster is only ever appended as text: untrusted code writes much of it.

export const $ = (id) => document.getElementById(id);

export function make(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

export const report = (error) => ($($("detail").open ? "detail-problem" : "problem").textContent = error.message);
export const button = (text, act, properties = {}) => make("button", { ...properties, onclick: async () => act().catch(report) }, text);
export const state = (text) => make("span", { className: { live: "", paused: "dim" }[text] ?? "bad" }, text);
export const count = (n) => Number(n ?? 0).toLocaleString("en");
export const moment = (text) => (text ? new Date(text).toLocaleString("sv") : "");
export const pairs = (labels = {}) => Object.entries(labels).filter(([, value]) => value).map((pair) => pair.join("=")).sort().join(" ");
export const duration = (s) => (s < 1 ? `${Number((s * 1000).toPrecision(3))} ms` : `${Number(s.toPrecision(3))} s`);

export function bytes(n = 0) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 5), value = n / 1024 ** power;
  return `${value.toFixed(value < 10 && power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function fill(id, heads, rows) {
  const row = (cell, values) => make("tr", {}, ...values.map((value) => make(cell, {}, ...[value].flat())));
  const none = make("tr", {}, make("td", { className: "dim", colSpan: heads.length }, "none"));
  $(id).replaceChildren(row("th", heads), ...(rows.length ? rows.map((values) => row("td", values)) : [none]));
}
