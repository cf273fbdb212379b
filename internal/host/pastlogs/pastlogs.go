// Package pastlogs keeps the command logs of the sandboxes that have left a host, in two files that take turns.
//
// Invariants:
//   - Add never waits. A log is dropped if the disk is slow, full or failing.
//   - Only Run's goroutine touches the files and the index, so a search sees every log that was added before it.
package pastlogs

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

const (
	// A file ends at either of these.
	fileBytes, fileLogs = 64 << 20, 32 << 10
	// A log is stored after its length and its CRC-32.
	headerBytes = 8
	maxLogBytes = 4 << 20
	queueLength = 1024
)

var le = binary.LittleEndian

// A Shelf is safe for concurrent use.
type Shelf struct {
	cluster  string
	dir      string
	mostLogs int
	work     chan func()
	seed     maphash.Seed
	// These are nil until they are first needed.
	older, newer *file
}

type file struct {
	*os.File
	size  int64
	index []place
}

// A place is where a log is. labels has one bit set for each of its sandbox's.
type place struct {
	sandbox, labels uint64
	offset          int64
}

// New returns one that does nothing until Run.
func New(dir, cluster string) *Shelf {
	return &Shelf{dir: dir, cluster: cluster, mostLogs: fileLogs, work: make(chan func(), queueLength), seed: maphash.MakeSeed()}
}

// Run serves the shelf until ctx ends.
func (s *Shelf) Run(ctx context.Context) {
	defer s.close()
	for {
		select {
		case do := <-s.work:
			do()
		case <-ctx.Done():
			return
		}
	}
}

// Add takes a log whose entries come apart from it, as an encoded api.CommandLog.
func (s *Shelf) Add(about *api.PastLog, log []byte) {
	select {
	case s.work <- func() {
		if err := s.add(about, log); err != nil {
			slog.Debug("a sandbox's log is not kept", "sandbox", about.Sandbox, "error", err)
		}
	}:
	default:
	}
}

// Find returns a sandbox's logs, or else those of destroyed sandboxes with the labels, latest first.
func (s *Shelf) Find(ctx context.Context, req *api.PastLogsRequest) ([]*api.PastLog, error) {
	var found []*api.PastLog
	done := make(chan error, 1)
	search := func() {
		var err error
		found, err = s.find(ctx, req)
		done <- err
	}
	for work := s.work; ; work = nil {
		select {
		case work <- search:
		case err := <-done:
			return found, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Shelf) path(name string) string { return filepath.Join(s.dir, name) }

// dropForeign removes the logs of another cluster, which the host has served before.
func (s *Shelf) dropForeign() error {
	owner, _ := os.ReadFile(s.path("cluster")) // afa1f0ce has left none
	if len(owner) > 0 && string(owner) != s.cluster {
		if err := errors.Join(os.RemoveAll(s.path("older")), os.RemoveAll(s.path("newer"))); err != nil {
			return err
		}
	} else if len(owner) > 0 {
		return nil
	}
	return errors.Join(os.MkdirAll(s.dir, 0o700), os.WriteFile(s.path("cluster"), []byte(s.cluster), 0o600))
}

func (s *Shelf) open() (err error) {
	if s.older == nil {
		if err := s.dropForeign(); err != nil {
			return err
		}
		s.older, err = s.openFile("older")
	}
	if s.newer == nil && err == nil {
		s.newer, err = s.openFile("newer")
	}
	return err
}

// openFile takes the first damaged log for the file's end.
func (s *Shelf) openFile(name string) (*file, error) {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	opened, err := os.OpenFile(s.path(name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for f, r := (&file{File: opened}), bufio.NewReader(opened); ; {
		log, size, ok := read(r)
		if !ok {
			return f, nil
		}
		s.note(f, log, size)
	}
}

func (s *Shelf) close() {
	for _, f := range []*file{s.older, s.newer} {
		if f != nil {
			_ = f.Close() // each log is checked when it is read
		}
	}
	s.older, s.newer = nil, nil
}

func read(r io.Reader) (log *api.PastLog, size int, ok bool) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil || le.Uint32(header[:])-1 >= maxLogBytes {
		return nil, 0, false
	}
	data, log := make([]byte, le.Uint32(header[:])), new(api.PastLog)
	_, err := io.ReadFull(r, data)
	return log, headerBytes + len(data), err == nil && crc32.ChecksumIEEE(data) == le.Uint32(header[4:]) && proto.Unmarshal(data, log) == nil
}

func (s *Shelf) note(f *file, log *api.PastLog, size int) {
	f.index = append(f.index, place{maphash.String(s.seed, log.Sandbox), s.bits(log.Labels), f.size})
	f.size += int64(size)
}

func (s *Shelf) bits(labels map[string]string) (bits uint64) {
	for name, value := range labels {
		bits |= 1 << (maphash.String(s.seed, name+"\x00"+value) % 64)
	}
	return bits
}

func (s *Shelf) add(about *api.PastLog, log []byte) error {
	err := s.open()
	if err == nil && (s.newer.size >= fileBytes || len(s.newer.index) >= s.mostLogs) {
		if err = os.Rename(s.path("newer"), s.path("older")); err == nil {
			err, s.older, s.newer = s.older.Close(), s.newer, nil
		} else {
			s.close() // somebody may have removed them
		}
		err = errors.Join(err, s.open())
	}
	if err != nil {
		return err
	}
	about.Log = new(api.CommandLog)
	about.Log.ProtoReflect().SetUnknown(log) // which is written as it is
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, headerBytes), about)
	if err != nil || len(data) > maxLogBytes {
		return err
	}
	le.PutUint32(data, uint32(len(data)-headerBytes))
	le.PutUint32(data[4:], crc32.ChecksumIEEE(data[headerBytes:]))
	if _, err = s.newer.WriteAt(data, s.newer.size); err == nil {
		s.note(s.newer, about, len(data))
	}
	return err
}

func (s *Shelf) find(ctx context.Context, req *api.PastLogsRequest) (found []*api.PastLog, err error) {
	if err := s.open(); err != nil {
		return nil, err
	}
	sandbox, labels := maphash.String(s.seed, req.Sandbox), s.bits(req.Labels)
	for _, f := range []*file{s.newer, s.older} {
		for _, at := range slices.Backward(f.index) {
			if req.Sandbox != "" && at.sandbox != sandbox || at.labels&labels != labels {
				continue
			}
			if len(found) >= int(req.Limit) && !req.Accounts || ctx.Err() != nil {
				return found, ctx.Err()
			}
			if log, _, ok := read(io.NewSectionReader(f, at.offset, f.size-at.offset)); ok && matches(log, req) {
				if req.Accounts {
					log = Abridge(log, req.By)
				}
				found = append(found, log)
			}
		}
	}
	return found, nil
}

func matches(log *api.PastLog, req *api.PastLogsRequest) bool {
	return HasLabels(log.Labels, req.Labels) && (log.Sandbox == req.Sandbox || req.Sandbox == "" && (log.Last || req.Accounts))
}

// HasLabels reports whether labels has all that are wanted.
func HasLabels(labels, wanted map[string]string) bool {
	for name, value := range wanted {
		if got, has := labels[name]; !has || got != value {
			return false
		}
	}
	return true
}

// Abridge returns what a report needs of a log.
func Abridge(log *api.PastLog, by string) *api.PastLog {
	short := &api.PastLog{Sandbox: log.Sandbox, Generation: log.Generation, Epoch: log.Epoch, Account: log.Account}
	if value, has := log.Labels[by]; has {
		short.Labels = map[string]string{by: value}
	}
	return short
}
