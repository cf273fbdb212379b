// A server and its client keep one connection busy, beside a worker, timers and garbage.
const crypto = require("crypto"), http = require("http"), { Worker } = require("worker_threads");

const worker = new Worker(`const { parentPort: port } = require("worker_threads");
  port.on("message", n => port.postMessage(Array.from({ length: 20000 }, (_, i) => ({ v: i * n })).reduce((a, b) => a + b.v, 0)));`, { eval: true });
const server = http.createServer((request, response) => {
  worker.once("message", sum => setTimeout(() => response.end(String(sum)), 2));
  worker.postMessage(Number(request.url.slice(1)));
}).listen(0, "127.0.0.1", async () => {
  const agent = new http.Agent({ keepAlive: true }), digest = crypto.createHash("sha256");
  for (let n = 0; n < 150; n++) {
    const response = await new Promise(done => http.get({ host: "127.0.0.1", port: server.address().port, path: `/${n}`, agent }, done));
    for await (const part of response) digest.update(part);
  }
  console.log(digest.digest("hex"));
  process.exit(0);
});
server.keepAliveTimeout = 0;
