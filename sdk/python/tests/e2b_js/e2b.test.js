// The published JavaScript SDK, configured by the environment alone. test_e2b.py runs this.
import assert from "node:assert/strict";
import { test } from "node:test";
import { CommandExitError, Sandbox, Template, TimeoutError } from "e2b";

async function create(t, ...args) {
  const sandbox = await Sandbox.create(...args);
  t.after(() => sandbox.kill());
  return sandbox;
}

test("commands", async (t) => {
  const sandbox = await create(t, { envs: { A: "a" } });
  assert.equal((await sandbox.commands.run("echo $A $PWD; whoami")).stdout, "a /home/user\nuser\n");
  await assert.rejects(sandbox.commands.run("exit 3"), CommandExitError);
  await assert.rejects(sandbox.commands.run("sleep 60", { timeoutMs: 500 }), TimeoutError);

  const cat = await sandbox.commands.run("cat", { background: true, stdin: true });
  await sandbox.commands.sendStdin(cat.pid, "typed");
  await sandbox.commands.closeStdin(cat.pid);
  assert.equal((await cat.wait()).stdout, "typed");
});

test("pty", async (t) => {
  const sandbox = await create(t);
  let screen = "";
  const shell = await sandbox.pty.create({ cols: 99, rows: 33, onData: (data) => (screen += Buffer.from(data)) });
  await sandbox.pty.sendInput(shell.pid, Buffer.from("stty size; exit\n"));
  await shell.wait();
  assert.match(screen, /33 99/);
});

test("files and watches", async (t) => {
  const sandbox = await create(t);
  await sandbox.files.makeDir("dir");
  let saw;
  const seen = new Promise((resolve) => (saw = resolve));
  const watch = await sandbox.files.watchDir("dir", saw);
  await sandbox.files.write([{ path: "dir/a", data: "1" }, { path: "other/b", data: "2" }]);
  assert.equal((await seen).name, "a");
  await watch.stop();
  assert.equal(await sandbox.files.read("/home/user/other/b"), "2");
  assert.deepEqual((await sandbox.files.list("dir")).map((entry) => entry.path), ["/home/user/dir/a"]);
});

test("pause, connect, fork and list", async (t) => {
  const metadata = { "js test": `${Date.now()} & =` };
  const sandbox = await create(t, { metadata });
  await sandbox.files.write("state", "kept");
  assert.equal(await sandbox.pause(), true);
  assert.equal(await sandbox.isRunning(), false);
  const forks = await (await Sandbox.connect(sandbox.sandboxId)).fork({ count: 2 });
  assert.equal((await Sandbox.list({ query: { metadata } }).nextItems()).length, 3);
  for (const fork of forks) {
    assert.equal(await fork.files.read("state"), "kept");
    await fork.kill();
    assert.equal(await fork.isRunning(), false);
  }
});

test("template", async (t) => {
  await Template.build(Template().fromBaseImage().copy("package.json", "/app/").setWorkdir("/app"), "from-js");
  assert.match((await (await create(t, "from-js")).commands.run("cat package.json")).stdout, /e2b/);
});
