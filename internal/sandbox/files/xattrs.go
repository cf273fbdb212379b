package files

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// These are the extended attributes that an archive carries, with the sandbox's own ids in them.

const (
	xattrRecord     = "SCHILY.xattr."
	capabilityXattr = "security.capability"
	// A capability's third revision adds its root's id to the second.
	capabilitySize, capabilityRevision = 20, 3
)

func isACL(key string) bool {
	return key == "system.posix_acl_access" || key == "system.posix_acl_default"
}

// isCopiedXattr allows those that the sandbox's root could set.
func isCopiedXattr(key string) bool {
	return key == capabilityXattr || isACL(key) || strings.HasPrefix(key, "user.") && !strings.HasPrefix(key, "user.overlay.")
}

func (root Root) outerXattr(key string, value []byte) []byte {
	if key == capabilityXattr && len(value) >= capabilitySize {
		value = binary.LittleEndian.AppendUint32(value[:capabilitySize], root.ids.Outer(0))
		value[capabilityRevision] = 3
	}
	return mapACL(key, value, root.ids.Outer)
}

func (root Root) innerXattr(key string, value []byte) []byte {
	if key == capabilityXattr && len(value) >= capabilitySize {
		value = value[:capabilitySize]
		value[capabilityRevision] = 2
	}
	return mapACL(key, value, root.ids.Inner)
}

// mapACL changes the ids of an ACL's named users and groups.
func mapACL(key string, value []byte, mapID func(uint32) uint32) []byte {
	const headerSize, entrySize, namedUser, namedGroup = 4, 8, 2, 8
	if !isACL(key) || len(value)%entrySize != headerSize {
		return value
	}
	for entry := range slices.Chunk(value[headerSize:], entrySize) {
		if entry[0] == namedUser || entry[0] == namedGroup {
			binary.LittleEndian.PutUint32(entry[4:], mapID(binary.LittleEndian.Uint32(entry[4:])))
		}
	}
	return value
}

// xattrRecords returns those of an open file as PAX records.
func (root Root) xattrRecords(fd int) (map[string]string, error) {
	size, err := unix.Flistxattr(fd, nil)
	if size <= 0 || err != nil {
		return nil, nil // a tree without any does not answer
	}
	buffer := make([]byte, 64<<10)
	if size, err = unix.Flistxattr(fd, buffer); err != nil {
		return nil, err
	}
	records := map[string]string{}
	for key := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if !isCopiedXattr(key) {
			continue
		}
		if size, err = unix.Fgetxattr(fd, key, buffer); err != nil {
			return nil, err
		}
		records[xattrRecord+key] = string(root.innerXattr(key, buffer[:size]))
	}
	return records, nil
}
