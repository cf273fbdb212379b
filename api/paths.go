package api

import (
	"cmp"
	"unicode/utf8"
)

// A path is any bytes, and a protobuf string must be UTF-8. So each path has two fields, of which one is used.

// SplitPath returns the values of a path's two fields in a request.
func SplitPath(path string) (text string, raw []byte) {
	if utf8.ValidString(path) {
		return path, nil
	}
	return "", []byte(path)
}

// JoinPath returns the path that two such fields give.
func JoinPath(text string, raw []byte) string { return cmp.Or(string(raw), text) }

// ExactName returns the name by which the file can be asked for.
func (f *FileInfo) ExactName() string { return JoinPath(f.GetName(), f.GetRawName()) }

// ExactLink returns a link's target, byte for byte.
func (f *FileInfo) ExactLink() string { return JoinPath(f.GetLink(), f.GetRawLink()) }

// OffsetRecord is described in WriteArchiveRequest.
const OffsetRecord = "FORKYARD.offset"
