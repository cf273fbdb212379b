package process

import (
	"bytes"
	"errors"
	"testing"
)

// Intel leaves room for MPX before the AVX-512 state, and AMD does not.
func TestVectorsMoveBetweenLayouts(t *testing.T) {
	type components = map[uint32]struct{ offset, size uint32 }
	intel := xsaveLayout{2696, components{2: {576, 256}, 5: {1088, 64}, 6: {1152, 512}}}
	amd := xsaveLayout{2440, components{2: {576, 256}, 5: {832, 64}, 6: {896, 512}}}
	area, masks := make([]byte, intel.size), bytes.Repeat([]byte{7}, 64)
	area[160], area[xsaveHeader] = 9, 1<<5|legacyPresent
	copy(area[1088:], masks)
	moved, err := amd.pack(intel.unpack(area))
	check(t, err)
	if len(moved) != amd.size || moved[160] != 9 || moved[xsaveHeader] != area[xsaveHeader] || !bytes.Equal(moved[832:896], masks) {
		t.Error("the registers changed")
	}
	if _, err := (xsaveLayout{832, components{2: {576, 256}}}).pack(intel.unpack(area)); !errors.As(err, new(*IncompatibleError)) {
		t.Errorf("without AVX-512: got %v", err)
	}
}
