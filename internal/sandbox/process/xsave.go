package process

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

const (
	legacySize    = 416 // x87 and SSE, the same everywhere
	xsaveHeader   = 512
	legacyPresent = 3
	keysComponent = 9 // PKRU, which means nothing where no keys are in use
)

// An xsaveLayout says where a processor puts each component of its extended state.
type xsaveLayout struct {
	size       int
	components map[uint32]struct{ offset, size uint32 }
}

var hostXSave = sync.OnceValue(func() xsaveLayout {
	supported, size, _, _ := cpuclass.CPUID(0xd, 0)
	layout := xsaveLayout{int(size), map[uint32]struct{ offset, size uint32 }{}}
	for i := uint32(2); i < 32; i++ {
		if n, offset, _, _ := cpuclass.CPUID(0xd, i); supported>>i&1 != 0 && offset+n <= size {
			layout.components[i] = struct{ offset, size uint32 }{offset, n}
		}
	}
	return layout
})

// unpack keeps the components that are in use.
func (l xsaveLayout) unpack(area []byte) *state.Vectors {
	v := &state.Vectors{Legacy: bytes.Clone(area[:legacySize]), Components: map[uint32][]byte{}}
	inUse := le.Uint64(area[xsaveHeader:])
	for i, c := range l.components {
		if inUse>>i&1 != 0 && i != keysComponent {
			v.Components[i] = bytes.Clone(area[c.offset:][:c.size])
		}
	}
	return v
}

func (l xsaveLayout) pack(v *state.Vectors) ([]byte, error) {
	if len(v.GetLegacy()) != legacySize {
		return nil, corrupt("floating point state of %d bytes", len(v.GetLegacy()))
	}
	area := make([]byte, l.size)
	copy(area, v.Legacy)
	inUse := uint64(legacyPresent)
	for i, data := range v.Components {
		c, ok := l.components[i]
		if !ok || len(data) != int(c.size) {
			return nil, &IncompatibleError{What: fmt.Sprintf("a processor with XSAVE component %d of %d bytes", i, len(data))}
		}
		copy(area[c.offset:], data)
		inUse |= 1 << i
	}
	le.PutUint64(area[xsaveHeader:], inUse)
	return area, nil
}
