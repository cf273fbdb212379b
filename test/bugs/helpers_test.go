// Package bugs has the end-to-end tests of the protocol's bugs. Those of open ones are marked as expected to fail.
package bugs

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/client"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is used as must(f())(t).
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func sh(t *testing.T, box *client.Sandbox, script string) string {
	t.Helper()
	res := must(box.Run(t.Context(), script))(t)
	if res.Exit.Code != 0 {
		t.Fatalf("%q exits with %d: %s", script, res.Exit.Code, res.Stderr)
	}
	return strings.TrimSpace(string(res.Stdout))
}
