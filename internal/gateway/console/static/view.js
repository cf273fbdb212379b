// Elements and numbers. Text from the cluster is only ever appended as text: untrusted code writes much of it.

export const $ = (id) => document.getElementById(id);

export function make(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

// reported is the click whose error is shown.
let reported;

// attempt shows the error of a click, until it is dismissed or the same click succeeds. One that is `lasting` must be dismissed.
export const attempt = (click, done) => done.then(() => reported === click && dismiss(), (error) => report(error, click));

function report(error, click) {
  reported = error.lasting ? undefined : click;
  $("failure-text").textContent = error.message;
  $("failure").hidden = false;
  if ($("detail").open) $("detail-problem").textContent = error.message;
}

// dismiss takes the error away.
export function dismiss() {
  reported = undefined;
  $("failure").hidden = true;
  for (const part of ["failure-text", "detail-problem"]) $(part).replaceChildren();
}

let choices = 0;
// choose begins what may open a dialog. Its result says whether the user has chosen nothing else since.
export function choose() {
  const choice = ++choices;
  return () => choice === choices;
}

// A button's text and value name its click, so the value must say what it acts on.
export function button(text, act, properties = {}) {
  const element = make("button", properties, text), click = `${element.textContent} ${element.value}`;
  element.onclick = (event) => attempt(click, act(event));
  return element;
}

export const state = (text) => make("span", { className: { live: "", paused: "dim" }[text] ?? "bad" }, text);
export const count = (n) => Number(n ?? 0).toLocaleString("en");
export const moment = (text) => (text ? new Date(text).toLocaleString("sv") : "");
export const pairs = (labels = {}) => Object.entries(labels).filter(([, value]) => value).map((pair) => pair.join("=")).sort().join(" ");
export const duration = (s) => (s < 1 ? `${Number((s * 1000).toPrecision(3))} ms` : `${Number(s.toPrecision(3))} s`);

export function bytes(n = 0) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 5), value = n / 1024 ** power;
  return `${value.toFixed(value < 10 && power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

// update keeps the children that look the same, with their focus and selection. So all that a handler acts on must be in its markup.
export function update(parent, ...children) {
  const old = Map.groupBy(parent.children, (child) => child.outerHTML);
  const wanted = children.map((child) => old.get(child.outerHTML)?.shift() ?? child);
  for (const gone of [...old.values()].flat()) gone.remove();
  wanted.forEach((child, i) => parent.children[i] === child || parent.insertBefore(child, parent.children[i] ?? null));
}

export function fill(id, heads, rows) {
  const row = (cell, values) => make("tr", {}, ...values.map((value) => make(cell, {}, ...[value].flat())));
  const none = make("tr", {}, make("td", { className: "dim", colSpan: heads.length }, "none"));
  update($(id), row("th", heads), ...(rows.length ? rows.map((values) => row("td", values)) : [none]));
}
