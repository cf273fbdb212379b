package process

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// starve keeps the calling OS thread busy for that long, on a processor that it shares with two loops.
func starve(d time.Duration, begun chan<- struct{}) error {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		close(begun)
		return err
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	errs := []error{unix.SchedSetaffinity(0, &one)}
	for range 2 {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
		if err := loop.Start(); err != nil {
			errs = append(errs, err)
			break
		}
		defer func() { _, _ = loop.Process.Kill(), loop.Wait() }()
	}
	close(begun)
	for began := time.Now(); time.Since(began) < d; {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	return errors.Join(append(errs, unix.SchedSetaffinity(0, &all))...)
}

func TestACallIsNotBlamedForTheHostsLackOfProcessors(t *testing.T) {
	const patience = time.Second
	b := newWorld(t).start("echo ready; read")
	b.expect("ready")
	pids, err := childrenOf(b.init)
	check(t, err)
	// It is kept as for a call, until work has returned.
	keepGate := func(work func() error) (wait func() error) {
		b.gate.enterFor(t.Context(), pids[0], nil)
		st, done := newStopper(b.Sandbox), make(chan error)
		check(t, st.tracer.Do(func() error { _, err := st.tracer.Seize(t.Context(), pids[0]); return err }))
		go func() {
			err := st.tracer.Do(work)
			st.resume()
			done <- err
		}()
		return func() error { return <-done }
	}

	refused := make(chan struct{})
	wait := keepGate(func() error { <-refused; return nil })
	err = b.enterToFreeze(t.Context(), patience)
	close(refused)
	if check(t, wait()); !errors.As(err, new(*UncapturableError)) {
		t.Errorf("a call that kept the gate with processors to spare gave %v", err)
	}

	begun := make(chan struct{})
	wait = keepGate(func() error { return starve(patience*3/2, begun) })
	<-begun
	check(t, errors.Join(b.enterToFreeze(t.Context(), patience), wait()))
	b.gate.leave(func() {})
}
