package files

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

const (
	maxEntries = 100_000
	maxListing = 32 << 20
	// namesAtOnce is how many of a directory's entries are read before they are charged.
	namesAtOnce = 128
	// entryBytes is about what an entry takes in memory, beside its text.
	entryBytes = 300
)

// eachName reads a directory. It calls use within Sandbox.Call, and charge after each few names, outside it.
func (c *Calls) eachName(ctx context.Context, dir *os.File, use func(root Root, name string) error, charge func() error) (err error) {
	for more := true; more && err == nil; {
		err = c.call(ctx, "", dir.Name(), unix.O_NOFOLLOW, func(root Root, _ string) error {
			names, err := dir.Readdirnames(namesAtOnce)
			if more = len(names) == namesAtOnce; errors.Is(err, io.EOF) {
				return nil
			}
			for ; err == nil && len(names) > 0; names = names[1:] {
				err = use(root, names[0])
			}
			return err
		})
		if err == nil {
			err = charge()
		}
	}
	return err
}

// ListDir describes a directory's entries, sorted by name. They are charged to the host until ctx ends.
func (c *Calls) ListDir(ctx context.Context, req *api.PathRequest) (*api.ListDirResponse, error) {
	defer c.Sandbox.BeginCall()()
	var dir *os.File
	var fd int
	defer func() { _ = dir.Close() }()
	err := c.call(ctx, "", api.JoinPath(req.Path, req.RawPath), 0, func(root Root, name string) (err error) {
		if err := c.Sandbox.TellOfMarks("list", name, req.Target.GetKey(), req.AcceptInterrupted); err != nil {
			return err
		}
		if fd, err = root.open(name, unix.O_RDONLY|unix.O_DIRECTORY, 0); err == nil {
			dir = os.NewFile(uintptr(fd), name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	account := c.Host.names.Open()
	defer func() { context.AfterFunc(ctx, account.Close) }()
	res := &api.ListDirResponse{}
	var size, owed int
	err = c.eachName(ctx, dir, func(root Root, entry string) error {
		switch {
		case len(res.Entries) == maxEntries:
			return api.Errorf(api.LimitExceeded, "%s has more than %d entries; use a command to list it", dir.Name(), maxEntries)
		case size > maxListing:
			return api.Errorf(api.LimitExceeded, "the listing of %s is too large; use a command to list it", dir.Name())
		}
		info, err := root.describeFile(fd, entry)
		if err == nil {
			text := proto.Size(info)
			res.Entries, size, owed = append(res.Entries, info), size+text, owed+entryBytes+pieceCopies*text
		} else if !errors.Is(err, unix.ENOENT) {
			return err
		}
		return nil
	}, func() error {
		defer func() { owed = 0 }()
		return account.Take(ctx, int64(owed))
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(res.Entries, func(a, b *api.FileInfo) int {
		return strings.Compare(a.ExactName(), b.ExactName())
	})
	return res, nil
}
