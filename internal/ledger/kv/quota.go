package kv

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A quotaGauge reads the quota of a member before 3.6, which has it only among its metrics.
type quotaGauge struct {
	url    string
	client *http.Client

	mu    sync.Mutex
	bytes int64
	due   time.Time
}

func newQuotaGauge(address string, secure bool, config *tls.Config) *quotaGauge {
	scheme := "http://"
	if secure {
		scheme = "https://"
	}
	return &quotaGauge{
		url: scheme + address + "/metrics",
		client: &http.Client{
			Transport:     &http.Transport{TLSClientConfig: config.Clone(), DisableKeepAlives: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// get returns the last that it could read, or zero.
func (g *quotaGauge) get(ctx context.Context) int64 {
	const every, afterFailure = time.Minute, 5 * time.Second
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Now().After(g.due) {
		g.due = time.Now().Add(afterFailure)
		if bytes := g.read(ctx); bytes > 0 {
			g.bytes, g.due = bytes, time.Now().Add(every)
		}
	}
	return g.bytes
}

func (g *quotaGauge) read(ctx context.Context) int64 {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url, nil)
	if err != nil {
		return 0
	}
	res, err := g.client.Do(req)
	if err != nil {
		return 0
	}
	defer res.Body.Close()
	for lines := bufio.NewScanner(res.Body); lines.Scan(); {
		if value, ok := strings.CutPrefix(lines.Text(), "etcd_server_quota_backend_bytes "); ok {
			bytes, _ := strconv.ParseFloat(value, 64)
			return int64(bytes)
		}
	}
	return 0
}
