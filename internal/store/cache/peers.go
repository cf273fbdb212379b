package cache

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// PeerPath is where Handler must be served.
const PeerPath = "/forkyard.cache.v1/read"

const (
	// blockSize is the unit in which shared packs are dealt out among peers.
	blockSize = 128 << 10
	// peerPatience is how long a peer may take before the store is asked. It allows for a peer that is itself
	// waiting on the store in a storm; giving up sooner would turn the storm on the store.
	peerPatience = 500 * time.Millisecond
	// peerRest is how long a peer that failed is passed over.
	peerRest = 10 * time.Second
	// maxMarked bounds the packs that Share remembers.
	maxMarked = 1 << 16
)

// block is blockSize bytes of a pack. One host, the first by rendezvous hash that answers, reads it from the store
// for all. A pack's blocks have different owners, which spreads even one hot pack over the cluster.
type block struct {
	pack  pack.ID
	index int64
}

type peers struct {
	blocks   *otter.Cache[block, []byte] // served to others; a mirror will not do, as only a reader can tell its holes
	marked   *otter.Cache[pack.ID, struct{}]
	patience time.Duration

	mu     sync.Mutex
	list   []peer
	client *http.Client
	failed map[string]time.Time
}

type peer struct {
	url  string
	seed uint64
}

func (p *peers) init(memoryBytes int64) {
	p.blocks = otter.Must(&otter.Options[block, []byte]{
		MaximumWeight: uint64(memoryBytes),
		Weigher:       func(_ block, data []byte) uint32 { return uint32(len(data) + entryOverhead) },
	})
	p.marked = otter.Must(&otter.Options[pack.ID, struct{}]{MaximumSize: maxMarked})
	p.failed, p.patience = map[string]time.Time{}, peerPatience
}

// SetPeers names the hosts that serve Handler, this one included, by base URL ("https://host:port"). Hosts that
// disagree about the list only read a little more. Shared packs are read through peers, and others only as kept.go says.
func (c *Cache) SetPeers(urls []string, client *http.Client) {
	blob.Share(c.store, len(urls))
	list := make([]peer, len(urls))
	for i, url := range urls {
		list[i] = peer{url, hash64([]byte(url))}
	}
	c.peers.mu.Lock()
	defer c.peers.mu.Unlock()
	c.peers.list, c.peers.client = list, client
	for url, at := range c.peers.failed {
		if time.Since(at) > peerRest {
			delete(c.peers.failed, url)
		}
	}
}

// Share treats packs as shared that were not written so: those of a snapshot that is being forked on many hosts.
func (c *Cache) Share(ids []pack.ID) {
	for _, id := range ids {
		c.peers.marked.Set(id, struct{}{})
	}
}

func hash64(b []byte) uint64 {
	h := chunk.Sum(b)
	return binary.LittleEndian.Uint64(h[:])
}

// owner returns whom to ask for a block, or "" if there is nobody.
func (p *peers) owner(b block) (url string, client *http.Client) {
	key := hash64(binary.LittleEndian.AppendUint64(b.pack.Bytes(), uint64(b.index)))
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.list) < 2 {
		return "", nil
	}
	var best uint64
	for _, peer := range p.list {
		score := (key ^ peer.seed) * 0x9e3779b97f4a7c15
		if score = (score ^ score>>32) * 0xbf58476d1ce4e5b9; score >= best && time.Since(p.failed[peer.url]) > peerRest {
			url, best = peer.url, score
		}
	}
	return url, p.client
}

// readPeers returns all of s from the owners of its blocks, or false if the store should be asked.
func (c *Cache) readPeers(s span) ([]byte, bool) {
	if !c.viaPeers(s.pack) {
		return nil, false
	}
	if url, _ := c.peers.owner(block{s.pack, s.from / blockSize}); url == "" {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.peers.patience)
	defer cancel()
	data := make([]byte, s.size())
	var g errgroup.Group
	for from := s.from; from < s.to; {
		part := span{s.pack, from, min(from-from%blockSize+blockSize, s.to)}
		g.Go(func() error { return c.readPeer(ctx, part, data[part.from-s.from:part.to-s.from]) })
		from = part.to
	}
	if g.Wait() != nil {
		c.count(func(s *Stats) { s.PeerFailures++ })
		return nil, false
	}
	return data, true
}

// viaPeers reports whether many hosts want a pack, and so ask each other for it.
func (c *Cache) viaPeers(id pack.ID) bool {
	_, marked := c.peers.marked.GetIfPresent(id)
	return marked || id.IsShared()
}

func (c *Cache) readPeer(ctx context.Context, s span, into []byte) error {
	url, client := c.peers.owner(block{s.pack, s.from / blockSize})
	if url == "" {
		return errors.New("every peer has failed")
	}
	query := fmt.Sprintf("?pack=%s&from=%d&to=%d", s.pack.FileName(), s.from, s.to)
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+PeerPath+query, nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err == nil {
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return fmt.Errorf("peer %s: %s", url, resp.Status) // it is there, and the store will say what is wrong
		}
		_, err = io.ReadFull(resp.Body, into)
	}
	if err != nil {
		c.peers.mu.Lock()
		defer c.peers.mu.Unlock()
		c.peers.failed[url] = time.Now()
		return err
	}
	c.count(func(s *Stats) { s.PeerReads, s.PeerReadBytes = s.PeerReads+1, s.PeerReadBytes+int64(len(into)) })
	return nil
}

// Handler serves stored packs to peers, at PeerPath. It must stand behind the cluster's authentication.
func (c *Cache) Handler() http.Handler { return http.HandlerFunc(c.serve) }

func (c *Cache) serve(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	id, err := pack.Parse(pack.Prefix + query.Get("pack"))
	from, fromErr := strconv.ParseUint(query.Get("from"), 10, 32)
	to, toErr := strconv.ParseUint(query.Get("to"), 10, 32)
	if err != nil || fromErr != nil || toErr != nil || id.IsScratch() || from >= to || from/blockSize != (to-1)/blockSize && !query.Has("kept") {
		http.Error(w, "not a range in one block of a stored pack", http.StatusBadRequest)
		return
	}
	if query.Has("kept") {
		c.serveKept(w, r, span{id, int64(from), int64(to)})
		return
	}
	start := from - from%blockSize
	data, err := c.peers.blocks.Get(r.Context(), block{id, int64(from / blockSize)},
		otter.LoaderFunc[block, []byte](func(context.Context, block) ([]byte, error) {
			return c.readStore(span{id, int64(start), int64(start + blockSize)})
		}))
	if err != nil || uint64(len(data)) < to-start {
		http.Error(w, "the store did not give those bytes", http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Length", strconv.FormatUint(to-from, 10))
	w.Write(data[from-start : to-start])
	c.count(func(s *Stats) { s.ServedBytes += int64(to - from) })
}
