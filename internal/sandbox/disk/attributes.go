package disk

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// overlayPrefix starts the extended attributes that overlayfs keeps for itself.
// A sandbox can neither see nor set them.
const overlayPrefix = "trusted.overlay."

// marks are what overlayfs has noted on a file of the upper layer.
type marks struct {
	copied   bool   // it stands for a file of the lower tree
	metacopy bool   // and its contents are still down there
	opaque   bool   // a directory hides what is below it
	redirect string // where it was in the lower tree: a name in its parent's, or a path from "/"
	nlink    string // the number of its names, as "U+1" or "L-1": relative to the upper or lower file's
}

// entryOf returns the attributes in st, without a name.
func entryOf(st *unix.Stat_t) snapshot.Entry {
	when := func(t unix.Timespec) time.Time { return time.Unix(t.Sec, t.Nsec).UTC() }
	return snapshot.Entry{
		Mode: st.Mode, UID: st.Uid, GID: st.Gid, Ino: st.Ino, Nlink: uint32(st.Nlink), Rdev: st.Rdev,
		Atime: when(st.Atim), Mtime: when(st.Mtim), Ctime: when(st.Ctim),
	}
}

// readXattrs reads the extended attributes of name in dir, following no link, or those of dir itself if name is empty.
func readXattrs(dir int, name string) (own map[string][]byte, m marks, err error) {
	list := func(buf []byte) (int, error) { return unix.Flistxattr(dir, buf) }
	get := func(key string, buf []byte) (int, error) { return unix.Fgetxattr(dir, key, buf) }
	if name != "" {
		path := fdPath(dir) + "/" + name
		list = func(buf []byte) (int, error) { return unix.Llistxattr(path, buf) }
		get = func(key string, buf []byte) (int, error) { return unix.Lgetxattr(path, key, buf) }
	}
	keys, err := readSized(list)
	if err != nil || len(keys) == 0 {
		return nil, m, err
	}
	for key := range strings.SplitSeq(string(keys[:len(keys)-1]), "\x00") {
		value, err := readSized(func(buf []byte) (int, error) { return get(key, buf) })
		if err != nil {
			return nil, m, err
		}
		mark, isMark := strings.CutPrefix(key, overlayPrefix)
		switch {
		case !isMark:
			if own == nil {
				own = make(map[string][]byte)
			}
			own[key] = bytes.Clone(value)
		case mark == "origin":
			m.copied = true
		case mark == "metacopy":
			m.metacopy = true
		case mark == "opaque":
			m.opaque = string(value) == "y"
		case mark == "redirect":
			m.redirect = string(value)
		case mark == "nlink":
			m.nlink = string(value)
		}
	}
	return own, m, nil
}

func readSized(read func([]byte) (int, error)) ([]byte, error) {
	const usual, most = 256, 64 << 10
	buf := make([]byte, usual)
	n, err := read(buf)
	if errors.Is(err, unix.ERANGE) {
		buf = make([]byte, most)
		n, err = read(buf)
	}
	if err != nil {
		return nil, err
	}
	return buf[:n], nil
}

// setAttributes gives the directory at path all of e that can be set.
func setAttributes(path string, e snapshot.Entry) error {
	errs := []error{unix.Chown(path, int(e.UID), int(e.GID)), unix.Chmod(path, e.Mode&^unix.S_IFMT)}
	for key, value := range e.Xattrs {
		if !strings.HasPrefix(key, overlayPrefix) {
			errs = append(errs, unix.Setxattr(path, key, value, 0))
		}
	}
	spec := func(t time.Time) unix.Timespec { return unix.Timespec{Sec: t.Unix(), Nsec: int64(t.Nanosecond())} }
	return errors.Join(append(errs, unix.UtimesNano(path, []unix.Timespec{spec(e.Atime), spec(e.Mtime)}))...)
}
