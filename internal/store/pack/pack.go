// Package pack writes chunks into packs, and says where a chunk lies.
//
// A pack has no index: whoever refers to a chunk carries its location. Pack names are never reused.
// A stored pack is a header followed by records (see chunk.Encode), and never changes. A scratch pack is a local,
// unsynced file of records, which a capture writes quickly and which lives only as long as its host's processes.
package pack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

// Prefix starts the object name of every stored pack.
const Prefix = "packs/"

// UploadID names an upload, and through it the packs that it writes.
type UploadID [12]byte

// NewUploadID returns a random id.
func NewUploadID() UploadID {
	var u UploadID
	_, _ = rand.Read(u[:]) // never fails
	return u
}

func (u UploadID) String() string { return hex.EncodeToString(u[:]) }

// IDSize is the length of ID.Bytes.
const IDSize = 16

// The top bits of ID.Seq say what kind of pack it is, so that a reader needs to ask nobody.
const (
	scratchBit = 1 << 31
	sharedBit  = 1 << 30
)

// ID names a pack.
type ID struct {
	Upload UploadID
	Seq    uint32
}

// IsScratch reports whether the pack is a local file that is not in the store.
func (id ID) IsScratch() bool { return id.Seq&scratchBit != 0 }

// IsShared reports whether the pack's writer expected many hosts to want it.
func (id ID) IsShared() bool { return id.Seq&sharedBit != 0 }

// Compare orders ids as their bytes and their names are ordered.
func (id ID) Compare(other ID) int {
	return cmp.Or(bytes.Compare(id.Upload[:], other.Upload[:]), cmp.Compare(id.Seq, other.Seq))
}

// Append adds the id's IDSize bytes to b.
func (id ID) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, id.Upload[:]...), id.Seq)
}

// Bytes returns the id's IDSize bytes.
func (id ID) Bytes() []byte { return id.Append(make([]byte, 0, IDSize)) }

// FromBytes undoes ID.Bytes.
func FromBytes(b []byte) (ID, error) {
	if len(b) != IDSize {
		return ID{}, fmt.Errorf("%w: a pack id of %d bytes", chunk.ErrCorrupt, len(b))
	}
	return ID{UploadID(b), binary.BigEndian.Uint32(b[len(UploadID{}):])}, nil
}

// FileName is the pack's name in a local directory.
func (id ID) FileName() string { return hex.EncodeToString(id.Bytes()) }

// String is the pack's name in the store.
func (id ID) String() string { return Prefix + id.FileName() }

// Parse undoes ID.String.
func Parse(name string) (ID, error) {
	b, _ := hex.DecodeString(name[min(len(Prefix), len(name)):]) // judged by the round trip below
	id, err := FromBytes(b)
	if err != nil || id.String() != name {
		return ID{}, fmt.Errorf("%q is not the name of a pack", name)
	}
	return id, nil
}

// Location says where one copy of a chunk lies.
type Location struct {
	Pack           ID
	Offset, Length uint32
	// Lead counts the bytes just before Offset that a reader of this chunk will want next: a node's descendants.
	Lead uint32
}

// Ref is all that it takes to read a chunk and check it.
type Ref struct {
	Hash chunk.Hash
	Location
}

// Sink stores chunks. It is safe for concurrent use, and does not keep data after Add returns.
type Sink interface {
	Add(ctx context.Context, hash chunk.Hash, data []byte) (Location, error)
}

func checkSize(data []byte) error {
	if len(data) == 0 || len(data) > chunk.MaxSize {
		return fmt.Errorf("cannot store a chunk of %d bytes", len(data))
	}
	return nil
}
