package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A storage node that goes silent holds up the reads of its objects until the store gives it up, whichever endpoint is asked.
// But the host that wrote a pack has kept it, and so have those that read it. So while the store answers for other
// names, a silent read also asks the peers for what they have kept. In an outage of the whole store it does not, or every host
// would ask every other for every read. See journal/silent-storage-node.md.
const (
	silentAfter = 400 * time.Millisecond
	// keptLife is how long an answer of the store, and a peer's having had a pack, are relied on.
	keptLife = 2 * time.Second
	// keptAtOnce is how many peers one read asks at a time, and keptSweeps how many reads ask them all at a time.
	keptAtOnce, keptSweeps = 32, 8
)

type kept struct {
	probe  singleflight.Group
	sweeps chan struct{}

	mu sync.Mutex
	// answeredAt is when the last probe that the store answered was sent.
	answeredAt time.Time
	// askedAt is when Unanswered last had it probed.
	askedAt time.Time
	keepers map[pack.ID]keeper
}

type keeper struct {
	url string
	at  time.Time
}

type fetched struct {
	data []byte
	err  error
}

// readStoreOrKept reads f's span. A read of the store that a peer has overtaken goes on, so that its silence still shows.
func (c *Cache) readStoreOrKept(ctx context.Context, f *flight) ([]byte, error) {
	if c.peers.httpClient() == nil || !blob.Replicated(c.store) {
		return c.readStoreIn(ctx, f)
	}
	// A pack that has just been silent would only take up another of the store's slots.
	if url := c.kept.keeperOf(f.pack); url != "" {
		if data := c.askKeeper(ctx, url, f); data != nil {
			return data, nil
		}
	}
	results, progress := make(chan fetched, 2), blob.NewProgress()
	go func() {
		data, err := c.readStoreIn(progress.Watch(ctx), f)
		results <- fetched{data, err}
	}()
	asking, stop := context.WithCancel(context.Background())
	defer stop()
	defer time.AfterFunc(silentAfter, func() {
		for pause := silentAfter; asking.Err() == nil; pause *= 2 {
			if progress.Silence() < silentAfter/2 || c.StoreWaits().All().Outage() < silentAfter/2 {
				pause = silentAfter / 4 // it is only slow, or waits its turn
			} else if c.storeAnswersOthers(time.Now().Add(-progress.Silence() / 2)) {
				if data := c.sweep(asking, f); data != nil {
					results <- fetched{data, nil}
					return
				}
			}
			time.Sleep(pause)
		}
	}).Stop()
	first := <-results
	return first.data, first.err
}

// storeAnswersOthers reports whether the store has answered a probe that was sent since then. It probes for names that it lacks.
func (c *Cache) storeAnswersOthers(since time.Time) bool {
	const names = 4
	k := &c.kept
	answered := func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.answeredAt.After(since) && time.Since(k.answeredAt) < keptLife
	}
	if answered() {
		return true
	}
	_, _, _ = k.probe.Do("", func() (any, error) {
		sent := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), silentAfter)
		defer cancel()
		for range names {
			go func() {
				if _, err := c.store.Get(ctx, pack.ID{Upload: pack.NewUploadID()}.String(), 0, 1); errors.Is(err, blob.ErrNotFound) {
					k.mu.Lock()
					defer k.mu.Unlock()
					k.answeredAt = sent
					cancel()
				}
			}()
		}
		<-ctx.Done()
		return nil, nil
	})
	return answered()
}

// Unanswered returns for how long the store has answered this cache nothing, be it a read or a probe. It never waits.
// It is for a caller that has seen a read stay silent, and has the store probed if that is the only way to tell.
func (c *Cache) Unanswered() time.Duration {
	k := &c.kept
	k.mu.Lock()
	defer k.mu.Unlock()
	silence := min(c.storeReads.sinceAnswer(), time.Since(k.answeredAt))
	if silence > keptLife && time.Since(k.askedAt) > keptLife {
		k.askedAt = time.Now()
		go c.storeAnswersOthers(k.askedAt)
	}
	return silence
}

func (k *kept) keeperOf(id pack.ID) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if found := k.keepers[id]; time.Since(found.at) < keptLife {
		return found.url
	}
	return ""
}

func (k *kept) note(id pack.ID, url string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for id, old := range k.keepers {
		if time.Since(old.at) > keptLife {
			delete(k.keepers, id)
		}
	}
	k.keepers[id] = keeper{url, time.Now()}
}

// live returns the peers that have not lately failed.
func (p *peers) live() (urls []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, peer := range p.list {
		if time.Since(p.failed[peer.url]) > peerRest {
			urls = append(urls, peer.url)
		}
	}
	return urls
}

// sweep returns f's bytes from any peer that has them, or nil.
func (c *Cache) sweep(ctx context.Context, f *flight) []byte {
	select {
	case c.kept.sweeps <- struct{}{}:
		defer func() { <-c.kept.sweeps }()
	case <-ctx.Done():
		return nil
	}
	for some := range slices.Chunk(c.peers.live(), keptAtOnce) {
		has := make(chan string, len(some))
		for _, url := range some {
			go func() {
				if _, ok := c.requestKept(ctx, http.MethodHead, url, f.span); !ok {
					url = ""
				}
				has <- url
			}()
		}
		for range some {
			url := <-has
			if url == "" {
				continue
			}
			if data := c.askKeeper(ctx, url, f); data != nil {
				c.kept.note(f.pack, url)
				return data
			}
		}
	}
	return nil
}

// askKeeper returns nil unless that peer has f's bytes. Only the store's word can settle a doubt, so bad ones count as none.
func (c *Cache) askKeeper(ctx context.Context, url string, f *flight) []byte {
	data, ok := c.requestKept(ctx, http.MethodGet, url, f.span)
	if ok && f.doubted != nil {
		_, err := chunk.Decode(f.doubted.Hash, bytes.Clone(data))
		ok = err == nil
	}
	if !ok {
		return nil
	}
	c.count(func(s *Stats) { s.PeerReads, s.PeerReadBytes = s.PeerReads+1, s.PeerReadBytes+int64(len(data)) })
	return data
}

func (c *Cache) requestKept(ctx context.Context, method, url string, s span) (data []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, c.peers.patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s%s?pack=%s&from=%d&to=%d&kept", url, PeerPath, s.pack.FileName(), s.from, s.to), nil)
	client := c.peers.httpClient() // the last peer may have gone since the read began
	if err != nil || client == nil {
		return nil, false
	}
	res, err := client.Do(req)
	if err != nil {
		return nil, false
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK || res.ContentLength <= 0 || res.ContentLength > s.size() {
		return nil, false
	}
	if method == http.MethodGet {
		data = make([]byte, res.ContentLength)
		_, err = io.ReadFull(res.Body, data)
	}
	return data, err == nil
}

// httpClient returns nil if there are no peers.
func (p *peers) httpClient() *http.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.list) < 2 {
		return nil
	}
	return p.client
}

// serveKept sends s from the mirror, if that has no hole there. It is short if the copy is, as the pack itself may be.
func (c *Cache) serveKept(w http.ResponseWriter, r *http.Request, s span) {
	file, err := pagecache.Open(c.mirror.path(s.pack))
	if err != nil {
		http.NotFound(w, r)
		return
	}
	defer file.Close()
	hole, holeErr := file.Seek(s.from, unix.SEEK_HOLE)
	end, endErr := file.Seek(0, io.SeekEnd)
	if s.to = min(s.to, end); holeErr != nil || endErr != nil || hole < s.to {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Length", strconv.FormatInt(s.size(), 10))
	if r.Method == http.MethodGet {
		sent, _ := io.Copy(w, io.NewSectionReader(file, s.from, s.size())) // the peer notices a short answer
		c.count(func(s *Stats) { s.ServedBytes += sent })
	}
}
