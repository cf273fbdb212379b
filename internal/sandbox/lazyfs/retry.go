package lazyfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// patience is how long a read may fail before the reader is reported. The price of that is a sandbox's unsaved work,
	// so an outage of the store counts only for the client.
	patience = 3 * time.Minute
	// A damaged or missing chunk is not waited for, beyond a few tries.
	permanentPatience = 300 * time.Millisecond
	// tryTimeout bounds how long a killed reader lingers.
	tryTimeout = 15 * time.Second
)

// serve calls use with the entry of the node that req is about, through each
// open attachment in turn, until one call succeeds.
//
// It answers with an error only if no program can see it: no open attachment
// has the node, or the requester is dying, or is the client or its proxy. Others waiting for
// the same page then send requests of their own.
func (fs *filesystem) serve(req *fuse.InHeader, use func(context.Context, *node, *snapshot.Entry) error) fuse.Status {
	var failingSince, reported time.Time
	waiter := cache.Waiter{Cache: fs.chunks}
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		var failure error
		var failedFor time.Duration
		began, permanent := time.Now(), true
		// One source is nearly always enough, and a popular file has many.
		limit := 1
		if !failingSince.IsZero() {
			limit = -1
		}
		n, sources := fs.openSources(req.NodeId, limit)
		if len(sources) == 0 {
			return fuse.Status(unix.ESTALE)
		}
		for _, src := range sources {
			if failure = fs.try(req.Pid, n, src, use); failure == nil {
				return fuse.OK
			}
			fs.retries.Add(1)
			if !errors.Is(failure, chunk.ErrCorrupt) && !errors.Is(failure, blob.ErrNotFound) {
				waiter.Impatient = fs.isClient(req.Pid)
				permanent, failedFor = false, max(failedFor, waiter.Failed(failure))
			}
			if dying(req.Pid) {
				return fuse.EIO
			}
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
			continue
		}
		if failedFor > patience || permanent && time.Since(failingSince) > permanentPatience {
			if fs.isClient(req.Pid) {
				if permanent {
					fs.damage.Store(req.Pid, damage{uptime(), failure.Error()})
				}
				return fuse.EIO
			}
			if time.Since(reported) >= time.Second {
				reported = time.Now()
				fs.report(n, Stuck{PID: int(req.Pid), Message: failure.Error(), Permanent: permanent})
			}
			if isThreadOf(fs.proxyID.Load(), req.Pid) {
				return fuse.EIO
			}
		}
		time.Sleep(pause - time.Since(began)) // not after a long try, or it could miss its fetch's failure
	}
}

func (fs *filesystem) try(thread uint32, n *node, src source, use func(context.Context, *node, *snapshot.Entry) error) error {
	ctx, cancel := context.WithTimeout(cache.ForReader(context.Background(), thread), tryTimeout)
	defer cancel()
	if src.listing.fixed != nil {
		return use(ctx, n, &src.listing.fixed[src.index])
	}
	pages, err := src.listing.tree.Pages(ctx, fs.chunks)
	if err != nil {
		return err
	}
	entries, err := pages.Read(ctx, fs.chunks, int(src.page))
	if err != nil {
		return err
	}
	entry := entries[src.index] // a copy, so that a request that waits does not keep the page
	return use(ctx, n, &entry)
}

// openSources returns a node and up to limit of the sources that may be read,
// newest first.
func (fs *filesystem) openSources(id uint64, limit int) (*node, []source) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.nodes[id]
	if n == nil || n.dir != nil && n.dir.owner.users == 0 {
		return nil, nil
	}
	var open []source
	for _, src := range slices.Backward(n.sources) {
		if src.listing.open() {
			if open = append(open, src); len(open) == limit {
				break
			}
		}
	}
	return n, open
}

func (fs *filesystem) report(n *node, stuck Stuck) {
	fs.mu.Lock()
	has := map[*attachment]bool{}
	for _, src := range n.sources {
		for _, a := range src.listing.owners {
			has[a] = n.dir == nil || n.dir.owner == a
		}
	}
	for _, a := range fs.byTarget {
		if a.users > 0 && (has[a] || has[a.base]) {
			stuck.Names = append(stuck.Names, path.Join(volumes[fs.volume].name, a.name))
		}
	}
	fs.mu.Unlock()
	fs.offer(Upcall{Stuck: &stuck})
}

func (s *server) isClient(thread uint32) bool { return isThreadOf(s.clientID.Load(), thread) }

func isThreadOf(pid int64, thread uint32) bool {
	return unix.Access(fmt.Sprintf("/proc/%d/task/%d", pid, thread), unix.F_OK) == nil
}

// dying reports whether a thread will never run its program again.
func dying(thread uint32) bool {
	if thread == 0 { // outside our pid namespace
		return false
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if err != nil {
		return errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH)
	}
	for line := range bytes.Lines(status) {
		name, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":\t"))
		switch string(name) {
		case "State":
			if bytes.HasPrefix(value, []byte("Z")) || bytes.HasPrefix(value, []byte("X")) {
				return true
			}
		case "SigPnd", "ShdPnd":
			if pending, _ := strconv.ParseUint(string(value), 16, 64); pending&(1<<(unix.SIGKILL-1)) != 0 {
				return true
			}
		}
	}
	return false
}
