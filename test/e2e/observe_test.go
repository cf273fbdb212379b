package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"github.com/forkyard/forkyard/test/clustertest"
)

// spans is an OpenTelemetry collector that keeps the names in each trace.
type spans struct {
	collector.UnimplementedTraceServiceServer
	mu     sync.Mutex
	traces map[string]string
}

func (s *spans) Export(_ context.Context, req *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, resource := range req.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				s.traces[string(span.TraceId)] += span.Name + ":" + span.Kind.String() + " "
			}
		}
	}
	return &collector.ExportTraceServiceResponse{}, nil
}

func TestMetricsAndTraces(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	got, server := &spans{traces: map[string]string{}}, grpc.NewServer()
	collector.RegisterTraceServiceServer(server, got)
	go server.Serve(listener)
	defer server.Stop()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+listener.Addr().String())

	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	sh(t, must(c.Create(t.Context(), "base"))(t), "true")
	scrape := func(key string) string {
		req := must(http.NewRequest(http.MethodGet, c.URL+"/metrics", nil))(t)
		req.Header.Set("Authorization", "Bearer "+key)
		res := must(http.DefaultClient.Do(req))(t)
		defer res.Body.Close()
		return string(must(io.ReadAll(res.Body))(t))
	}
	if strings.Contains(scrape("wrong"), "forkyard_") {
		t.Error("metrics are served without the key")
	}
	metrics := scrape(c.Key)
	for _, want := range []string{
		`forkyard_call_seconds_count{call="Fork",outcome="ok"} 1`,
		`forkyard_phase_seconds_count{call="Fork",phase="etcd"} 1`,
		`forkyard_hosts{state="live"} 1`,
		`forkyard_host_memory_limit_bytes{host="host0"}`,
	} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}

	c.Stop()
	got.mu.Lock()
	defer got.mu.Unlock()
	for _, trace := range got.traces {
		if strings.Contains(trace, "Yard/Fork:SPAN_KIND_SERVER") && strings.Contains(trace, "Host/Start:SPAN_KIND_SERVER") {
			return
		}
	}
	t.Errorf("no trace follows a fork from the gateway to its host: %q", got.traces)
}
