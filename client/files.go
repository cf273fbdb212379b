package client

import (
	"bytes"
	"context"
	"io"

	"github.com/forkyard/forkyard/api"
)

// writeSize is well within what one WriteFile call may carry.
const writeSize = 4 << 20

// Read returns a whole file.
func (s *Sandbox) Read(ctx context.Context, path string) ([]byte, error) {
	var data bytes.Buffer
	err := s.Download(ctx, path, &data)
	return data.Bytes(), err
}

// Download copies a file to w, carrying on from where a cut stream stopped. If what w has is no longer the file's
// beginning by then, it is Interrupted. So it is, once, if a fault has harmed a background job, but for AcceptInterrupted.
func (s *Sandbox) Download(ctx context.Context, path string, w io.Writer) error {
	return s.download(ctx, path, w, s.client.acceptsInterrupted)
}

// DownloadResult is Download for a file that may be scored, whatever the client accepts.
func (s *Sandbox) DownloadResult(ctx context.Context, path string, w io.Writer) error {
	return s.download(ctx, path, w, false)
}

func (s *Sandbox) download(ctx context.Context, path string, w io.Writer, accept bool) error {
	target, out, checksum := s.Target(), tap{to: w}, uint32(0)
	name, raw := api.SplitPath(path)
	out.sum = sums{ignored: s.client.replayIgnores, most: longestSearchedRead}
	err := s.retry(ctx, func(ctx context.Context, progressed func()) error {
		stream, err := s.client.Guest.ReadFile(ctx, &api.ReadFileRequest{
			Target: target, Path: name, RawPath: raw, Offset: out.offset, Received: out.offset, Checksum: checksum, AcceptInterrupted: accept,
		})
		if err != nil {
			return err
		}
		return receive(stream, func(res *api.ReadFileResponse) error {
			if len(res.Data) > 0 { // a repeat sends empty pieces while it checks what we have
				progressed()
			}
			s.observe(res.Generation)
			target.Generation = max(target.Generation, res.Generation)
			checksum = res.Checksum
			if s.history != nil {
				out.sum.add(res.Data)
			}
			return out.write(res.Data)
		})
	})
	s.noteRead("ReadFile "+path, out.sum.final(), err, func(ctx context.Context, s *Sandbox) error { return s.download(ctx, path, io.Discard, accept) })
	return err
}

// Write creates or replaces a file, and its parents as needed.
func (s *Sandbox) Write(ctx context.Context, path string, data []byte) error {
	return s.Upload(ctx, path, bytes.NewReader(data), 0)
}

// Upload is Write from a reader. Mode zero means 0644.
func (s *Sandbox) Upload(ctx context.Context, path string, r io.Reader, mode uint32) error {
	return s.UploadFile(ctx, File{Path: path, Mode: mode}, r)
}

// File is where an upload goes. api.WriteFileRequest describes the fields.
type File struct {
	Path, User string
	Mode       uint32
	Chown      bool
	Metadata   map[string]string
}

// UploadFile is Upload with an owner and metadata.
func (s *Sandbox) UploadFile(ctx context.Context, file File, r io.Reader) error {
	path, raw := api.SplitPath(file.Path)
	var last *api.GuestResponse
	for offset := uint64(0); ; {
		var piece bytes.Buffer
		n, err := io.CopyN(&piece, r, writeSize)
		if err != nil && err != io.EOF { // an error that only wraps it is a failure
			return err
		}
		if n > 0 || offset == 0 {
			req := &api.WriteFileRequest{
				Target: s.targetAfter(last), Path: path, RawPath: raw, User: file.User, Mode: file.Mode, Metadata: file.Metadata,
				Data: piece.Bytes(), Offset: offset, Keep: offset > 0, Chown: file.Chown,
			}
			if last, err = changeCall(ctx, s, s.client.Guest.WriteFile, req); err != nil {
				return err
			}
		}
		if n < writeSize {
			return nil
		}
		offset += writeSize
	}
}

// Stat describes a path, without following a link.
func (s *Sandbox) Stat(ctx context.Context, path string) (*api.FileInfo, error) {
	return s.stat(ctx, path, s.client.acceptsInterrupted)
}

func (s *Sandbox) stat(ctx context.Context, path string, accept bool) (*api.FileInfo, error) {
	req := s.pathRequest(path)
	req.AcceptInterrupted = accept
	res, err := guestCall(ctx, s, s.client.Guest.Stat, req)
	s.noteRead("Stat "+path, summarize(res.GetInfo()), err, func(ctx context.Context, s *Sandbox) error {
		_, err := s.stat(ctx, path, accept)
		return err
	})
	return res.GetInfo(), err
}

// ListDir describes what is in a directory.
func (s *Sandbox) ListDir(ctx context.Context, path string) ([]*api.FileInfo, error) {
	res, err := guestCall(ctx, s, s.client.Guest.ListDir, s.pathRequest(path))
	if s.history != nil {
		s.noteRead("ListDir "+path, summarize(res.GetEntries()...), err, func(ctx context.Context, s *Sandbox) error {
			_, err := s.ListDir(ctx, path)
			return err
		})
	}
	return res.GetEntries(), err
}

// MakeDir creates a directory.
func (s *Sandbox) MakeDir(ctx context.Context, path string) error {
	_, err := changeCall(ctx, s, s.client.Guest.MakeDir, s.pathRequest(path))
	return err
}

// Remove deletes a file or a directory.
func (s *Sandbox) Remove(ctx context.Context, path string) error {
	_, err := changeCall(ctx, s, s.client.Guest.Remove, s.pathRequest(path))
	return err
}

// Move renames a file or a directory.
func (s *Sandbox) Move(ctx context.Context, from, to string) error {
	req := &api.MoveRequest{Target: s.Target()}
	req.From, req.RawFrom = api.SplitPath(from)
	req.To, req.RawTo = api.SplitPath(to)
	_, err := changeCall(ctx, s, s.client.Guest.Move, req)
	return err
}

func (s *Sandbox) pathRequest(path string) *api.PathRequest {
	req := &api.PathRequest{Target: s.Target(), AcceptInterrupted: s.client.acceptsInterrupted}
	req.Path, req.RawPath = api.SplitPath(path)
	return req
}
