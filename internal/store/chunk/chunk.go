// Package chunk names bytes by their hash, and compresses them.
//
// There are two kinds of chunk, and a hash says which it names, so that no file's contents can pass for metadata.
// A leaf is plain data. A node has hashed content and an annex that says where its children are stored; the annex
// changes when chunks move, so it is outside the hash and has a checksum instead:
//
//	content length (4) | content | annex | CRC-32C of all that (4)
package chunk

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/blake3"
)

// MaxSize bounds a chunk of either kind, when it is written and when it is read.
const MaxSize = 16 << 20

// ErrCorrupt marks stored bytes that fail their hash or cannot be decoded. Trying again does not help.
var ErrCorrupt = errors.New("corrupt data")

// Hash names a chunk. It is BLAKE3, with the last bit replaced by the chunk's kind.
type Hash [32]byte

// Sum returns the name of a leaf.
func Sum(data []byte) Hash {
	h := Hash(blake3.Sum256(data))
	h[len(h)-1] &^= 1
	return h
}

func sumNode(content []byte) Hash {
	h := Sum(content)
	h[len(h)-1] |= 1
	return h
}

// IsNode reports whether h names a node rather than a leaf.
func (h Hash) IsNode() bool { return h[len(h)-1]&1 == 1 }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// JoinNode returns a node's name and bytes.
func JoinNode(content, annex []byte) (Hash, []byte) {
	data := make([]byte, 0, len(content)+len(annex)+8)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(content)))
	data = append(append(data, content...), annex...)
	return sumNode(content), binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// SplitNode undoes JoinNode. It checks neither hash nor checksum: Verify does.
func SplitNode(data []byte) (content, annex []byte, err error) {
	if len(data) < 8 || int64(binary.LittleEndian.Uint32(data)) > int64(len(data)-8) {
		return nil, nil, fmt.Errorf("%w: truncated node", ErrCorrupt)
	}
	end := 4 + binary.LittleEndian.Uint32(data)
	return data[4:end], data[end : len(data)-4], nil
}

// Verify returns ErrCorrupt unless data is the chunk that h names.
func Verify(h Hash, data []byte) error {
	if !h.IsNode() {
		if Sum(data) != h {
			return fmt.Errorf("%w: chunk %s fails its hash", ErrCorrupt, h)
		}
		return nil
	}
	content, _, err := SplitNode(data)
	if err != nil {
		return err
	}
	end := len(data) - 4
	if sumNode(content) != h || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: node %s fails its hash or checksum", ErrCorrupt, h)
	}
	return nil
}
