# Go makes its own system calls, node makes them through syscall(2), and musl has no unwinding tables.
# Each keeps the numbers of new files and of old ones, and compares them until it is told to end.
touch {1..50}
/guest/samefile-go {1..50} . /etc/passwd &
/guest/samefile-musl {1..50} . /etc/passwd &
node -e '
const fs = require("fs"), paths = process.argv.slice(1);
const numbers = (s) => `${s.dev}:${s.ino}`;
const first = paths.map((path) => numbers(fs.statSync(path)));
if (new Set(first).size != paths.length) throw new Error("files share numbers");
fs.writeFileSync("node.begun", "");
(async () => {
  while (!fs.existsSync("end"))
    for (const [i, path] of paths.entries())
      if (numbers(await fs.promises.stat(path)) != first[i] || numbers(fs.statSync(path)) != first[i]) throw new Error(path);
})()' {1..50} . /etc/passwd &
for program in go musl node; do await test -e $program.begun; done
midway
sleep 0.3
touch end
