package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
	"github.com/forkyard/forkyard/test/faults/record"
)

// Bench runs the real main job once, through a client from dial, and records its calls and its verdicts.
// All that it makes gets the driver's labels too, so a census covers it.
func (d *Driver) Bench(ctx context.Context, dial func(...client.Option) *client.Client, config bench.Config) (*report.Report, error) {
	t := &tap{d: d, open: map[string]*exchange{}}
	yard := dial(client.WithInterceptor(t))
	defer yard.Close()
	config.AllowInterrupted = true
	config.Patience, config.OnFailure = d.Patience, func(err error) {
		op := record.Op{Kind: record.Verdict, Error: api.KindOf(err).String(), Message: err.Error()}
		if _, wrong := errors.AsType[*work.WrongError](err); wrong {
			op.Error = record.Wrong
		}
		d.Log.Add(op)
	}
	start := record.Now()
	r, err := bench.Run(ctx, yard, config)
	t.flush()
	if err == nil {
		d.Log.Add(record.Op{Kind: record.Job, Start: start, Token: fmt.Sprint(config.Seed), Count: r.Counted(report.Checked), Output: r.Outcome()})
	}
	return r, err
}

// A tap sees each try of a client's calls, and records the tries with one key as one Op.
// It passes over calls that only read the cluster's status or lists.
type tap struct {
	d    *Driver
	mu   sync.Mutex
	open map[string]*exchange // by kind and key
}

// An exchange is a call that is not yet decided. Its tries come one after another.
type exchange struct {
	record.Op
	name   string
	stdout []byte
}

func (t *tap) begin(key string, op record.Op) *exchange {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := string(op.Kind) + " " + cmp.Or(key, client.NewKey())
	if t.open[name] == nil {
		op.Start, op.Token = record.Now(), key
		t.open[name] = &exchange{Op: op, name: name}
	}
	return t.open[name]
}

func undecided(f *api.Failure) bool {
	return f.GetKind() == api.Unavailable || f.GetKind() == api.Moved
}

// end notes how a try ended, and records the call if that decides it.
func (t *tap) end(x *exchange, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	x.End = record.Now()
	if failure := api.FailureOf(err); !undecided(failure) {
		delete(t.open, x.name)
		failed(&x.Op, failure)
		t.d.Log.Add(x.Op)
	}
}

// flush records the calls that were left undecided. If that was for lack of patience, a verdict says so.
func (t *tap) flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range t.open {
		switch {
		case x.Kind == record.Fork:
			x.Kind = record.Abandon
		case x.Sandbox != "":
			x.Error = record.GivenUp
		default: // a batch's outcomes have been recorded one by one
			continue
		}
		t.d.Log.Add(x.Op)
	}
}

func (t *tap) beginOn(kind record.Kind, target *api.Target, script string) *exchange {
	return t.begin(target.Key, record.Op{Kind: kind, Sandbox: target.Sandbox, Generation: target.Generation, Script: script})
}

// WrapUnary implements connect.Interceptor.
func (t *tap) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		x := t.sent(req.Spec().Procedure, req.Any())
		res, err := next(ctx, req)
		if x != nil {
			if err == nil {
				x.got(res.Any())
			}
			t.end(x, err)
		}
		return res, err
	}
}

func (t *tap) sent(procedure string, message any) *exchange {
	switch m := message.(type) {
	case *api.ForkRequest:
		m.Labels = t.d.labels(m.Key, m.Labels)
		return t.begin(m.Key, record.Op{Kind: record.Fork, Snapshot: m.GetSnapshot(), Count: int(m.Count), Host: m.Host, Followed: true})
	case *api.TakeSnapshotRequest:
		m.Labels = t.d.labels(m.Target.Key, m.Labels)
		return t.beginOn(record.Snapshot, m.Target, "")
	case *api.WriteFileRequest:
		return t.beginOn(record.Write, m.Target, m.Path)
	case *api.CollectRequest:
		return t.begin("", record.Op{Kind: record.Collect})
	case *api.EvictRequest:
		return t.begin("", record.Op{Kind: record.Evict})
	case *api.FsckRequest:
		return t.begin("", record.Op{Kind: record.Fsck})
	case *api.GetRequest:
		if procedure == apiconnect.YardDeleteSnapshotProcedure {
			return t.begin(m.Id, record.Op{Kind: record.Delete, Snapshot: m.Id})
		}
	}
	return nil
}

func (x *exchange) got(message any) {
	switch m := message.(type) {
	case *api.ForkResponse:
		x.Hosts = map[string]string{}
		for _, child := range m.Sandboxes {
			x.IDs, x.Hosts[child.Id] = append(x.IDs, child.Id), child.Host
		}
	case *api.Snapshot:
		x.Snapshot = m.Id
	case *api.GuestResponse:
		x.Answered = m.Generation
	case *api.CollectResponse:
		x.Bytes, x.Count = m.RewrittenBytes, int(m.DeletedPacks)
	case *api.FsckResponse:
		x.Broken, x.Leaked, x.Bytes = slices.Concat(m.Missing, m.Damaged), m.Leaked, m.StoredBytes
	}
}

// WrapStreamingHandler implements connect.Interceptor.
func (t *tap) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

// WrapStreamingClient implements connect.Interceptor.
func (t *tap) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return &tappedStream{StreamingClientConn: next(ctx, spec), tap: t}
	}
}

var batchKinds = map[string]record.Kind{
	apiconnect.YardPauseProcedure: record.Pause, apiconnect.YardParkProcedure: record.Park,
	apiconnect.YardResumeProcedure: record.Resume, apiconnect.YardDestroyProcedure: record.Destroy,
}

type tappedStream struct {
	connect.StreamingClientConn
	tap *tap
	x   *exchange // nil if it is not recorded, or has been
}

func (s *tappedStream) Send(message any) error {
	switch m := message.(type) {
	case *api.ExecRequest:
		s.x = s.tap.beginOn(record.Command, m.Target, m.Script)
		s.x.stdout, s.x.End = s.x.stdout[:min(len(s.x.stdout), int(m.StdoutOffset))], record.Now()
	case *api.BatchRequest:
		s.x = s.tap.begin(m.Key, record.Op{Kind: batchKinds[s.Spec().Procedure], Host: m.Host})
	}
	return s.StreamingClientConn.Send(message)
}

func (s *tappedStream) Receive(message any) error {
	err := s.StreamingClientConn.Receive(message)
	x := s.x
	if x == nil || errors.Is(err, io.EOF) {
		return err
	}
	switch m := message.(type) {
	case *api.Progress:
		for _, o := range m.Outcomes {
			if err == nil && !undecided(o.Failure) {
				op := record.Op{Kind: x.Kind, Start: x.Start, Sandbox: o.Id, Host: cmp.Or(o.Host, x.Host), Answered: o.Generation}
				failed(&op, o.Failure)
				s.tap.d.Log.Add(op)
			}
		}
	case *api.ExecEvent:
		x.Answered, x.stdout = cmp.Or(m.GetStarted().GetGeneration(), x.Answered), append(x.stdout, m.GetStdout()...)
		if err != nil || m.GetExit() != nil {
			exit := cmp.Or(m.GetExit(), api.FailureOf(err).GetExit())
			x.Exit, x.Output, s.x = exit.GetCode(), fmt.Sprintf("%.200s (%d bytes, %.8x)", x.stdout, len(x.stdout), sha256.Sum256(x.stdout)), nil
			s.tap.end(x, noteStall(&x.Op, exit, err))
		}
	}
	return err
}
