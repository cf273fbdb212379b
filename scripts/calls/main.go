// Command calls prices the way from a trainer to a host and back: calls a second from one Python process, and each role's CPU for a call.
// The SDK, the gateway, etcd and the hosts' TLS are real. The hosts run nothing, and answer a command with 1 KiB made of its text.
//
//	make build venv && go run ./scripts/calls
package main

import (
	"bytes"
	"context"
	_ "embed" // for the trainer
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/wire"
)

//go:embed trainer.py
var trainer string

var (
	binary    = flag.String("forkyard", "bin/forkyard", "the gateway's build")
	python    = flag.String("python", ".cache/venv/bin/python", "a Python that has the SDK")
	monitor   = flag.String("monitor", "", "an address for the gateway's profiles")
	hosts     = flag.Int("hosts", 400, "how many hosts")
	sandboxes = flag.Int("sandboxes", 4000, "how many sandboxes, each with one call at a time")
	runFor    = flag.Duration("run", 2*time.Millisecond, "how long a command takes")
	think     = flag.Duration("think", 0, "the mean time between a sandbox's calls; some think far less than others")
	length    = flag.Duration("for", 10*time.Second, "how long to measure")
)

type host struct {
	apiconnect.UnimplementedGuestHandler
}

func (host) Exec(_ context.Context, req *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
	if err := out.Send(&api.ExecEvent{Event: &api.ExecEvent_Started{Started: &api.Started{Command: req.Target.Key, Pid: 9, Generation: 1}}}); err != nil {
		return err
	}
	time.Sleep(*runFor)
	if err := out.Send(&api.ExecEvent{Event: &api.ExecEvent_Stdout{Stdout: bytes.Repeat([]byte(req.Script), 32)}}); err != nil {
		return err
	}
	return out.Send(&api.ExecEvent{Event: &api.ExecEvent_Exit{Exit: &api.Exit{Timing: &api.Timing{RunUs: runFor.Microseconds()}, Stalled: &api.Stalled{}}}})
}

func startHost(ctx context.Context, records *ledger.Ledger, keys *wire.Keys, name string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	_, handler := apiconnect.NewGuestHandler(host{}, wire.HandlerOptions(ledger.FailureOf))
	handler = wire.ForGateways(keys, handler)
	self, err := records.Register(ctx, ledger.Member{Role: ledger.Host, Name: name, Address: listener.Addr().String(), Cores: 1})
	if err != nil {
		return err
	}
	// The trainer fails if this ends.
	go func() { _ = wire.Serve(ctx, listener, keys.Mutual(), handler) }()
	go records.KeepRenewing(ctx, self, func() (*api.Load, func(error)) { return &api.Load{}, func(error) {} })
	return nil
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "forkyard-calls")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := wire.Generate(dir, nil); err != nil {
		return err
	}
	keys, err := wire.Load(dir)
	if err != nil {
		return err
	}
	etcd, err := embedded.Start(ctx, embedded.Config{Dir: filepath.Join(dir, "etcd"), NoSync: true})
	if err != nil {
		return err
	}
	defer etcd.Close()
	records, err := ledger.Open(ctx, ledger.Config{Endpoints: etcd.Endpoints()})
	if err != nil {
		return err
	}
	defer records.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i := range *hosts {
		if err := startHost(ctx, records, keys, fmt.Sprint("host", i)); err != nil {
			return err
		}
	}

	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	free.Close()
	gateway := exec.CommandContext(ctx, *binary, "gateway", "--listen", free.Addr().String(), "--keys", dir, "--etcd", etcd.Endpoints()[0], "--monitor", *monitor, "--log-level", "warn")
	gateway.Stderr = os.Stderr
	if err := gateway.Start(); err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = gateway.Wait() // it was killed
	}()
	calls := exec.CommandContext(ctx, *python, "-c", trainer)
	for _, arg := range []any{*hosts, *sandboxes, length.Seconds(), think.Seconds(), gateway.Process.Pid} {
		calls.Args = append(calls.Args, fmt.Sprint(arg))
	}
	calls.Env = append(os.Environ(), "FORKYARD_URL=http://"+free.Addr().String(), "FORKYARD_API_KEY="+keys.APIKeys[0])
	calls.Stdout, calls.Stderr = os.Stdout, os.Stderr
	return calls.Run()
}

func main() {
	flag.Parse()
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}
