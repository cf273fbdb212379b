package wire

import (
	"context"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/forkyard/forkyard/api"
)

// From half a millisecond to about two minutes.
var buckets = prometheus.ExponentialBuckets(0.0005, 2, 19)

var (
	callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "forkyard_call_seconds", Help: "How long calls to this role took, by outcome.", Buckets: buckets,
	}, []string{"call", "outcome"})
	phaseSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "forkyard_phase_seconds", Help: "Where calls' time went, as their replies say.", Buckets: buckets,
	}, []string{"call", "phase"})
)

// Metrics serves this process's Prometheus metrics.
func Metrics() http.Handler { return promhttp.Handler() }

// Monitor serves metrics, profiles and a health check, for a port without keys.
func Monitor(healthy func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/metrics", Metrics())
	mux.Handle("/healthz", Health(healthy))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// Health answers 200 while healthy returns nil, and else 503 with the reason.
func Health(healthy func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := healthy(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Write([]byte("ok\n"))
	})
}

// meter is an interceptor that feeds the histograms.
type meter struct{}

// A tally has the worst failure among the outcomes of a batch, which itself succeeds.
type tally struct{ worst atomic.Pointer[api.Failure] }

func (t *tally) add(message any) {
	batch, ok := message.(interface{ GetOutcomes() []*api.Outcome })
	if !ok {
		return
	}
	for _, outcome := range batch.GetOutcomes() {
		if gravity(outcome.GetFailure()) > gravity(t.worst.Load()) {
			t.worst.Store(outcome.Failure)
		}
	}
}

// gravity puts first the failures on which operators alert. One that has moved is only asked for elsewhere.
func gravity(failure *api.Failure) int {
	if failure == nil || failure.Kind == api.Moved {
		return 0
	}
	return 2 + slices.Index([]api.Failure_Kind{api.Refused, api.SandboxLost, api.Corrupt}, failure.Kind)
}

func (t *tally) observeCall(spec connect.Spec, began time.Time, err error) {
	outcome := "ok"
	if worst := t.worst.Load(); worst != nil && (err == nil || gravity(worst) > gravity(api.FailureOf(err))) {
		outcome = strings.ToLower(worst.Kind.String())
	} else if err != nil {
		outcome = strings.ToLower(api.KindOf(err).String())
	}
	callSeconds.WithLabelValues(path.Base(spec.Procedure), outcome).Observe(time.Since(began).Seconds())
}

func observePhases(spec connect.Spec, message any) {
	switch m := message.(type) {
	case *api.ExecEvent:
		message = m.GetExit()
	case *api.Progress:
		for _, outcome := range m.Outcomes {
			observePhases(spec, outcome)
		}
	}
	timed, ok := message.(interface{ GetTiming() *api.Timing })
	if !ok || timed.GetTiming() == nil {
		return
	}
	t := timed.GetTiming()
	for _, phase := range []struct {
		name   string
		micros int64
	}{
		{"queue", t.QueueUs}, {"etcd", t.EtcdUs}, {"fetch", t.FetchUs}, {"restore", t.RestoreUs},
		{"run", t.RunUs}, {"stopped", t.StoppedUs}, {"upload", t.UploadUs},
	} {
		if phase.micros > 0 {
			phaseSeconds.WithLabelValues(path.Base(spec.Procedure), phase.name).Observe(float64(phase.micros) / 1e6)
		}
	}
}

func (meter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		began := time.Now()
		res, err := next(ctx, req)
		var outcomes tally
		if err == nil {
			outcomes.add(res.Any())
			observePhases(req.Spec(), res.Any())
		}
		outcomes.observeCall(req.Spec(), began, err)
		return res, err
	}
}

func (meter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (meter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		began := time.Now()
		metered := &meteredConn{StreamingHandlerConn: conn}
		err := next(ctx, metered)
		metered.observeCall(conn.Spec(), began, err)
		return err
	}
}

type meteredConn struct {
	connect.StreamingHandlerConn
	tally
}

func (c *meteredConn) Send(message any) error {
	c.add(message)
	observePhases(c.Spec(), message)
	return c.StreamingHandlerConn.Send(message)
}
