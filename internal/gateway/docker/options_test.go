package docker

import (
	"runtime"
	"strings"
	"testing"
)

// GD-2.
func TestANestedOptionCostsNoMoreThanItsSize(t *testing.T) {
	var nested any = true
	for range 1000 {
		nested = object{strings.Repeat("n", 1000): nested}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	set := isSet("Option", nested)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; !set || took > 10<<20 {
		t.Fatalf("set is %v, after %d bytes", set, took)
	}
}
