package local

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

// role is a child process that is started again whenever it dies.
type role struct {
	name string
	args []string
	env  []string
	// orphan is the signal that it gets if `up` is killed.
	orphan syscall.Signal
	// founds gives it --new-cluster for as long as the directory has unfoundedFile.
	founds bool

	stop context.CancelFunc
	done chan struct{}
	err  error // of its last run; read after done
}

const restartDelay = time.Second

func (r *role) logPath(dir string) string { return filepath.Join(dir, "logs", r.name+".log") }

// start runs the role until halt. Each exit before that is reported to died.
func (r *role) start(dir string, died func(error)) {
	ctx, stop := context.WithCancel(context.Background())
	r.stop, r.done = stop, make(chan struct{})
	go func() {
		defer close(r.done)
		runtime.LockOSThread() // the death signal follows the thread
		for {
			r.err = r.run(ctx, dir)
			if ctx.Err() != nil {
				return
			}
			slog.Warn("a role has stopped; starting it again", "role", r.name, "error", r.err)
			died(r.err)
			select {
			case <-ctx.Done():
				return
			case <-time.After(restartDelay):
			}
		}
	}()
}

func (r *role) run(ctx context.Context, dir string) error {
	log, err := os.OpenFile(r.logPath(dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("/proc/self/exe", r.args...)
	cmd.Args[0] = os.Args[0]
	if _, err := os.Stat(filepath.Join(dir, unfoundedFile)); err == nil && r.founds {
		cmd.Args = append(cmd.Args, "--new-cluster")
	}
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), r.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: r.orphan, Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()

	pidFile := filepath.Join(dir, r.name+".pid")
	if err := os.WriteFile(pidFile, []byte(strconv.Itoa(cmd.Process.Pid)+"\n"), 0o600); err != nil {
		slog.Warn("cannot write a pid file", "error", err)
	}
	defer os.Remove(pidFile)
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%s: %w; see %s", r.name, err, r.logPath(dir))
	}
	return nil
}

// halt stops roles side by side, and returns how each ended.
func halt(roles []*role) (errs []error) {
	for _, r := range roles {
		r.stop()
	}
	for _, r := range roles {
		<-r.done
		errs = append(errs, r.err)
	}
	return errs
}
