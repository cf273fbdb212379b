// For each line of input, this replaces some of its records, collects garbage and checks them all.
const make = (n) => ({ n, text: `record ${n}`, bytes: Buffer.alloc(n % 500, n % 251) });
const records = Array.from({ length: 60000 }, (_, n) => make(n));
function step() {
  for (let i = 0; i < 10000; i++) {
    const n = Math.floor(Math.random() * records.length);
    records[n] = make(n);
  }
  gc();
  require("child_process").execFileSync("true");
  const whole = (r, n) => r.n === n && r.text === `record ${n}` && r.bytes.equals(make(n).bytes);
  console.log(records.every(whole) ? "ok" : "a record has changed");
}
step();
require("readline").createInterface({ input: process.stdin }).on("line", step);
