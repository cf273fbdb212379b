package bugs

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A lateTry keeps what a client has sent in its first call of one method, to deliver that again.
type lateTry struct {
	*client.Client
	cluster *clustertest.Cluster
	t       *testing.T
	ctx     context.Context
	method  string
	mu      sync.Mutex
	calls   int
	sent    []proto.Message
}

func (l *lateTry) begin(spec connect.Spec) (note func(any)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if path.Base(spec.Procedure) == l.method {
		if l.calls++; l.calls == 1 {
			return func(sent any) {
				if m, ok := sent.(proto.Message); ok { // a stream may begin with its headers alone
					l.sent = append(l.sent, proto.Clone(m))
				}
			}
		}
	}
	return func(any) {}
}

func (l *lateTry) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		l.begin(req.Spec())(req.Any())
		return next(ctx, req)
	}
}

type notingConn struct {
	connect.StreamingClientConn
	note func(any)
}

func (c notingConn) Send(m any) error { c.note(m); return c.StreamingClientConn.Send(m) }

func (l *lateTry) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return notingConn{next(ctx, spec), l.begin(spec)}
	}
}

func (*lateTry) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

// arrive delivers the try. Nobody is waiting for its answer.
func (l *lateTry) arrive() {
	method := reflect.ValueOf(l.Yard).MethodByName(l.method)
	if !method.IsValid() {
		method = reflect.ValueOf(l.Guest).MethodByName(l.method)
	}
	args := []reflect.Value{reflect.ValueOf(l.ctx), reflect.ValueOf(l.sent[0])}
	res := method.Call(args[:method.Type().NumIn()])[0]
	if send := res.MethodByName("Send"); send.IsValid() {
		for _, m := range l.sent {
			send.Call([]reflect.Value{reflect.ValueOf(m)})
		}
		res.MethodByName("CloseAndReceive").Call(nil)
	}
	for stream, ok := res.Interface().(interface{ Receive() bool }); ok && stream.Receive(); {
	}
}

func (l *lateTry) labels() map[string]string { return map[string]string{api.LabelRun: l.method} }

func (l *lateTry) create() *client.Sandbox {
	return must(l.cluster.Create(l.ctx, "base", client.Options{Labels: l.labels(), Queue: time.Minute}))(l.t)
}

func (l *lateTry) label(box *client.Sandbox) *client.Sandbox {
	must(l.Yard.Update(l.ctx, &api.UpdateRequest{Target: box.Target(), Labels: l.labels()}))(l.t)
	return box
}

func (l *lateTry) snapshot(text string) *client.Snapshot {
	box := l.create()
	check(l.t, box.Write(l.ctx, "/f", []byte(text)))
	return must(box.Snapshot(l.ctx))(l.t)
}

func (l *lateTry) publish(text string) *api.Image {
	return must(client.Call(l.ctx, l.Client, l.Yard.NameImage, &api.NameImageRequest{Name: l.method, Snapshot: l.snapshot(text).ID}))(l.t)
}

func (l *lateTry) renew(lease time.Duration, last *api.Renewal) *api.Renewal {
	return must(client.Call(l.ctx, l.Client, l.Yard.RenewRun, &api.RenewRunRequest{Name: l.method, Lease: durationpb.New(lease), Last: last}))(l.t)
}

func (l *lateTry) spares(look func() any) {
	l.t.Helper()
	before := look()
	l.arrive()
	if after := look(); before != after {
		l.t.Errorf("the late try has turned %v into %v", before, after)
	}
}

func (l *lateTry) sparesSandbox(box *client.Sandbox) {
	l.t.Helper()
	l.spares(func() any {
		s := must(box.Get(l.ctx))(l.t)
		return [...]any{s.State, s.Generation, s.Usage.GetParked(), s.Ttl.AsDuration(), s.Spec.Services["s"].GetUrl()}
	})
}

func (l *lateTry) sparesANewImage() {
	l.publish("new")
	l.spares(func() any { return must(l.Yard.GetImage(l.ctx, &api.GetRequest{Id: l.method}))(l.t).Digest })
}

func (l *lateTry) sparesSnapshot(snap *client.Snapshot) {
	l.spares(func() any { return must(snap.Get(l.ctx))(l.t).Digest })
}

// inSandbox is for a call that changes /f, or what a command writes there.
func inSandbox(call func(*lateTry, *client.Sandbox, string) error) func(*lateTry) {
	return func(l *lateTry) {
		box := l.Sandbox(l.create().ID)
		command := must(box.Exec(l.ctx, &api.ExecRequest{Background: true, Pty: &api.Window{Rows: 9, Cols: 9},
			Script: `trap 'echo signal >>/f' USR1; stty -echo; tty >/tty; touch /f; while :; do read && eval "$REPLY"; done`}, client.Output{}))(l.t).Command
		sh(l.t, l.cluster.Sandbox(box.ID), "until [ -e /f ]; do sleep 0.01; done")
		check(l.t, call(l, box, command))
		look := func() any {
			must(l.cluster.Guest.Input(l.ctx, &api.InputRequest{Target: box.Target(), Command: command, Data: []byte(":\ntouch /read\n")}))(l.t)
			return sh(l.t, box, "until rm /read; do sleep 0.01; done; stty size <$(cat /tty); cat /f 2>&1; true")
		}
		look()
		sh(l.t, box, "rm -rf /f; stty rows 7 <$(cat /tty)")
		l.spares(look)
		sh(l.t, box, "echo new >/f")
		l.spares(look)
	}
}

func tarWith(name string) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	_ = w.WriteHeader(&tar.Header{Name: name, Mode: 0o644})
	_ = w.Close()
	return archive.Bytes()
}

// A second try of these can do no harm.
var harmless = strings.Fields(`
	GetSandbox ListSandboxes GetSnapshot ListSnapshots Diff GetLog ListLogs GetReport GetImage ListImages Status WatchSilence
	Attach ListCommands ReadFile ReadArchive Stat ListDir Dial` + // They read.
	` Evict Collect Fsck PullImage` + // The cluster may do these unasked. A pull replaces no image.
	` RaiseLevel AbandonFork`) // What these do cannot be undone, so nothing is newer.

// Each makes a call, then something newer, and then lets a try of that call arrive.
var lateTries = map[string]func(*lateTry){
	"Fork": func(l *lateTry) {
		check(l.t, must(l.Create(l.ctx, "base", client.Options{Labels: l.labels()}))(l.t).Destroy(l.ctx))
		l.spares(func() any { return len(must(l.ListSandboxes(l.ctx, l.labels()))(l.t)) })
	},
	"Update": func(l *lateTry) {
		box := l.create()
		for _, ttl := range []time.Duration{time.Minute, time.Hour} {
			must(l.Yard.Update(l.ctx, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(ttl)}))(l.t)
		}
		l.sparesSandbox(box)
	},
	"Pause": func(l *lateTry) {
		old := l.label(must(l.Create(l.ctx, "base"))(l.t))
		must(l.Pause(l.ctx, client.Batch{Labels: l.labels(), Deadline: time.Minute}))(l.t)
		if must(old.Get(l.ctx))(l.t).State != api.Sandbox_PAUSED {
			l.t.Error("the pause has missed one that was labelled while it ran")
		}
		l.sparesSandbox(l.create())
	},
	"Hold": func(l *lateTry) {
		box := l.create()
		must(l.Hold(l.ctx, client.Batch{Labels: l.labels()}))(l.t)
		check(l.t, box.Resume(l.ctx))
		later := l.create()
		l.arrive()
		// This waits for whatever the late try has begun, and keeps any hold of that.
		must(l.Pause(l.ctx, client.Batch{Labels: l.labels()}))(l.t)
		if must(box.Get(l.ctx))(l.t).OnHold || must(later.Get(l.ctx))(l.t).OnHold {
			l.t.Error("the late try has held a sandbox")
		}
	},
	"Resume": func(l *lateTry) {
		at := func(url string) map[string]*api.Service { return map[string]*api.Service{"s": {Url: url}} }
		old := l.label(must(l.Create(l.ctx, "base", client.Options{Spec: &api.Spec{Services: at("http://first.invalid")}}))(l.t))
		must(l.Resume(l.ctx, client.Batch{Labels: l.labels(), Services: at("http://second.invalid")}))(l.t)
		must(l.Resume(l.ctx, client.Batch{Labels: l.labels(), Services: at("http://third.invalid")}))(l.t)
		if l.arrive(); must(old.Get(l.ctx))(l.t).Spec.Services["s"].Url != "http://third.invalid" {
			l.t.Error("its service is not where the last resume has put it")
		}
		box := l.create()
		check(l.t, box.PauseAndHold(l.ctx))
		l.sparesSandbox(box)
	},
	"Park": func(l *lateTry) {
		must(l.Park(l.ctx, client.Batch{Labels: l.labels()}))(l.t)
		l.sparesSandbox(l.create())
	},
	"Destroy": func(l *lateTry) {
		older := must(l.Create(l.ctx, "base"))(l.t)
		l.create()
		must(l.Destroy(l.ctx, client.Batch{Labels: l.labels()}))(l.t)
		l.sparesSandbox(l.create())
		l.sparesSandbox(l.label(older))
	},
	"TakeSnapshot": func(l *lateTry) {
		check(l.t, must(l.Sandbox(l.create().ID).Snapshot(l.ctx))(l.t).Delete(l.ctx))
		l.spares(func() any { return len(must(l.ListSnapshots(l.ctx, l.labels()))(l.t)) })
	},
	"Rollback": func(l *lateTry) {
		box := l.Sandbox(l.create().ID)
		check(l.t, box.Rollback(l.ctx, l.snapshot("old")))
		l.sparesSandbox(box)
	},
	"DeleteSnapshot": func(l *lateTry) {
		// An id comes from a key, so it can come to exist after it was deleted.
		box := l.create()
		check(l.t, l.Snapshot(ledger.DeriveID(box.ID, "key")).Delete(l.ctx))
		l.sparesSnapshot(must(box.Snapshot(l.ctx, client.Options{Key: "key"}))(l.t))
	},
	"DeleteSnapshots": func(l *lateTry) {
		check(l.t, l.DeleteSnapshots(l.ctx, l.labels()))
		l.sparesSnapshot(l.snapshot("new"))
	},
	"RenewRun": func(l *lateTry) {
		l.renew(time.Hour, nil)
		must(client.Call(l.ctx, l.Client, l.Yard.ForgetRun, &api.GetRequest{Id: l.method}))(l.t)
		if l.arrive(); l.renew(time.Hour, nil).OthersLapse != nil {
			l.t.Error("the lease is back")
		}
	},
	"ForgetRun": func(l *lateTry) {
		must(client.Call(l.ctx, l.Client, l.Yard.ForgetRun, &api.GetRequest{Id: l.method}))(l.t)
		l.renew(time.Hour, nil)
		if l.arrive(); l.renew(time.Hour, nil).OthersLapse == nil {
			l.t.Error("the lease is gone")
		}
	},
	"NameImage": func(l *lateTry) {
		l.publish("old")
		l.sparesANewImage()
	},
	"DeleteImage": func(l *lateTry) {
		must(client.Call(l.ctx, l.Client, l.Yard.DeleteImage, &api.GetRequest{Id: l.method}))(l.t)
		l.sparesANewImage()
	},
	"ImportImage": func(l *lateTry) {
		must(l.ImportFrom(l.ctx, func() (*api.ImportImageRequest, io.ReadCloser, error) {
			return &api.ImportImageRequest{Name: l.method}, io.NopCloser(bytes.NewReader(tarWith("f"))), nil
		}))(l.t)
		l.sparesANewImage()
	},
	"BuildImage": func(l *lateTry) {
		stream := must(l.Yard.BuildImage(l.ctx))(l.t)
		check(l.t, stream.Send(&api.BuildImageRequest{Name: l.method, Dockerfile: "FROM base\nENV A=b", Key: "key"}))
		must(stream.CloseAndReceive())(l.t)
		l.sparesANewImage()
	},
	"Exec": func(l *lateTry) {
		box := l.Sandbox(l.create().ID)
		sh(l.t, box, "echo once >>/f")
		l.spares(func() any { return sh(l.t, box, "cat /f") })
	},
	"Input": inSandbox(func(l *lateTry, box *client.Sandbox, command string) error {
		_, err := l.Guest.Input(l.ctx, &api.InputRequest{Target: box.Target(), Command: command, Data: []byte("echo input >>/f\n")})
		return err
	}),
	"Signal": inSandbox(func(l *lateTry, box *client.Sandbox, command string) error {
		_, err := l.Guest.Signal(l.ctx, &api.SignalRequest{Target: box.Target(), Command: command, Signal: int32(syscall.SIGUSR1)})
		return err
	}),
	"Resize": inSandbox(func(l *lateTry, box *client.Sandbox, command string) error {
		_, err := l.Guest.Resize(l.ctx, &api.ResizeRequest{Target: box.Target(), Command: command, Window: &api.Window{Rows: 8, Cols: 8}})
		return err
	}),
	"WriteArchive": inSandbox(func(l *lateTry, box *client.Sandbox, _ string) error {
		_, err := l.Guest.WriteArchive(l.ctx, &api.WriteArchiveRequest{Target: box.Target(), Path: []byte("/"), Tar: tarWith("f")})
		return err
	}),
	"WriteFile": inSandbox(func(l *lateTry, box *client.Sandbox, _ string) error { return box.Write(l.ctx, "/f", []byte("old")) }),
	"Remove":    inSandbox(func(l *lateTry, box *client.Sandbox, _ string) error { return box.Remove(l.ctx, "/f") }),
	"Move":      inSandbox(func(l *lateTry, box *client.Sandbox, _ string) error { return box.Move(l.ctx, "/f", "/g") }),
	"MakeDir": inSandbox(func(l *lateTry, box *client.Sandbox, _ string) error {
		sh(l.t, box, "rm /f")
		return box.MakeDir(l.ctx, "/f")
	}),
}

// These need hosts that die and return at a word: see TestAnOperatorsCallActsOnce in internal/gateway.
var onHosts = []string{"Drain", "ForgetHost", "DeclareRestore"}

// CO-1, CO-3, and their repeats SD-1, RC-1 and RC-2. A new call fails here until it has a case.
func TestNoCallActsAfterItsAnswer(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB").AcceptInterrupted()
	services := api.File_api_yard_proto.Services()
	for i := range services.Len() {
		for j := range services.Get(i).Methods().Len() {
			name := string(services.Get(i).Methods().Get(j).Name())
			if slices.Contains(harmless, name) || slices.Contains(onHosts, name) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				if lateTries[name] == nil {
					t.Fatal("nothing shows that a late try of this call is harmless")
				}
				l := &lateTry{cluster: c, t: t, ctx: t.Context(), method: name}
				l.Client = must(client.New(c.URL, c.Key, client.WithInterceptor(l), client.WithPatience(time.Minute), client.AcceptInterrupted()))(t)
				defer l.Close()
				lateTries[name](l)
				must(c.Destroy(l.ctx, client.Batch{Labels: l.labels()}))(t)
			})
		}
	}
}
