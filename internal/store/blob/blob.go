// Package blob keeps immutable objects in S3 or in a directory.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"time"
)

// ErrNotFound is the store's own answer that an object does not exist. It is one endpoint's, unless the call is made WithCheck.
var ErrNotFound = errors.New("object not found")

// ToEnd, as the length of a Get, asks for the rest of the object.
const ToEnd = -1

// Store holds objects under slash-separated names. A name is only ever given one content, which makes every call
// safe to repeat. Calls ride out passing faults themselves, until ctx ends or the store has been away for minutes.
type Store interface {
	// Put returns once the object is durable. Nobody ever sees a part of it. It does not keep data.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns n bytes from off, or fewer if the object ends first.
	Get(ctx context.Context, name string, off, n int64) ([]byte, error)
	// List calls fn once for each object whose name starts with prefix, in no set order, until fn fails.
	List(ctx context.Context, prefix string, fn func(Info) error) error
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
}

type checkKey struct{}

// WithCheck is for a Get of what must be there. It returns bytes for which isRight is false, or ErrNotFound, only if
// every endpoint of the store has given one or the other. If some are away, that is an outage.
func WithCheck(ctx context.Context, isRight func([]byte) bool) context.Context {
	return context.WithValue(ctx, checkKey{}, isRight)
}

type optionalKey struct{}

// Optional is for reads that can be done without, of what may have been collected meanwhile. A cache believes bad replies to those at once.
func Optional(ctx context.Context) context.Context {
	return context.WithValue(ctx, optionalKey{}, true)
}

// IsOptional reports whether ctx is from Optional.
func IsOptional(ctx context.Context) bool { return ctx.Value(optionalKey{}) != nil }

// Info describes an object.
type Info struct {
	Name     string
	Size     int64
	Modified time.Time
}

// Open opens a store, making its directory or bucket if need be. The forms of url are
//
//	/dir or file:///dir
//	s3://[KEY:SECRET@]host:port[,host:port...]/bucket[?tls=0&region=NAME&credentials=role|/FILE]
//
// Credentials that expire come from the machine's or the pod's role, or from a file in AWS's form, and are renewed.
// With neither those nor a key, they come from the AWS_* variables.
func Open(ctx context.Context, url string) (Store, error) {
	if err := CheckURL(url); err != nil {
		return nil, err
	} else if rest, ok := strings.CutPrefix(url, "s3://"); ok {
		return openS3(ctx, rest)
	}
	return openDir(strings.TrimPrefix(url, "file://"))
}

// mistypedURL matches what begins like a bucket's URL, or has a key and its secret where no path has begun.
var mistypedURL = regexp.MustCompile(`(?i)^\s*(s3:|s3//|[^./].*:.*@)`)

// CheckURL says what is wrong with the form of a store's URL. It asks no server.
func CheckURL(url string) (err error) {
	switch scheme, rest, found := strings.Cut(url, "://"); {
	case scheme != "s3" && scheme != "file" && mistypedURL.MatchString(url): // it is not quoted, as it may hold a secret
		err = errors.New("the store is neither a directory nor s3://KEY:SECRET@HOST:PORT/BUCKET; begin a directory of such a name with ./")
	case !found || scheme == "file":
	case scheme == "s3":
		_, err = parseS3(rest)
	default:
		err = fmt.Errorf("unknown kind of store %q: use a directory or s3://", scheme)
	}
	return err
}

// Replicated reports whether the store is a service of its own, as opposed to one copy on this machine.
func Replicated(s Store) bool {
	if p, ok := s.(prefixed); ok {
		return Replicated(p.store)
	}
	_, local := s.(dirStore)
	return !local
}

// Prefixed returns the part of a store that belongs to one cluster.
func Prefixed(s Store, clusterID string) Store { return prefixed{store: s, prefix: clusterID + "/"} }

type prefixed struct {
	store  Store
	prefix string
	// guarding may be nil.
	guarding *guarding
}

func (p prefixed) Put(ctx context.Context, name string, data []byte) error {
	if p.guarding != nil {
		p.guarding.compareAll(ctx, p.store)
	}
	if g := p.guarding; g != nil && (strings.HasPrefix(name, g.under) || guardsFirst(ctx) || guardsAfter(ctx)) {
		return g.put(ctx, p.store, p.prefix+name, data)
	}
	return p.store.Put(ctx, p.prefix+name, data)
}

func (p prefixed) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	return p.store.Get(ctx, p.prefix+name, off, n)
}

func (p prefixed) List(ctx context.Context, prefix string, fn func(Info) error) error {
	if p.guarding != nil && guardsFirst(ctx) { // a refusal is the answer only once every endpoint has had its turn
		ctx = WithCheck(context.WithValue(ctx, guardKey{}, p.guarding), func([]byte) bool { return true })
	}
	return p.store.List(ctx, p.prefix+prefix, func(info Info) error {
		info.Name = strings.TrimPrefix(info.Name, p.prefix)
		return fn(info)
	})
}

func (p prefixed) Delete(ctx context.Context, name string) error {
	return p.store.Delete(ctx, p.prefix+name)
}

// checkCall refuses what no store should act on. Names with a part that starts with a dot are the stores' own.
func checkCall(ctx context.Context, name string) error {
	if !fs.ValidPath(name) || strings.Contains("/"+name, "/.") {
		return fmt.Errorf("%q is not an object name", name)
	}
	return ctx.Err()
}

func checkRange(off, n int64) error {
	if off < 0 || n < ToEnd || off+n < ToEnd {
		return fmt.Errorf("cannot read %d bytes at %d", n, off)
	}
	return nil
}
