package image

import (
	"archive/tar"
	"cmp"
	"encoding/binary"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// tar --acls writes ACLs as text, with names in it. They are converted at the archive's end, by its own /etc/passwd and
// /etc/group. Those of an image's layer may lie in a chain that is stored already. There an ACL is kept only if it has
// numbers, and otherwise passed over, as container engines do with all.

var aclRecords = map[string]string{"SCHILY.acl.access": accessACL, "SCHILY.acl.default": defaultACL}

// textACLs are those that wait for the archive's end.
type textACLs struct {
	// tables has /etc/passwd and /etc/group, by the tag of the entries that they are for.
	tables  map[string][]byte
	pending map[*inode]*tar.Header
}

var accountFiles = map[string]string{"/etc/passwd": "user", "/etc/group": "group"}

func (t *textACLs) noteFile(name string, data []byte) {
	if tag := accountFiles[path.Clean("/"+name)]; tag != "" {
		t.tables[tag] = data
	}
}

// noteACLs keeps what is needed of a header that has any.
func (in *importer) noteACLs(file *inode, h *tar.Header) error {
	delete(in.acls.pending, file) // a directory may come again
	kept, size := &tar.Header{Name: strings.Clone(h.Name), Typeflag: h.Typeflag, PAXRecords: map[string]string{}}, 0
	for record, key := range aclRecords {
		text := h.PAXRecords[record]
		saysOnlyTheMode := key == accessACL && strings.Count(text, ":") == 6
		if text != "" && !saysOnlyTheMode && file.Xattrs[key] == nil {
			kept.PAXRecords[key], size = strings.Clone(text), size+2*(len(text)+bytesPerAttribute)
		}
	}
	if size == 0 {
		return nil
	}
	if in.tree.layer > 0 {
		_ = addACLs(file, kept, nil) // see above
		return nil
	}
	if in.tree.metadata += size + len(h.Name); in.tree.metadata > maxMetadata {
		return invalid("holds more than %d MiB of names and attributes", maxMetadata>>20)
	}
	in.acls.pending[file] = kept
	return in.tree.take(size + len(h.Name) + bytesPerEntry)
}

func (t *textACLs) convert() error {
	ids := map[string]string{}
	for tag, table := range t.tables {
		for _, line := range slices.Backward(strings.Split(string(table), "\n")) { // the first for a name counts
			if fields := strings.Split(line, ":"); len(fields) > 2 {
				ids[tag+":"+fields[0]] = fields[2]
			}
		}
	}
	for file, h := range t.pending {
		if err := addACLs(file, h, ids); err != nil {
			return err
		}
	}
	return nil
}

// addACLs is given a header from noteACLs. After an error the file is as it was.
func addACLs(file *inode, h *tar.Header, ids map[string]string) error {
	records := map[string]string{}
	for key, value := range file.Xattrs {
		records[xattrRecord+key] = string(value)
	}
	for key, text := range h.PAXRecords {
		value, bad := parseACL(text, ids)
		if bad != "" {
			return invalid("gives %.200q the ACL entry %.200q, which is malformed, or whose name is not in an /etc/passwd or /etc/group of its own that has at most 1 MiB and is no link; tar --xattrs keeps ACLs by number", h.Name, bad)
		}
		records[xattrRecord+key] = string(value)
	}
	checked, err := attributes(&tar.Header{Name: h.Name, Typeflag: h.Typeflag, PAXRecords: records})
	if err == nil {
		file.Xattrs = checked.Xattrs
	}
	return err
}

// parseACL returns an ACL as Linux stores it, or else an entry that it cannot read. Some tars give the id in a fourth field.
func parseACL(text string, ids map[string]string) (value []byte, bad string) {
	type entry struct {
		tag, rights uint16
		id          uint32
	}
	unnamed, named := map[string]uint16{"user": 1, "group": 4, "mask": 16, "other": 32}, map[string]uint16{"user": 2, "group": 8}
	var entries []entry
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == ',' }) {
		plain, _, _ := strings.Cut(line, "#")
		fields := append(strings.Split(strings.TrimSpace(plain), ":"), "", "", "")
		tag, name := fields[0], fields[1]
		e := entry{tag: unnamed[tag], id: math.MaxUint32}
		if name != "" {
			id, err := strconv.ParseUint(cmp.Or(ids[tag+":"+name], fields[3], name), 10, 32)
			if e.tag, e.id = named[tag], uint32(id); err != nil {
				return nil, line
			}
		}
		if e.tag == 0 || fields[2] == "" || strings.Trim(fields[2], "rwx-") != "" {
			return nil, line
		}
		for bit, letter := range "xwr" {
			if strings.ContainsRune(fields[2], letter) {
				e.rights |= 1 << bit
			}
		}
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.id, b.id)) })
	le := binary.LittleEndian
	value = le.AppendUint32(nil, 2)
	for _, e := range entries {
		value = le.AppendUint32(le.AppendUint16(le.AppendUint16(value, e.tag), e.rights), e.id)
	}
	return value, ""
}
