package main

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/forkyard/forkyard/scripts/internal/throttle"
	"github.com/forkyard/forkyard/test/clustertest"
)

const (
	copies      = 3
	indexShards = 11
	// leastBytes is what any request costs a node.
	leastBytes = 4 << 10
	// These are added to each request.
	readDelay, writeDelay = 3 * time.Millisecond, 15 * time.Millisecond
)

// A model is a store in memory that takes its time as Ceph does. Each name lies on three nodes, and is read from the first.
// A write also waits for the three nodes of one of the bucket's index shards, and a listing for the first node of each.
// A slow node serves one request at a time, also those that their senders have given up.
type model struct {
	bucket *clustertest.Bucket

	mu    sync.Mutex
	nodes []*throttle.Throttle
	sizes map[string]int64
}

func newModel(nodes int) *model {
	return &model{bucket: clustertest.NewBucket(), nodes: make([]*throttle.Throttle, max(nodes, copies)), sizes: map[string]int64{}}
}

// place returns a name's nodes, and its shard of the index. The cluster's random id is part of every name, so they differ from run to run.
func (m *model) place(name string) (nodes []int, shard int) {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	random := rand.New(rand.NewPCG(hash.Sum64(), 1))
	return random.Perm(len(m.nodes))[:copies], random.IntN(indexShards)
}

// book queues a request at its nodes. size is that of its body.
func (m *model) book(r *http.Request, size int64) (bookings []throttle.Booking, delay time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	queue := func(nodes []int, size int64) {
		for _, i := range nodes {
			bookings = append(bookings, m.nodes[i].Book(max(size, leastBytes)))
		}
	}
	nodes, shard := m.place(r.URL.Path)
	switch r.Method {
	case http.MethodPut, http.MethodDelete:
		m.sizes[r.URL.Path] = size
		index, _ := m.place(fmt.Sprint("shard", shard))
		queue(nodes, size)
		queue(index, 0)
		return bookings, writeDelay
	case http.MethodGet:
		if r.URL.Query().Has("list-type") {
			for shard := range indexShards {
				index, _ := m.place(fmt.Sprint("shard", shard))
				queue(index[:1], 0)
			}
			return bookings, readDelay
		}
		size = m.sizes[r.URL.Path]
		var from, to int64
		if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n == 2 {
			size = min(to+1, size) - from
		}
	}
	queue(nodes[:1], size)
	return bookings, readDelay
}

func (m *model) slow(r *http.Request) {
	count, _ := strconv.Atoi(r.FormValue("nodes")) // none, if it is no number
	mib, _ := strconv.ParseFloat(r.FormValue("mib"), 64)
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, node := range m.nodes {
		node.Lift()
		m.nodes[i] = nil
		if i < count {
			m.nodes[i] = throttle.New(mib, 0)
		}
	}
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/_slow" {
		m.slow(r)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	bookings, delay := m.book(r, int64(len(body)))
	for _, b := range bookings {
		b.Wait()
	}
	time.Sleep(delay)
	r.Body = io.NopCloser(bytes.NewReader(body))
	m.bucket.ServeHTTP(w, r)
}
