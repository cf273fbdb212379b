package process

import (
	"testing"
)

func TestADebuggerAtABreakpointCarriesOn(t *testing.T) {
	t.Parallel()
	const gdb = `gdb -nx -q -batch -iex 'set debuginfod enabled off' -ex 'break step' `
	const rest = ` -ex 'shell echo ready >&3; read line <&4' -ex 'print n' -ex 'print heap[20000000] + 0' -ex 'print $_siginfo.si_signo' -ex continue -ex 'print rounds' ` +
		`-ex next -ex 'print rounds' -ex delete -ex continue -ex 'print $_inferior_thread_count' -ex 'print $_siginfo.si_signo' `
	for name, script := range map[string]string{
		"run":      gdb + "-ex run" + rest + "/tmp/debuggee",
		"attached": "/tmp/debuggee wait & until [ -e /tmp/began ]; do sleep 0.01; done; " + gdb + "-ex 'shell touch /tmp/attached' -ex continue" + rest + "-p $!",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newWorld(t).start(`cc -g -o /tmp/debuggee debuggee.c -lpthread; exec 3>&1 4<&0; log=$({ ` + script + `; } 2>&1 </dev/null)
				echo $(grep '^\$' <<<"$log"); read -r; echo $log`)
			b.expect("ready")
			child := b.fork(b.capture(true)).move(Waking).move(Resuming)
			child.capture(true)
			for _, b := range []*box{b, child} {
				if got := b.ask(""); got != "$1 = 1 $2 = 7 $3 = 5 $4 = 1 $5 = 2 $6 = 3 $7 = 10" {
					t.Errorf("gdb printed %q:\n%s", got, b.ask(""))
				}
			}
		})
	}
}
