package client

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"

	"github.com/forkyard/forkyard/api"
)

// maxArchiveEntries keeps one call short, as no snapshot can begin during it.
const maxArchiveEntries = 1024

// Place says where an archive is unpacked, and how. api.WriteArchiveRequest describes the fields.
type Place struct {
	Path, User string
	KeepOwners bool
	Links      api.WriteArchiveRequest_Links
}

// An AddFunc adds an entry to an archive. Only a regular file has content.
type AddFunc func(h *tar.Header, content io.Reader) error

// WriteArchive unpacks the entries that fill adds, in their order.
func (s *Sandbox) WriteArchive(ctx context.Context, to Place, fill func(AddFunc) error) error {
	var last *api.GuestResponse
	w := &archiveWriter{send: func(piece []byte) (err error) {
		last, err = changeCall(ctx, s, s.client.Guest.WriteArchive, &api.WriteArchiveRequest{
			Target: s.targetAfter(last), Path: []byte(to.Path), Tar: piece, User: to.User, KeepOwners: to.KeepOwners, Links: to.Links,
		})
		return api.OlderRelease(err)
	}}
	var dirs archiveDirs
	err := fill(func(h *tar.Header, content io.Reader) error {
		dirs.note(h)
		return w.add(*h, content)
	})
	for _, dir := range slices.Backward(dirs.standing()) { // for their times
		if err == nil {
			err = w.add(dir, nil)
		}
	}
	if err != nil {
		return err
	}
	return w.flush()
}

// archiveDirs has an archive's directories, in their order.
type archiveDirs struct {
	all []tar.Header
	// last has, by name, the place in all of its last entry. replaced has how long all was when something else last took that name.
	last, replaced map[string]int
}

func (d *archiveDirs) note(h *tar.Header) {
	name := path.Join("/", h.Name)
	if d.last == nil {
		d.last, d.replaced = map[string]int{}, map[string]int{}
	}
	if h.Typeflag == tar.TypeDir {
		d.last[name], d.all = len(d.all), append(d.all, *h)
	} else if _, was := d.last[name]; was {
		d.replaced[name] = len(d.all)
	}
}

// standing leaves out those that a later entry has replaced.
func (d *archiveDirs) standing() (dirs []tar.Header) {
	for i, h := range d.all {
		name := path.Join("/", h.Name)
		stands := d.last[name] == i
		for ; stands && name != "/"; name = path.Dir(name) {
			stands = d.replaced[name] <= i
		}
		if stands {
			dirs = append(dirs, h)
		}
	}
	return dirs
}

// An archiveWriter cuts entries into whole archives that each fit one call.
type archiveWriter struct {
	send    func([]byte) error
	piece   *bytes.Buffer
	tar     *tar.Writer // nil while there is no piece
	entries int
}

func (w *archiveWriter) add(h tar.Header, content io.Reader) error {
	h.Format = tar.FormatPAX
	for offset, size := int64(0), h.Size; offset == 0 || offset < size; offset += writeSize {
		h.Size = min(size-offset, writeSize)
		if w.tar != nil && (int64(w.piece.Len())+h.Size > writeSize || w.entries == maxArchiveEntries) {
			if err := w.flush(); err != nil {
				return err
			}
		}
		if w.tar == nil {
			w.piece, w.entries = &bytes.Buffer{}, 0
			w.tar = tar.NewWriter(w.piece)
		}
		if offset > 0 {
			records := map[string]string{}
			maps.Copy(records, h.PAXRecords)
			records[api.OffsetRecord], h.PAXRecords = strconv.FormatInt(offset, 10), records
		}
		w.entries++
		if err := w.tar.WriteHeader(&h); err != nil {
			return err
		}
		if _, err := io.CopyN(w.tar, content, h.Size); err != nil {
			return api.Errorf(api.Invalid, "reading %s, which had %d bytes: %v", h.Name, size, err)
		}
	}
	return nil
}

func (w *archiveWriter) flush() error {
	if w.tar == nil {
		return nil
	}
	if err := w.tar.Close(); err != nil {
		return err
	}
	w.tar = nil
	return w.send(w.piece.Bytes())
}

// ReadArchive writes a tar of a path to w, as Guest.ReadArchive describes.
func (s *Sandbox) ReadArchive(ctx context.Context, path string, w io.Writer) error {
	req := s.pathRequest(path)
	out := tap{to: w}
	err := s.retry(ctx, func(ctx context.Context, _ func()) error {
		if out.offset > 0 {
			return api.Errorf(api.Interrupted, "the read of %s was cut; read it again", path)
		}
		stream, err := s.client.Guest.ReadArchive(ctx, req)
		if err != nil {
			return err
		}
		return receive(stream, func(res *api.ReadFileResponse) error {
			s.observe(res.Generation)
			return out.write(res.Data)
		})
	})
	s.noteRead("ReadArchive "+path, checksum{}, err, nil) // it has the files' times
	return api.OlderRelease(err)
}
