package fds_test

import "testing"

// installPrograms copies programs of this machine, their libraries and any further paths into the sandbox.
func (b box) installPrograms(programs, paths string) {
	b.t.Helper()
	b.install("tar -ch --hard-dereference " + programs + " " + paths + ` $(ldd ` + programs + ` | awk '$2 == "=>" {print $3}' | sort -u)`)
}

// converse starts a program that reads what is later written to /tmp/NAME.in, and answers in /tmp/NAME.out.
func (b box) converse(name, program string) {
	b.t.Helper()
	b.sh("mkfifo /tmp/" + name + ".in; touch /tmp/" + name + ".out")
	b.background(program + " <>/tmp/" + name + ".in >/tmp/" + name + ".out 2>&1")
}

func testPostgres(_ *testing.T, b box) {
	b.installPrograms("/usr/lib/postgresql/*/bin/{postgres,initdb,psql} /usr/lib/postgresql/*/lib/{plpgsql,dict_snowball}.so",
		"/usr/share/postgresql/*/{*.*,extension/plpgsql*,timezonesets,tsearch_data} /usr/share/zoneinfo/UTC")
	const asUser = "setpriv --reuid nobody --regid nogroup --clear-groups "
	b.sh("ln -s /usr/lib/postgresql/*/bin/* /usr/local/bin; cd /; " + asUser + "initdb -N -U root -D /tmp/db")
	b.background("cd /; " + asUser + "postgres -D /tmp/db -k /tmp -c jit=off")
	b.await("psql -h /tmp postgres -c 'create table t(n int)' 2>/dev/null")
	b.converse("unix", "psql -Atq -h /tmp postgres")
	b.converse("tcp", "psql -Atq -h 127.0.0.1 postgres")
	b.sh("echo 'begin; insert into t select generate_series(1, 100000); select 111;' >/tmp/unix.in")
	b.await("grep -q 111 /tmp/unix.out")
	b.sh("echo 'begin; lock t; select sum(n) from t; commit;' >/tmp/tcp.in")
	b.await("psql -At -h /tmp postgres -c 'select granted from pg_locks' | grep -q f")
	for _, b := range []box{b.descendant(), b} {
		b.sh("echo 'insert into t values(7); commit;' >/tmp/unix.in")
		b.await("test -s /tmp/tcp.out")
		b.expect("cat /tmp/tcp.out", "5000050007")
		b.expect("psql -Atq -h /tmp postgres -c checkpoint -c 'select count(*) from t'", "100001")
	}
}

func testRedis(_ *testing.T, b box) {
	b.installPrograms("/usr/bin/redis-{check-rdb,cli}", "")
	b.background("cd /tmp; exec -a redis-server redis-check-rdb --appendonly yes --enable-debug-command yes --unixsocket redis")
	b.await("redis-cli debug populate 100000 2>/dev/null")
	waiter := b.background("redis-cli blpop list 0")
	b.await("redis-cli info clients | grep -q blocked_clients:1")
	digest := b.sh("redis-cli debug digest")
	for _, b := range []box{b.descendant(), b} {
		b.expect("redis-cli -s /tmp/redis rpush list item", "1")
		if got := b.wait(waiter); got != "list\nitem" {
			b.t.Errorf("the waiting client got %q", got)
		}
		b.expect("redis-cli debug reload >/dev/null; redis-cli debug digest", digest)
	}
}

func testTmux(_ *testing.T, b box) {
	b.installPrograms("/usr/bin/tmux /usr/bin/vim", "")
	// The outer server's pane holds a client of the inner one, which has passed it its terminal.
	b.sh(`export SHELL=/bin/bash; tmux -L outer new -d "TMUX= tmux -L inner new"`)
	screen := func(text string) string { return "tmux -L outer capture-pane -p | grep -q '" + text + "'" }
	b.await(screen("#"))
	b.sh("tmux -L outer send 'vim -u NONE /tmp/text' Enter")
	b.await(screen("^~"))
	b.sh("tmux -L outer send 'ibefore '")
	b.await(screen("before"))
	for _, b := range []box{b.descendant(), b} {
		b.sh("tmux -L outer send after Escape")
		b.await(screen("before after"))
		b.sh("tmux -L outer send C-z")
		b.await(screen("Stopped"))
		b.sh("tmux -L outer send fg Enter")
		b.await(screen("^~"))
		b.sh("tmux -L outer send :wq Enter")
		b.await("test -s /tmp/text")
		b.expect("cat /tmp/text", "before after")
	}
}
