// Package projects is `forkyard bench real`: the main job's shape on real projects, beside the same calls in a container.
//
// A rollout takes a project's turn three times: as a fork of the task, as a branch of that, and after a cold resume.
// The container takes the same three turns in a row, and its answers are the right ones.
package projects

import _ "embed" // for the browser's server

// A project is scripts for bash, which run in /work/NAME.
type project struct {
	name string
	// start leaves the project's servers running.
	start string
	// turn is given a number in N, which no other turn has. Its answers depend on those of the turns before.
	turn []call
}

type call struct{ name, script string }

//go:embed browser.js
var browserServer string

const (
	startPostgres = "pg_ctlcluster 15 main start </dev/null &>/tmp/postgres.log\n"
	update        = `psql -Atc "update pgbench_accounts set abalance = abalance + $N % 1000 + 1 where aid between $N % 400000 and $N % 400000 + 2000"`
	scan          = `psql -Atc "select count(*), sum(abalance::bigint * aid) from pgbench_accounts"`
)

var (
	status = call{"git status", `git status -sb`}
	diff   = call{"git add, diff", `git add -A; git diff --cached`}
)

var all = []project{
	{name: "django", turn: []call{
		status,
		{"grep", `grep -rn --include='*.py' -e 'def slugify' -e '^MARK_' . | sort`},
		{"edit", `echo "MARK_$N = $N" >>django/utils/text.py; tail -5 django/utils/text.py`},
		{"test", `PYTHONPATH=. python tests/runtests.py --parallel 1 basic lookup utils_tests.test_text 2>&1 | grep -oE '^(Ran [0-9]+ tests|OK.*)'
			python -c 'from django.utils import text; print([name for name in vars(text) if name.startswith("MARK_")])'`},
		diff,
	}},
	{name: "zod", turn: []call{
		status,
		{"grep", `grep -rn -e 'class ZodString ' -e 'const mark' src | sort`},
		{"edit", `echo "export const mark$N: number = $N;" >>src/v3/types.ts
			echo "test('$N', () => expect(z.number().parse($N)).toBe($N));" >>src/v3/tests/number.test.ts; tail -5 src/v3/types.ts`},
		{"tsc", `node_modules/.bin/tsc --strict --skipLibCheck --target es2020 --module nodenext --types node --outDir /tmp/out src/v3/index.ts; sha256sum /tmp/out/types.js`},
		{"test", `NO_COLOR=1 node_modules/.bin/vitest run --no-file-parallelism src/v3/tests/{number,object}.test.ts 2>&1 | grep -E '^ +Tests '`},
		diff,
	}},
	{name: "ripgrep", turn: []call{
		status,
		{"edit", `echo "#[test] fn mark_$N() { assert_eq!(\"$N\".parse(), Ok($N)); }" >>crates/core/main.rs; tail -5 crates/core/main.rs`},
		{"build, test", `cargo test -q -j 2 --offline --bin rg -- --test-threads 2 2>&1 | grep -oE '^test result: ok. [0-9]+ passed'`},
		{"run", `target/debug/rg --sort path -n 'fn (main|mark_)' crates`},
		diff,
	}},
	{name: "database", start: startPostgres + `redis-server --daemonize yes --save '' </dev/null &>/tmp/redis.log
		until redis-cli ping &>/dev/null; do sleep 0.05; done`, turn: []call{
		{"update", update},
		{"pgbench", `pgbench -n -t 200 --random-seed "$N" 2>&1 | grep 'actually processed'`},
		{"scan", scan},
		{"redis", `seq 20000 | sed "s/.*/SET $N:& &/" | redis-cli --pipe; redis-cli dbsize`},
	}},
	{name: "browser", start: startPostgres + "cat >server.js <<'END'\n" + browserServer + `END
		setsid node server.js </dev/null &>/tmp/browser.log &
		until curl -sf 127.0.0.1:8000/ready; do kill -0 $! || { cat /tmp/browser.log; exit 1; }; sleep 0.1; done`, turn: []call{
		{"type, click", `for i in 1 2 3 4 5; do curl -sSf "127.0.0.1:8000/$N-$i"; done`},
		{"screenshot", `curl -sSf 127.0.0.1:8000/screenshot`},
		{"update", update},
		{"scan", scan},
	}},
}
