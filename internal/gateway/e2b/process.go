package e2b

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

type pty struct{ Size struct{ Cols, Rows uint32 } }

func (p *pty) window() *api.Window {
	if p == nil {
		return nil
	}
	return &api.Window{Rows: p.Size.Rows, Cols: p.Size.Cols}
}

type startRequest struct {
	Process struct {
		Cmd, Cwd string
		Args     []string
		Envs     map[string]string
	}
	Pty   *pty
	Tag   string
	Stdin *bool
}

// processRequest is any call on a process that is running.
type processRequest struct {
	Process struct {
		Pid uint32
		Tag string
	}
	Pty    *pty
	Input  struct{ Stdin, Pty []byte }
	Signal any // a name or a number
}

type inputEvent struct{ Start, Data *processRequest }

func processEvent(kind string, body object) object { return object{"event": object{kind: body}} }

// output sends what is written to it as data events of one kind.
type output struct {
	events *events
	kind   string
}

func (o output) Write(data []byte) (int, error) {
	return len(data), o.events.send(processEvent("data", object{o.kind: data}))
}

func outputTo(e *events, hasPty bool) client.Output {
	out := client.Output{Stdout: output{e, "stdout"}, Stderr: output{e, "stderr"}, Started: func(started *api.Started) {
		// If the caller has gone, so has its context.
		_ = e.begin(processEvent("start", object{"pid": started.Pid}), processEvent("keepalive", object{}))
	}}
	if hasPty {
		out.Stdout, out.Stderr = output{e, "pty"}, output{e, "pty"}
	}
	return out
}

// sendExit says how a process ended in envd's words, which are those of Go's os.ProcessState.
func sendExit(e *events, exit *api.Exit) error {
	end := object{"exitCode": exit.Code, "exited": true, "status": fmt.Sprint("exit status ", exit.Code)}
	if exit.Signal != 0 {
		end = object{"exitCode": -1, "status": "signal: " + syscall.Signal(exit.Signal).String()}
	}
	if exit.Code != 0 {
		end["error"] = end["status"]
	}
	return e.send(processEvent("end", end))
}

// ownEnv is set for each command, as a fork has another id.
func (g *guest) ownEnv() map[string]string {
	return map[string]string{"E2B_SANDBOX": "true", "E2B_SANDBOX_ID": g.box.ID}
}

func (g *guest) startProcess(ctx context.Context, req *startRequest, e *events) error {
	key, f := client.NewKey(), &following{arrived: g.arrived}
	f.command.Store(&key)
	guarded, cancel := g.guardDeadline(ctx, f)
	defer cancel()
	who, err := g.actor(guarded) // which may have to ask the sandbox
	if err != nil {
		return notTimeout(guarded, err)
	}
	env := g.ownEnv()
	maps.Copy(env, req.Process.Envs)
	exec := &api.ExecRequest{
		Target: &api.Target{Key: key},
		Argv:   append([]string{req.Process.Cmd}, req.Process.Args...), Env: env, Workdir: who.resolve(req.Process.Cwd),
		User: who.user, Tag: req.Tag, Pty: req.Pty.window(), KeepStdin: req.Pty != nil || req.Stdin == nil || *req.Stdin,
		KeepPath: true,
	}
	// As in envd, the call's deadline is also the process's, whether or not the caller stays.
	if deadline, ok := ctx.Deadline(); ok {
		exec.Timeout = durationpb.New(max(time.Until(deadline), time.Millisecond))
	}
	out := f.timed(outputTo(e, req.Pty != nil))
	out.Leaves = true
	result, err := g.box.Exec(guarded, exec, out)
	return sendEnd(guarded, e, out, result, err)
}

// connectProcess sends the output from now on. Of a process that has ended it sends only how.
func (g *guest) connectProcess(ctx context.Context, req *processRequest, e *events) error {
	f := &following{arrived: g.arrived, joins: true}
	guarded, cancel := g.guardDeadline(ctx, f)
	defer cancel()
	command, err := g.findCommand(guarded, req, !g.rollout) // verifiers would score it with no output
	if err != nil {
		return notTimeout(guarded, err)
	}
	f.command.Store(&command.Command)
	out := f.timed(outputTo(e, command.Pty))
	out.Leaves = true
	result, err := g.box.AttachFromNow(guarded, command.Command, out)
	return sendEnd(guarded, e, out, result, err)
}

// notTimeout makes an interruption of an outage that a call under ctx has met. The SDKs would raise it as a timeout.
func notTimeout(ctx context.Context, err error) error {
	if api.KindOf(err) == api.Unavailable {
		return cmp.Or(context.Cause(ctx), api.Errorf(api.Interrupted, "the command was interrupted: %s", api.FailureOf(err).Message))
	}
	return err
}

// sendEnd says how a command that was followed under ctx has ended.
func sendEnd(ctx context.Context, e *events, out client.Output, result *client.Result, err error) error {
	// Our client accepts interruptions, for the sake of our own commands. The caller's may be scored.
	failure := api.FailureOf(cmp.Or(api.Verdict(result.Exit, nil), notTimeout(ctx, err)))
	if failure == nil && result.Exit.OutputCut { // the protocol has no place for that beside an exit code
		return api.Errorf(api.Interrupted, "the command was interrupted: its output may be cut short, as a process that it left running "+
			"was still passing that on. End it with `exec >&- 2>&-; wait`, or redirect the output of what is to run on")
	}
	if failure == nil {
		return sendExit(e, result.Exit)
	}
	if failure.Exit == nil || failure.Kind != api.OutOfMemory && failure.Kind != api.LimitExceeded {
		return failure.Err()
	}
	// A limit of its own is the command's failure, which is to be scored. The SDKs have no other error that is.
	if _, err := fmt.Fprintln(out.Stderr, failure.Message); err != nil {
		return err
	}
	return sendExit(e, &api.Exit{Code: cmp.Or(failure.Exit.Code, 128+int32(syscall.SIGKILL)), Signal: failure.Exit.Signal})
}

func (g *guest) commands(ctx context.Context) ([]*api.CommandInfo, error) {
	res, err := client.Call(ctx, g.yard, g.yard.Guest.ListCommands, g.box.Target())
	return res.GetCommands(), err
}

func (g *guest) command(ctx context.Context, req *processRequest) (*api.CommandInfo, error) {
	return g.findCommand(ctx, req, false)
}

func (g *guest) findCommand(ctx context.Context, req *processRequest, orEnded bool) (*api.CommandInfo, error) {
	res, err := client.Call(ctx, g.yard, g.yard.Guest.ListCommands, g.box.Target())
	if err != nil {
		return nil, err
	}
	if !orEnded {
		res.Ended = nil
	}
	for _, command := range slices.Concat(res.Commands, res.Ended) {
		if command.Pid == req.Process.Pid || req.Process.Tag != "" && command.Tag == req.Process.Tag {
			return command, nil
		}
	}
	return nil, api.Errorf(api.NotFound, "process with pid %d not found", req.Process.Pid)
}

func (g *guest) listProcesses(ctx context.Context, _ *struct{}) (object, error) {
	commands, err := g.commands(ctx)
	processes := []object{}
	for _, command := range commands {
		maps.DeleteFunc(command.Env, func(name, _ string) bool { return g.ownEnv()[name] != "" })
		config := object{"envs": command.Env, "cwd": command.Workdir}
		if len(command.Argv) > 0 {
			config["cmd"], config["args"] = command.Argv[0], command.Argv[1:]
		}
		process := object{"pid": command.Pid, "config": config}
		if command.Tag != "" {
			process["tag"] = command.Tag
		}
		processes = append(processes, process)
	}
	return object{"processes": processes}, err
}

// onCommand calls do with the id of the command that req selects.
func (g *guest) onCommand(ctx context.Context, req *processRequest, do func(command string) error) (object, error) {
	command, err := g.command(ctx, req)
	if err != nil {
		return nil, err
	}
	return nil, do(command.Command)
}

func (g *guest) resize(ctx context.Context, req *processRequest) (object, error) {
	return g.onCommand(ctx, req, func(command string) error { return g.box.Resize(ctx, command, req.Pty.window()) })
}

func (g *guest) input(ctx context.Context, command string, req *processRequest) error {
	return g.box.Input(ctx, command, append(req.Input.Stdin, req.Input.Pty...), false)
}

func (g *guest) sendInput(ctx context.Context, req *processRequest) (object, error) {
	return g.onCommand(ctx, req, func(command string) error { return g.input(ctx, command, req) })
}

func (g *guest) closeStdin(ctx context.Context, req *processRequest) (object, error) {
	return g.onCommand(ctx, req, func(command string) error { return g.box.Input(ctx, command, nil, true) })
}

var signals = map[string]int32{"SIGNAL_SIGKILL": 9, "9": 9, "SIGNAL_SIGTERM": 15, "15": 15}

func (g *guest) sendSignal(ctx context.Context, req *processRequest) (object, error) {
	signal, ok := signals[fmt.Sprint(req.Signal)]
	if !ok {
		return nil, invalid("%v is not a signal", req.Signal)
	}
	return g.onCommand(ctx, req, func(command string) error { return g.box.Signal(ctx, command, signal) })
}

func (g *guest) streamInput(ctx context.Context, in *connect.ClientStream[inputEvent]) (err error) {
	var command *api.CommandInfo
	for err == nil && in.Receive() {
		switch event := in.Msg(); {
		case event.Start != nil:
			command, err = g.command(ctx, event.Start)
		case event.Data != nil && command == nil:
			err = invalid("the stream names no process")
		case event.Data != nil:
			err = g.input(ctx, command.Command, event.Data)
		}
	}
	if err != nil {
		return err
	}
	return in.Err()
}
