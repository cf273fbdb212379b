// The public API, by Connect's JSON protocol.

export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

// readPatience bounds a read, so that a gateway which hangs is noticed.
const readPatience = 10_000;

export const storedKey = () => sessionStorage.getItem("api-key") ?? "";
export const storeKey = (key) => sessionStorage.setItem("api-key", key);
// newKey names one call, so that a late try of it changes nothing.
export const newKey = () => `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;

async function request(path, options) {
  if (/[^ -~]/.test(storedKey())) throw new Failure({ code: "unauthenticated" }); // no header can hold it
  const headers = { ...options.headers, "X-API-Key": storedKey() };
  const unanswered = (error) => Promise.reject(new Failure({ message: `the gateway has not answered (${error.message})` }));
  const response = await fetch(path, { ...options, headers }).catch(unanswered);
  if (!response.ok) throw new Failure(await response.json().catch(() => ({ message: response.statusText })));
  return response;
}

export async function call(method, body, signal) {
  const headers = { "Content-Type": "application/json" };
  return (await request(`/forkyard.v1.${method}`, { method: "POST", headers, body: JSON.stringify(body), signal })).json();
}

export const get = (path) => request(path, { signal: AbortSignal.timeout(readPatience) });
export const read = (method, body) => call(method, body, AbortSignal.timeout(readPatience));

// batch makes a call that takes many sandboxes, for one.
export async function batch(method, id) {
  for await (const { outcomes = [] } of stream(method, { ids: [id], key: newKey() })) {
    if (outcomes[0]?.failure) throw new Error(outcomes[0].failure.message);
  }
}

// Each message of a stream has a byte of flags and four of length before it.
export async function* stream(method, body, signal) {
  const json = new TextEncoder().encode(JSON.stringify(body));
  const head = new DataView(new ArrayBuffer(5));
  head.setUint32(1, json.length);
  const headers = { "Content-Type": "application/connect+json" };
  const response = await request(`/forkyard.v1.${method}`, { method: "POST", headers, body: new Blob([head, json]), signal });
  const reader = response.body.getReader();
  for (let left = new Uint8Array(); ; ) {
    const end = left.length < 5 ? Infinity : 5 + new DataView(left.buffer, left.byteOffset).getUint32(1);
    if (end > left.length) {
      const { value, done } = await reader.read();
      if (done) throw new Failure({ message: "the stream was cut" });
      left = new Uint8Array(await new Blob([left, value]).arrayBuffer());
      continue;
    }
    const last = left[0] & 2;
    const message = JSON.parse(new TextDecoder().decode(left.subarray(5, end)));
    if (last && message.error) throw new Failure(message.error);
    if (last) return;
    left = left.subarray(end);
    yield message;
  }
}
