package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestPartsSplitOnlyAFamilyThatIsLargerThanOne(t *testing.T) {
	var ids []string
	for i, size := range []int{2, 16, 16, 1, 70, 16} {
		for child := range size {
			ids = append(ids, fmt.Sprintf("%s%04d", strings.Repeat(fmt.Sprint(i), nameLen), child))
		}
	}
	var sizes []int
	parts := ByFamily(slices.Concat(ids[60:], ids), 32)
	for _, part := range parts {
		sizes = append(sizes, len(part))
	}
	if !slices.Equal(sizes, []int{18, 17, 32, 32, 22}) || !slices.Equal(slices.Concat(parts...), ids) {
		t.Errorf("the parts have %v", sizes)
	}
}
