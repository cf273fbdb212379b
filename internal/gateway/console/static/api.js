// The public API, by Connect's JSON protocol.

export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export async function request(path, options = {}) {
  const headers = { ...options.headers, "X-API-Key": sessionStorage.key ?? "" };
  const response = await fetch(path, { ...options, headers });
  if (!response.ok) throw new Failure(await response.json().catch(() => ({ message: response.statusText })));
  return response;
}

export async function call(method, body = {}) {
  const headers = { "Content-Type": "application/json" };
  return (await request(`/forkyard.v1.${method}`, { method: "POST", headers, body: JSON.stringify(body) })).json();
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
