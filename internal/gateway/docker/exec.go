package docker

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// An exec is created, started and inspected by three requests, which may reach three gateways. So its id says all:
// CONTAINER.KEY.OUTPUTS.REQUEST. A request that is longer than proxies allow a URL to be stays with its gateway.
const maxRequestInID = 4 << 10

type execution struct {
	*container
	// outputs has "o" and "e" for those that are attached, and "r" if its stream needs a receipt.
	key, outputs string
	request      []byte
}

// running returns a command, or nil if it is not running.
func (h *Handler) running(ctx context.Context, c *container, key string) (*api.CommandInfo, error) {
	return h.findRunning(ctx, c, func(id string) bool { return id == key })
}

func (h *Handler) findRunning(ctx context.Context, c *container, matches func(id string) bool) (*api.CommandInfo, error) {
	res, err := client.Call(ctx, h.yard, h.yard.Guest.ListCommands, c.Target())
	for _, command := range res.GetCommands() {
		if matches(command.Command) {
			return command, nil
		}
	}
	return nil, err
}

var errNotRunning = conflict("the container is not running")

// checkRunning returns the id of the main command, and whether the container has outlived that.
func (h *Handler) checkRunning(ctx context.Context, c *container) (key string, outlived bool, err error) {
	key, err = h.runningMain(ctx, c)
	if err != nil || key != "" {
		return key, false, err
	}
	main, err := h.mainEntry(ctx, c)
	if err == nil && (main == nil || main.Exit != nil) {
		err = errNotRunning
	}
	return c.mainKey(main), true, err
}

// unheardFault returns, once, the fault of an exec that nobody has inspected. docker-py's streams hide a reset from their readers.
func (h *Handler) unheardFault(c *container) error {
	if ended, ok := h.ends.Invalidate(c.ID); ok {
		return api.Errorf(api.Interrupted, "an earlier command's output is not to be scored: %s", statusOf(ended.fault).message)
	}
	return nil
}

func (h *Handler) createExec(w http.ResponseWriter, r *http.Request, c *container) error {
	var req struct {
		process
		ConsoleSize [2]uint32
		// Clients repeat these in the path, and at the start.
		Container any
		Detach    bool
	}
	if err := decode(r, &req); err != nil {
		return err
	} else if len(req.Cmd) == 0 {
		return api.Errorf(api.Invalid, "No exec command specified")
	}
	if err := h.unheardFault(c); err != nil {
		return err
	}
	env, err := req.env(c.record.Spec.GetEnv())
	if err != nil {
		return err
	}
	_, outlived, err := h.checkRunning(r.Context(), c)
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(&api.ExecRequest{
		Unlogged: outlived, // or the log would come to drop the main command
		Argv:     req.Cmd, Env: env, User: req.User, Workdir: req.WorkingDir,
		KeepStdin: req.AttachStdin, Pty: terminal(req.Tty, req.ConsoleSize),
	})
	if err != nil {
		return err
	}
	key, outputs := strconv.FormatInt(time.Now().Unix(), 36)+"-"+client.NewKey(), ""
	if req.AttachStdout {
		outputs += "o"
	}
	if req.AttachStderr {
		outputs += "e"
	}
	if outputs != "" && r.TLS != nil && isDockerPy(r) {
		outputs += "r"
	}
	if len(encoded) > maxRequestInID {
		h.longExecs.Set(key, encoded)
		encoded = nil
	}
	return reply(w, http.StatusCreated, object{"Id": strings.Join([]string{c.ID, key, outputs, h.seals.seal(r.Context(), encoded)}, ".")})
}

var errNoExec = api.Errorf(api.NotFound, "No such exec instance")

func (h *Handler) onExec(serve func(http.ResponseWriter, *http.Request, execution) error) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		parts := strings.Split(r.PathValue("id"), ".")
		request, ok := h.seals.open(parts[len(parts)-1])
		if len(parts) != 4 || !ok {
			return errNoExec
		}
		c, err := h.find(r.Context(), parts[0])
		if err != nil {
			return err
		}
		return serve(w, r, execution{c, strings.Clone(parts[1]), parts[2], request})
	}
}

func (h *Handler) startExec(w http.ResponseWriter, r *http.Request, e execution) error {
	var start struct {
		Detach, Tty bool
		ConsoleSize [2]uint32
	}
	if err := decode(r, &start); err != nil {
		return err
	}
	if len(e.request) == 0 {
		if e.request, _ = h.longExecs.Invalidate(e.key); e.request == nil {
			return api.Errorf(api.Unavailable, "a command of over %d bytes must be started on the gateway that created it", maxRequestInID)
		}
	}
	given := &api.ExecRequest{}
	if proto.Unmarshal(e.request, given) != nil {
		return errNoExec
	}
	req := &api.ExecRequest{
		Target: &api.Target{Key: e.key}, Background: start.Detach, MaxOutput: anyOutput, Unlogged: given.Unlogged,
		Argv: given.Argv, Env: given.Env, User: given.User, Workdir: given.Workdir, KeepStdin: given.KeepStdin && !start.Detach, Pty: given.Pty,
	}
	ctx := context.WithoutCancel(r.Context()) // the end of the client's input would cancel it
	confirm := func() error { return nil }
	if strings.Contains(e.outputs, "r") {
		h.streaming.Store(e.key, true)
		defer h.streaming.Delete(e.key)
		confirm = func() error { return e.receipt(ctx, e.receiptKey(), api.DeliveredNote) }
	}
	if start.Detach {
		if _, err := e.Exec(r.Context(), req, client.Output{}); err != nil {
			return err
		} else if err := confirm(); err != nil {
			return err
		}
		return reply(w, http.StatusOK, nil)
	}

	// The answer begins only once the host knows of the command, as the client may inspect it at once.
	// But a client's timeout covers the wait for that, so a start that is held up does its waiting within the stream.
	s := &stream{}
	open := sync.OnceValue(func() error { return s.hijack(w, r, start.Tty) })
	if r.ProtoMajor != 1 {
		return errNoHijack
	}
	out := output(s, start.Tty, strings.Contains(e.outputs, "o"), strings.Contains(e.outputs, "e"))
	out.Leaves = true
	out.Started = func(*api.Started) {
		var input func([]byte, bool) error
		if req.KeepStdin {
			input = e.inputOf(ctx, e.key, req.Pty == nil)
		}
		if open() == nil {
			go s.feed(input)
		}
	}
	late := time.AfterFunc(time.Second, func() { _ = open() }) // its error is kept
	res, err := e.Exec(ctx, req, out)
	ended := e.endOf(res, err)
	if late.Stop() && res.Command == "" && ended.fault != nil {
		return ended.fault
	} else if err := open(); err != nil {
		return err
	}
	if res.Command == "" && ended.fault == nil {
		go s.feed(nil)
		_, _ = io.WriteString(out.Stdout, api.FailureOf(err).Message+"\n")
	}
	if ended.fault == nil || s.broken {
		ended.fault = cmp.Or(ended.fault, confirm())
	}
	if h.ends.Set(e.key, ended); ended.fault != nil && !s.broken && isDockerPy(r) {
		h.ends.Set(e.ID, ended)
	}
	s.finish(ended.fault)
	return nil
}

// keyLife is how long a host knows of a command, at least.
const keyLife = 10 * time.Minute

// hasYetToStart is for an exec of which its host knows nothing. The CLI asks only after a start, and reads null as 0.
func (e execution) hasYetToStart(r *http.Request) bool {
	stamp, _, _ := strings.Cut(e.key, "-")
	created, err := strconv.ParseInt(stamp, 36, 64)
	return err == nil && time.Since(time.Unix(created, 0)) < keyLife && !isCLI(r)
}

func (h *Handler) inspectExec(w http.ResponseWriter, r *http.Request, e execution) error {
	answer := object{"ID": r.PathValue("id"), "ContainerID": e.ID, "Running": false, "Pid": 0, "ExitCode": nil}
	ended, known := h.ends.Invalidate(e.key)
	if !known {
		running, err := h.running(r.Context(), e.container, e.key)
		if err != nil {
			return err
		}
		if running == nil {
			ended = e.await(r.Context(), e.key)
		}
		if api.KindOf(ended.fault) == api.NotFound && e.hasYetToStart(r) {
			return reply(w, http.StatusOK, answer)
		}
		if ended.fault == nil && strings.Contains(e.outputs, "r") {
			ended.fault = h.checkDelivery(r.Context(), e)
		}
		if running != nil && ended.fault == nil {
			answer["Running"], answer["Pid"] = true, running.Pid
			return reply(w, http.StatusOK, answer)
		}
	}
	if ended.fault != nil {
		h.ends.Invalidate(e.ID)
		return ended.fault
	}
	answer["ExitCode"] = ended.code
	return reply(w, http.StatusOK, answer)
}

func resizeExec(w http.ResponseWriter, r *http.Request, e execution) error {
	rows, errRows := strconv.ParseUint(r.URL.Query().Get("h"), 10, 16)
	cols, errCols := strconv.ParseUint(r.URL.Query().Get("w"), 10, 16)
	if cmp.Or(errRows, errCols) != nil {
		return api.Errorf(api.Invalid, "h and w must be numbers")
	}
	if err := e.Resize(r.Context(), e.key, &api.Window{Rows: uint32(rows), Cols: uint32(cols)}); err != nil {
		return err
	}
	return reply(w, http.StatusOK, nil)
}
