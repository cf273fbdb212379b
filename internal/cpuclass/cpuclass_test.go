package cpuclass

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// with returns a class that has the named features and no vDSO.
func with(names string) string {
	return "-" + encode(func(f feature) bool { return slices.Contains(strings.Fields(names), f.name) })
}

func TestCompatible(t *testing.T) {
	for _, c := range []struct{ needs, class, refusal string }{
		{"", "a-0", ""},
		{"-" + Features(), "a-" + FeaturesAndVendor(), ""},
		{"a-5", "a-f", ""},
		{"-5", "b-f", ""},
		{"a-f", "a-5", "pclmulqdq fma"},
		{"a-1", "b-1", "vDSO a"},
		{"nonsense", "a-" + Features(), "unknown class"},
		{"-1" + strings.Repeat("0", 64), "a-f", "does not know"},
		{"-" + FeaturesAndVendor(), "-" + Features(), signalFrames},
		{with("avx avx2"), with("avx avx2 sha_ni vaes"), ""},
		{with("avx avx2"), with("avx avx2 avx512f"), "without avx512f"},
		{with("avx avx512f"), with("avx avx512f apx"), "without apx"},
		{with("sse3"), with("sse3 avx"), "without avx"},
		{with("avx"), with("avx mpx"), "without mpx"},
		{with("avx avx512f mpx"), with("avx avx512f gfni"), ""},
		{with("avx avx512f"), with("avx"), "with avx512f"},
	} {
		err := Compatible(c.needs, c.class)
		switch {
		case c.refusal == "" && err == nil:
		case c.refusal != "" && errors.As(err, new(*IncompatibleError)) && strings.Contains(err.Error(), c.refusal):
		default:
			t.Errorf("%q on %q: got %v, want %q", c.needs, c.class, err, c.refusal)
		}
	}
}
