package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestABackgroundJobCannotTellAFence(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	box := must(c.Create(t.Context(), "base", client.Options{}))(t)
	sh(t, box, `python3 -uc 'print("x" * 999999)' 2>&- | (
		head -c 1 >/dev/null; touch /ready; until [ -e /go ]; do sleep 0.05; done; wc -c >/count) >&- 2>&- &
		until [ -e /ready ]; do sleep 0.02; done`)

	etcd := c.Processes()[0]
	logged := func(text string) func() bool {
		return func() bool {
			return strings.Contains(string(must(os.ReadFile(filepath.Join(c.Dir, "logs", "host0.log")))(t)), text)
		}
	}
	// Without this directory the store takes no writes, so the host cannot extend its term there either.
	partial := filepath.Join(c.Dir, "store", ".partial")
	check(t, os.Rename(partial, partial+".aside"))
	check(t, syscall.Kill(etcd, syscall.SIGSTOP))
	defer syscall.Kill(etcd, syscall.SIGCONT)
	eventually(t, "the host is fenced", logged("freezing its"))
	check(t, syscall.Kill(etcd, syscall.SIGCONT))
	check(t, os.Rename(partial+".aside", partial))
	eventually(t, "the fence is over", logged("thawing its"))
	wantOutputOfHeldJob(t, box, "touch /go; until [ -s /count ]; do sleep 0.02; done; cat /count", "999999",
		"its host could not reach etcd, and froze its sandboxes")
}
