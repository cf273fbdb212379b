package compose

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func numbered(n int, line func(i int) string) string {
	var text strings.Builder
	for i := range n {
		text.WriteString(line(i))
	}
	return text.String()
}

var extendsChain = "services:\n  s0: {image: i}\n" + numbered(20000, func(i int) string { return fmt.Sprintf("  s%d: {extends: s%d}\n", i+1, i) })

// GRD-4, CMP-3
func TestNoFileTakesTheGatewaysMemoryOrACore(t *testing.T) {
	for name, c := range map[string]struct{ text, want string }{
		"depends_on": {
			"services:\n  s0: {image: i}\n  s1: {image: i}\n" + numbered(60, func(i int) string { return fmt.Sprintf("  s%d: {image: i, depends_on: [s%d, s%d]}\n", i+2, i+1, i) }),
			"between 1 and 16 services",
		},
		"anchors": {"x-a: &a " + strings.Repeat("x", 500_000) + "\nservices: {a: {image: i, command: [" + strings.Repeat("*a,", 1900) + "]}}", "task/compose.yaml"},
		"ports": {"services:\n" + numbered(16, func(i int) string {
			return fmt.Sprintf("  s%d: {image: i, ports: ['1-65535:1-65535', '1-65535:1-65535/udp']}\n", i)
		}), "cannot be read within"},
		"extends": {extendsChain, "cannot be read within"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := read(t, c.text)
		runtime.ReadMemStats(&after)
		if api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %.300v, want %s", name, err, c.want)
		}
		if taken := after.TotalAlloc - before.TotalAlloc; taken > 32<<20 {
			t.Errorf("%s: the gateway has allocated %d MiB", name, taken>>20)
		}
	}
}

func TestAReadingEndsWhenItsCallerLeaves(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	req := &api.ReadComposeRequest{Paths: []string{"/c.yaml"}, Files: map[string][]byte{"/c.yaml": []byte(extendsChain)}, Missing: []string{"/.env"}}
	if _, err := New(nil).Read(ctx, req); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %.300v", err)
	}
	lists, _ := filepath.Glob("/proc/self/task/*/children")
	for _, list := range lists {
		if children, _ := os.ReadFile(list); len(children) > 0 {
			t.Errorf("the process %s is left", children)
		}
	}
}
