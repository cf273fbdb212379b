package image

import (
	"context"
	"errors"
	"regexp"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A chain is an image's layers from the lowest up to some one, and its id is a hash of their digests. A cluster
// keeps what chains have made as snapshots, so an image that begins with a known one sends only the rest.
// The result has the same digest either way.

// LabelChain is on the snapshot of a chain. Its value is the chain's id.
const LabelChain = "forkyard.layers"

const (
	// Keeping a chain writes the whole tree again, so one that adds less than this is fetched again instead.
	leastChainBytes = 1 << 20
	maxChains       = 64
)

var chainID = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Stored reports whether the cluster has a chain. A nil one has none.
type Stored func(chain string) bool

// count returns how many of an image's layers, given the chain of each, need not be sent.
func (stored Stored) count(chains []string) int {
	n := len(chains)
	for n > 0 && (stored == nil || !stored(chains[n-1])) {
		n--
	}
	return n
}

// Chains is where an import finds a chain, and leaves new ones.
type Chains interface {
	Open(ctx context.Context, chain string) (snapshot.Reader, snapshot.Tree, error)
	Keep(chain string, root snapshot.Root)
}

func (in *importer) startFrom(ctx context.Context, chain string) error {
	if in.chains == nil || in.tree.entries > 0 || in.tree.layer > 0 {
		return invalid("names stored layers where there can be none")
	}
	reader, files, err := in.chains.Open(ctx, chain)
	if err != nil {
		return err
	}
	return in.tree.load(ctx, reader, in.tree.root, files, map[uint64]*inode{})
}

func (in *importer) keep(ctx context.Context, chain string) error {
	if !chainID.MatchString(chain) {
		return invalid("gives its layers the impossible id %.80q", chain)
	}
	if in.chains == nil || in.bytes-in.keptBytes < leastChainBytes || in.keptChains == maxChains {
		return nil
	}
	if in.storing.Wait(); in.storeFailed.Load() {
		return errors.New("a file was not stored") // ImportChained says why
	}
	root, err := in.write(ctx)
	if err != nil {
		return err
	}
	in.chains.Keep(chain, root)
	in.keptChains++
	in.keptBytes = in.bytes
	return nil
}

// load fills dir with a tree that an import has stored. linked has the files with several names, by inode number.
func (t *tree) load(ctx context.Context, r snapshot.Reader, dir *inode, files snapshot.Tree, linked map[uint64]*inode) error {
	pages, err := files.Pages(ctx, r)
	if err != nil {
		return err
	}
	return pages.Each(ctx, r, func(entry *snapshot.Entry) error {
		n := linked[entry.Ino]
		if n == nil {
			n = &inode{Entry: *entry}
			n.Name, n.Dir = "", snapshot.Tree{}
		}
		if err := t.put(dir, entry.Name, n); err != nil {
			return err
		}
		if n.isDir() {
			return t.load(ctx, r, n, entry.Dir, linked)
		}
		if entry.Nlink > 1 {
			linked[entry.Ino] = n
		}
		return nil
	})
}
