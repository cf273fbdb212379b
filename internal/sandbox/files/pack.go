package files

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
)

// maxPackedBytes bounds the names that one archive holds at once.
const maxPackedBytes = 64 << 20

// A packer holds the gate for one look or one piece at a time, and never while it sends.
type packer struct {
	calls *Calls
	top   string // with no link in it
	out   *tar.Writer
	// firstNames has those of files with several, by inode.
	firstNames map[uint64]string
	held       int // the bytes of names
	charged    int // of those, to account
	account    *quota.Account
	pieceSize  int64
}

type sendWriter func([]byte) error

func (send sendWriter) Write(p []byte) (int, error) { return len(p), send(slices.Clone(p)) }

// ReadArchive sends a tar in pieces, which send may keep.
func (c *Calls) ReadArchive(ctx context.Context, req *api.PathRequest, send func([]byte) error) error {
	defer c.Sandbox.BeginCall()()
	size, giveBack := c.Host.takePieces(2, largePiece) // one is read while the other fills
	defer giveBack()
	pieces := bufio.NewWriterSize(sendWriter(send), int(size))
	p := &packer{calls: c, out: tar.NewWriter(pieces), firstNames: map[uint64]string{}, account: c.Host.packedNames.Open(), pieceSize: size}
	defer p.account.Close()
	err := c.call(ctx, "", api.JoinPath(req.Path, req.RawPath), 0, func(root Root, name string) (err error) {
		if err := c.Sandbox.TellOfMarks("pack", name, req.Target.GetKey(), req.AcceptInterrupted); err != nil {
			return err
		}
		p.top, err = root.resolve(name, 0, new(steps))
		return err
	})
	if err == nil {
		err = p.add(ctx, ".")
	}
	if err == nil {
		err = p.out.Close()
	}
	if err != nil {
		return err
	}
	return pieces.Flush()
}

func (p *packer) add(ctx context.Context, name string) error {
	whole := path.Join(p.top, name)
	if isOffDisk(whole) {
		return nil
	}
	var h *tar.Header
	var f *os.File
	var children []string
	defer func() { _ = f.Close() }()
	err := p.calls.call(ctx, "", whole, unix.O_NOFOLLOW, func(root Root, _ string) (err error) {
		h, f, err = p.open(root, whole, name)
		return err
	})
	if err == nil && h != nil && h.Typeflag == tar.TypeDir {
		children, err = p.list(ctx, f)
		_ = f.Close() // a deep tree would hold many
		f = nil
	} else if err == nil {
		err = p.charge(ctx)
	}
	if err != nil || h == nil {
		return err
	}
	if err := p.out.WriteHeader(h); err != nil {
		return err
	}
	for left := h.Size; left > 0; left -= p.pieceSize {
		piece := make([]byte, min(left, p.pieceSize))
		err := p.calls.call(ctx, "", whole, unix.O_NOFOLLOW, func(Root, string) error {
			_, err := io.ReadFull(f, piece)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return api.Errorf(api.Interrupted, "%s has shrunk while it was being read", whole)
			}
			return err
		})
		if err != nil {
			return err
		}
		if _, err := p.out.Write(piece); err != nil {
			return err
		}
	}
	for _, child := range children {
		if err := p.add(ctx, path.Join(name, child)); err != nil {
			return err
		}
		p.held -= nameCost(child)
	}
	return nil
}

func nameCost(name string) int { return len(name) + 48 }

func (p *packer) hold(name string) error {
	if p.held += nameCost(name); p.held > maxPackedBytes {
		return api.Errorf(api.LimitExceeded, "%s has too many names in its directories, or too many hard links; use a command to pack it", p.top)
	}
	return nil
}

// charge brings the account up to date. It may wait, and so must not have the gate.
func (p *packer) charge(ctx context.Context) error {
	more := int64(p.held - p.charged)
	if p.charged = p.held; more > 0 {
		return p.account.Take(ctx, more)
	}
	p.account.Return(-more)
	return nil
}

func (p *packer) list(ctx context.Context, dir *os.File) (all []string, _ error) {
	err := p.calls.eachName(ctx, dir, func(_ Root, name string) error {
		all = append(all, name)
		return p.hold(name)
	}, func() error { return p.charge(ctx) })
	slices.Sort(all)
	return all, err
}

// open returns no header for a socket or a device, and a file only for a directory or for contents.
func (p *packer) open(root Root, whole, name string) (h *tar.Header, f *os.File, err error) {
	st, target, err := root.look(whole)
	if err != nil {
		return nil, nil, err
	}
	h = &tar.Header{
		Name: name, Mode: int64(st.Mode & 0o7777), Uid: int(root.ids.Inner(st.Uid)), Gid: int(root.ids.Inner(st.Gid)),
		ModTime: time.Unix(st.Mtim.Unix()), Format: tar.FormatPAX,
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		h.Typeflag, h.Linkname = tar.TypeSymlink, target
	case unix.S_IFIFO:
		h.Typeflag = tar.TypeFifo
	case unix.S_IFDIR:
		fd, err := root.openExact(whole, unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			return nil, nil, err
		}
		h.Typeflag, f = tar.TypeDir, os.NewFile(uintptr(fd), whole)
	case unix.S_IFREG:
		if first, seen := p.firstNames[st.Ino]; seen {
			h.Typeflag, h.Linkname = tar.TypeLink, first
			break
		}
		if st.Nlink > 1 {
			p.firstNames[st.Ino] = name
			if err := p.hold(name); err != nil {
				return nil, nil, err
			}
		}
		if f, err = root.openRegular(whole, unix.O_RDONLY); err != nil {
			return nil, nil, err
		}
		h.Typeflag, h.Size = tar.TypeReg, st.Size
	default:
		return nil, nil, nil
	}
	if f != nil && err == nil {
		h.PAXRecords, err = root.xattrRecords(int(f.Fd()))
	}
	return h, f, err
}
