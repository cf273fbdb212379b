package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
)

// ProbeTimeout is how long a store may be silent for a probe before it counts as unreachable.
const ProbeTimeout = 10 * time.Second

// probeNames is how many names a probe tries. Each lies on other disks, and one disk that is slow is no outage.
const probeNames = 4

// Probe returns nil if the store answers. It asks for objects that never exist: for one, and for more while it has no answer.
func Probe(ctx context.Context, store Store) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, probeNames)
	for asked := 1; ; asked++ {
		go func() {
			_, err := probe(ctx, store, "probe-"+rand.Text())
			results <- err
		}()
		var next <-chan time.Time
		if asked < probeNames {
			next = time.After(tryTimeout / 2)
		}
		select {
		case err := <-results:
			return err
		case <-next:
		}
	}
}

// ProbeFor is Probe for an object that seldom exists. It returns the object's first bytes, if it does and they arrive in time.
func ProbeFor(ctx context.Context, store Store, name string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answersOthers atomic.Bool
	defer time.AfterFunc(ProbeTimeout/2, func() { answersOthers.Store(Probe(ctx, store) == nil) }).Stop()
	data, err := probe(ctx, store, name)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && answersOthers.Load() {
		return nil, nil
	}
	return data, err
}

func probe(ctx context.Context, store Store, name string) ([]byte, error) {
	if s, _ := bucketOf(store); s == nil { // only a bucket counts its own silence
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, ProbeTimeout)
		defer cancel()
	}
	data, err := store.Get(asProbe(ctx), name, 0, 256)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return data, err
}

type probeKey struct{}

// asProbe marks a call that may be silent for only ProbeTimeout. It passes the throttle, as a long queue is no outage.
func asProbe(ctx context.Context) context.Context { return context.WithValue(ctx, probeKey{}, true) }

func isProbe(ctx context.Context) bool { return ctx.Value(probeKey{}) != nil }

// Refusal returns the store's own word for why it refused a call, such as ExpiredToken, or "" if err is no refusal.
func Refusal(err error) string {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return reply.Code
}

// IsDenied reports whether err is the store's answer that the caller may not do that.
func IsDenied(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return reply.StatusCode == http.StatusForbidden || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// IsFull reports whether err is the store's answer that its disks, or the bucket's quota, have no room.
func IsFull(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return reply.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(reply.Code, "QuotaExceeded") ||
		errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ProbeWrite returns nil if the store takes an object of that size. Some limit how often one is written, so each writer has its own.
func ProbeWrite(ctx context.Context, store Store, writer string, size int) error {
	name := "write-probe-" + url.PathEscape(writer)
	err := store.Put(asProbe(ctx), name, make([]byte, size))
	if err != nil {
		return err
	}
	remove := func() { _ = store.Delete(asProbe(ctx), name) } // or else the next probe does
	if s, _ := bucketOf(store); s != nil && s.limitsNames {
		time.AfterFunc(tryTimeout, remove)
	} else {
		remove()
	}
	return nil
}

// Names lists the objects under a prefix that has few.
func Names(ctx context.Context, store Store, prefix string) (names []string, err error) {
	err = store.List(ctx, prefix, func(info Info) error {
		names = append(names, info.Name)
		return nil
	})
	return names, err
}
