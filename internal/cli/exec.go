package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

var passesStatus = map[string]string{runsPrograms: "yes"}

// containerFlag returns what gives the handle that a command's calls are to use.
func containerFlag(cmd *cobra.Command) func(s *session, id string) *client.Sandbox {
	name := cmd.Flags().String("container", "", "the `SERVICE` of a sandbox from a compose file (main, default or the only one by default)")
	return func(s *session, id string) *client.Sandbox { return s.Sandbox(id).In(*name) }
}

func commandFlags(cmd *cobra.Command, req *api.ExecRequest) {
	cmd.Flags().VarP((*pairsFlag)(&req.Env), "env", "e", "set a variable (repeatable)")
	cmd.Flags().StringVarP(&req.User, "user", "u", "", "run as this user")
	cmd.Flags().StringVarP(&req.Workdir, "workdir", "w", "", "start in this directory")
}

func execCommand() *cobra.Command {
	req := &api.ExecRequest{}
	cmd := &cobra.Command{
		Use: "exec ID -- COMMAND [ARG...]", Short: "Run a command in a sandbox",
		Long: "Run a command in a sandbox. One argument is a bash script, and several are run as they are.\n" +
			"A pipe or file on stdin is passed on, but not with --detach. The exit status is the command's, or 125 if\n" +
			"Forkyard failed or a fault of the cluster interrupted the command.",
		Example: "  forkyard exec $box -- python3 -V\n  forkyard exec $box -- 'cd /task && pytest -q | tail'",
		Args:    cobra.MinimumNArgs(2), ValidArgsFunction: complete(sandboxIDs), Annotations: passesStatus,
	}
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return fmt.Errorf("%w; if that is meant for the command, put -- before the command: forkyard exec ID -- ls -l", err)
	})
	commandFlags(cmd, req)
	sandbox := containerFlag(cmd)
	cmd.Flags().StringVar(&req.Shell, "shell", "", "carry on with the directory and variables of the last script with this `NAME`")
	cmd.Flags().Func("key", "the command's `ID`; a repeat with it gives the first result, and runs nothing", func(key string) error {
		req.Target, req.CheckKey = &api.Target{Key: key}, true
		return nil
	})
	cmd.Flags().Func("keep", "`HEAD,TAIL` bytes of each output, and leave out the rest", func(text string) error {
		req.Keep = &api.Keep{}
		if _, err := fmt.Sscanf(text+"\n", "%d,%d\n", &req.Keep.Head, &req.Keep.Tail); err != nil {
			return errors.New("write it as 4096,4096")
		}
		return nil
	})
	cmd.Flags().Func("max-lost", "fail if the platform takes more `TIME` from it; for a grader use 1s,10%, of which the larger applies", func(text string) error {
		return parseMaxLost(text, req)
	})
	// These four are off, so that exec behaves as a local command in a pipe does. Turn on --detach for a server, --tty for an interactive
	// program, --no-stdin in a loop that reads stdin itself, and --json for scripts. They gain no speed, so nothing was measured, and they
	// have no journal entry.
	cmd.Flags().BoolVarP(&req.Background, "detach", "d", false, "leave it running, and print an id to attach to")
	timeout := cmd.Flags().Duration("timeout", 0, "kill it after this long")
	tty := cmd.Flags().BoolP("tty", "t", false, "give it a terminal")
	noStdin := cmd.Flags().BoolP("no-stdin", "n", false, "leave stdin unread")
	asJSON := cmd.Flags().Bool("json", false, "print exit_code, stdout, stderr and the time lost as JSON when it ends")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		s.json = *asJSON
		if req.Argv = args[1:]; len(args) == 2 {
			req.Argv, req.Script = nil, args[1]
		}
		if *timeout < 0 {
			return errors.New("--timeout cannot be negative")
		} else if *timeout > 0 {
			req.Timeout = durationpb.New(*timeout)
		}
		if req.Background {
			result, err := sandbox(s, args[0]).Exec(ctx, req, client.Output{})
			if err != nil {
				return err
			}
			return s.print(map[string]string{"command": result.Command}, row(result.Command))
		}
		if req.KeepStdin = !*noStdin && (*tty || !isUnredirected(s.in)); req.KeepStdin && req.CheckKey {
			return errors.New("a repeat with --key would send stdin again; add --no-stdin")
		}
		if !s.json {
			return s.interact(ctx, sandbox(s, args[0]), req, *tty)
		}
		var stdout, stderr strings.Builder
		quiet := &session{Client: s.Client, in: s.in, out: &stdout, err: &stderr, json: true}
		err := quiet.interact(ctx, sandbox(s, args[0]), req, *tty)
		status, ran := errors.AsType[exitStatus](err)
		interrupted := api.KindOf(err) == api.Interrupted
		timedOut := api.KindOf(err) == api.CommandTimeout
		outOfMemory := api.KindOf(err) == api.OutOfMemory
		if interrupted || timedOut || outOfMemory {
			status = exitStatus(cmp.Or(quiet.exit, &api.Exit{Code: -1}).Code)
		} else if err != nil && !ran {
			return err
		}
		return cmp.Or(s.print(map[string]any{
			"exit_code": status, "stdout": stdout.String(), "stderr": stderr.String(),
			"stalled": quiet.exit.GetStalled().Total().Seconds(), "interrupted": interrupted, "oom_kills": quiet.exit.GetOomKills(),
			"stalled_total": float64(quiet.exit.GetStalled().GetTotalUs()) / 1e6, "connection_cut": quiet.exit.GetStalled().GetConnectionCut(),
			"timed_out": timedOut, "out_of_memory": outOfMemory, "hint": quiet.exit.GetHint(), "output_cut": quiet.exit.GetOutputCut(),
			"seconds": float64(quiet.exit.GetTiming().GetRunUs()) / 1e6, "cpu_seconds": float64(quiet.exit.GetCpuUs()) / 1e6, "peak_memory": quiet.exit.GetPeakMemory(),
		}), err)
	})
}

// parseMaxLost reads a duration, a percentage of the command's time, or both.
func parseMaxLost(text string, req *api.ExecRequest) error {
	for part := range strings.SplitSeq(text, ",") {
		part = strings.TrimSpace(part)
		if number, isShare := strings.CutSuffix(part, "%"); isShare {
			percent, err := strconv.ParseFloat(number, 64)
			if err != nil {
				return errors.New("write a share as 10%")
			}
			req.MaxLostShare = new(percent / 100)
			continue
		}
		bound, err := time.ParseDuration(part)
		if err != nil {
			return errors.New("write it as 1s, as 10%, or as 1s,10%")
		}
		req.MaxLostUs = new(bound.Microseconds())
	}
	return nil
}

func attachCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "attach ID COMMAND", Short: "Print a detached command's output, and wait for it to end",
		Args: cobra.ExactArgs(2), ValidArgsFunction: complete(sandboxIDs), Annotations: passesStatus,
	}, func(ctx context.Context, s *session, args []string) error {
		defer outlivePipes()()
		return s.statusOf(s.Sandbox(args[0]).Attach(ctx, args[1], client.Output{Stdout: s.out, Stderr: s.err}))
	})
}

// outlivePipes makes a write to a closed stdout or stderr an error, until undo. A process that SIGPIPE ends cannot tell the host that it has
// gone on purpose, and would be taken for cut off.
func outlivePipes() (undo func()) {
	ignored := make(chan os.Signal, 1)
	signal.Notify(ignored, syscall.SIGPIPE)
	return func() { signal.Stop(ignored) }
}

func (s *session) statusOf(result *client.Result, err error) error {
	s.exit = result.Exit
	if failed, ok := errors.AsType[*os.PathError](err); ok && errors.Is(failed, syscall.EPIPE) {
		return exitStatus(128 + syscall.SIGPIPE)
	}
	if kills := result.Exit.GetOomKills(); kills > 0 && err == nil && !s.json {
		s.remark("Meanwhile the sandbox reached its memory limit, and %d of its processes were killed.", kills)
	}
	if hint := result.Exit.GetHint(); hint != "" && !s.json {
		s.remark("%s", hint)
	}
	if err == nil && result.Exit.GetCode() != 0 {
		return exitStatus(result.Exit.Code)
	}
	return err
}

func shellCommand() *cobra.Command {
	req := &api.ExecRequest{}
	cmd := &cobra.Command{
		Use: "shell ID", Short: "Open an interactive shell in a sandbox",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(sandboxIDs), Annotations: passesStatus,
	}
	commandFlags(cmd, req)
	sandbox := containerFlag(cmd)
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.shell(ctx, sandbox(s, args[0]), req)
	})
}

func debugCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "debug ID", Short: "Open a shell in a throwaway fork of a rollout or a snapshot",
		Long: "Open a shell in a fork of a sandbox or a snapshot, with its processes still running.\n" +
			"Nothing done there touches the original, and the fork is destroyed when the shell ends.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: complete(sandboxIDs, snapshotIDs), Annotations: passesStatus,
	}
	options := startFlags(cmd)
	// Off, as forks would pile up. Turn it on to look at what the command left. Nothing was measured. It has no journal entry.
	keep := cmd.Flags().Bool("keep", false, "keep the fork afterwards")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.expandGrafts(ctx, options().Grafts); err != nil {
			return err
		}
		o := options()
		if !*keep {
			o.TTL = cmp.Or(o.TTL, 24*time.Hour) // in case this process is killed
		}
		forks, err := s.fork(ctx, args[0], 1, o)
		if saved := api.FailureOf(err).GetSaved().GetSnapshot(); saved != "" {
			s.remark("%s is lost, so this is its last acknowledged state, %s.", args[0], saved)
			forks, err = s.fork(ctx, saved, 1, o)
		}
		if err != nil {
			return err
		}
		s.remark("This is %s, a fork of %s.", forks[0].ID, args[0])
		err = s.shell(ctx, forks[0], &api.ExecRequest{})
		if !*keep {
			err = cmp.Or(forks[0].Destroy(context.WithoutCancel(ctx)), err)
		}
		return err
	})
}

func (s *session) shell(ctx context.Context, box *client.Sandbox, req *api.ExecRequest) error {
	_, tty := terminal(s.in)
	req.Script, req.KeepStdin = `exec "${BASH:-sh}"`, true
	return s.interact(ctx, box, req, tty)
}

// interact runs a command as if it were local: it gets our stdin, signals and window size.
func (s *session) interact(ctx context.Context, box *client.Sandbox, req *api.ExecRequest, tty bool) error {
	// From here on an interrupt is the command's to handle.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGWINCH)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signal.Notify(signals, syscall.SIGHUP)
	}
	defer signal.Stop(signals)
	defer outlivePipes()()

	if tty {
		req.Pty = s.window()
		if req.Env["TERM"] == "" {
			_ = (*pairsFlag)(&req.Env).Set("TERM=xterm-256color") // the image may not know the local terminal
		}
		if fd, ok := terminal(s.in); ok {
			saved, err := term.MakeRaw(fd)
			if err != nil {
				return err
			}
			defer func() { _ = term.Restore(fd, saved) }()
		}
	}

	var mu sync.Mutex
	var command string
	go func() {
		for interrupted := false; ; {
			select {
			case <-ctx.Done():
				return
			case sig := <-signals:
				mu.Lock()
				id := command
				mu.Unlock()
				switch {
				case sig == syscall.SIGWINCH:
					if tty && id != "" {
						_ = box.Resize(ctx, id, s.window())
					}
				case interrupted || id == "":
					cancel(exitStatus(128 + sig.(syscall.Signal)))
				default:
					interrupted = true
					go func() { _ = box.Signal(ctx, id, int32(sig.(syscall.Signal))) }()
				}
			}
		}
	}()

	result, err := box.Exec(ctx, req, client.Output{Stdout: s.out, Stderr: s.err, Started: func(started *api.Started) {
		mu.Lock()
		defer mu.Unlock()
		if command = started.Command; req.KeepStdin {
			go func() {
				if err := feed(ctx, box, started.Command, s.in); err != nil && !takesNoMore(err) {
					cancel(err)
				}
			}()
		}
	}})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return s.statusOf(result, err)
}

func (s *session) window() *api.Window {
	if fd, ok := terminal(s.out); ok {
		if cols, rows, err := term.GetSize(fd); err == nil && cols > 0 {
			return &api.Window{Rows: uint32(rows), Cols: uint32(cols)}
		}
	}
	return &api.Window{Rows: 24, Cols: 80}
}

// takesNoMore reports whether input has failed as its command has closed that or is gone. Its stream then says how it ended.
// After any other failure the command would wait for the rest for ever.
func takesNoMore(err error) bool {
	kind := api.KindOf(err)
	return kind == api.NotFound || kind == api.SandboxLost || kind == api.Invalid && strings.HasSuffix(api.FailureOf(err).Message, " is closed")
}

// feed copies in to a command's stdin, and then closes that.
func feed(ctx context.Context, box *client.Sandbox, command string, in io.Reader) error {
	buf := make([]byte, 256<<10)
	for {
		n, err := in.Read(buf)
		if err != nil && err != io.EOF {
			return err
		}
		if sendErr := box.Input(ctx, command, buf[:n], err != nil); sendErr != nil || err != nil {
			return sendErr
		}
	}
}
