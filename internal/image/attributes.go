package image

import (
	"archive/tar"
	"encoding/binary"
	"regexp"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	accessACL, defaultACL = "system.posix_acl_access", "system.posix_acl_default"
	// A sandbox's disk has one block of 4 KiB for a file's extended attributes, overlayfs's own among them, of which
	// one is the path of a file that has been moved. Each takes about xattrOverhead beside its text.
	maxXattrBytes, xattrOverhead = 3500, 20
	// shortPath fits beside those.
	shortPath = 256
)

// attributes returns what a header says of a file, but for its type.
func attributes(h *tar.Header) (snapshot.Entry, error) {
	id := func(id int) uint32 {
		if id < 0 || id > maxID {
			return nobody
		}
		return uint32(id)
	}
	at := time.Unix(min(max(h.ModTime.Unix(), 0), 1<<33), int64(h.ModTime.Nanosecond()))
	e := snapshot.Entry{Mode: uint32(h.Mode & 0o7777), UID: id(h.Uid), GID: id(h.Gid), Mtime: at, Ctime: at, Atime: at}
	size := max(0, len(h.Name)-shortPath)
	for record, value := range h.PAXRecords {
		key, isXattr := strings.CutPrefix(record, xattrRecord)
		switch {
		case !isXattr:
			continue
		case key == accessACL || key == defaultACL:
			if !isACL([]byte(value)) || key == defaultACL && h.Typeflag != tar.TypeDir || h.Typeflag == tar.TypeSymlink {
				return e, invalid("gives %.200q an ACL that Linux would refuse", h.Name)
			}
		case key == "security.capability":
		case strings.HasPrefix(key, "user.") && !strings.HasPrefix(key, "user.overlay."):
			if key == "user." || h.Typeflag == tar.TypeSymlink || h.Typeflag == tar.TypeFifo { // Linux has no such attribute
				continue
			}
		default:
			continue
		}
		if size += xattrOverhead + len(key) + len(value); size > maxXattrBytes || len(key) > maxName {
			return e, invalid("gives %.200q more extended attributes than the %d bytes that a sandbox's disk has for them and a long path", h.Name, maxXattrBytes)
		}
		if e.Xattrs == nil {
			e.Xattrs = map[string][]byte{}
		}
		e.Xattrs[strings.Clone(key)] = []byte(value)
	}
	return e, nil
}

// aclTags has a letter for each kind of entry: the owner, a user, the file's group, a group, the mask and others.
var aclTags = map[uint16]byte{1: 'U', 2: 'u', 4: 'G', 8: 'g', 16: 'M', 32: 'O'}

var aclOrder = regexp.MustCompile(`^U(G|u*Gg*M)O$`)

// isACL makes the checks that the kernel would when the file is first changed.
func isACL(value []byte) bool {
	le := binary.LittleEndian
	if len(value)%8 != 4 || le.Uint32(value) != 2 {
		return false
	}
	var tags []byte
	for entry := value[4:]; len(entry) > 0; entry = entry[8:] {
		tag := aclTags[le.Uint16(entry)]
		if le.Uint16(entry[2:]) > 7 || (tag == 'u' || tag == 'g') && le.Uint32(entry[4:]) > maxID {
			return false
		}
		tags = append(tags, tag)
	}
	return aclOrder.Match(tags)
}
