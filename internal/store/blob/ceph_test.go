//go:build ceph

package blob

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startCeph runs a cluster for one test, and returns its directory and URL.
func startCeph(t testing.TB) (dir, url string) {
	// Below the ports that the kernel hands out, in a block whose first port this test holds.
	base := 21000
	for ; base < 30000; base += 100 {
		if l, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(base)); err == nil {
			t.Cleanup(func() { l.Close() })
			break
		}
	}
	run := func(args ...string) string {
		cmd := exec.Command("../../../deploy/ceph.sh", args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "BASE_PORT="+strconv.Itoa(base+1)), os.Stderr
		out, err := cmd.Output()
		check(t, err)
		return strings.TrimSpace(string(out))
	}
	dir = t.TempDir()
	run("fetch")
	t.Cleanup(func() { run(dir, "stop") })
	run(dir, "up")
	return dir, run(dir, "url")
}

// freeze stops a daemon until the test ends. Like a dead machine, it then sends no reset.
func freeze(t testing.TB, dir, daemon string) {
	text, err := os.ReadFile(filepath.Join(dir, daemon+".pid"))
	check(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	check(t, err)
	check(t, syscall.Kill(pid, syscall.SIGSTOP))
	t.Cleanup(func() { syscall.Kill(pid, syscall.SIGCONT) })
}

func TestCeph(t *testing.T) {
	dir, url := startCeph(t)
	s, err := Open(t.Context(), url)
	check(t, err)
	if !Replicated(s) {
		t.Error("Ceph is replicated")
	}
	t.Run("conforms", func(t *testing.T) { conform(t, s) })
	for _, daemon := range []string{"rgw0", "osd1"} {
		t.Run("conforms with "+daemon+" frozen", func(t *testing.T) {
			freeze(t, dir, daemon)
			conform(t, Prefixed(s, daemon))
		})
	}
}

// BenchmarkCeph times a small snapshot's put and a chunk's get, with and without hedging, as one gateway goes silent.
func BenchmarkCeph(b *testing.B) {
	dir, url := startCeph(b)
	data := randomBytes(700 << 10)
	for _, mode := range []string{"healthy", "frozen", "frozen-unhedged"} {
		b.Run(mode, func(b *testing.B) {
			s, err := Open(b.Context(), url)
			check(b, err)
			if mode != "healthy" {
				freeze(b, dir, "rgw0")
			}
			if mode == "frozen-unhedged" {
				s.(*s3Store).reads.floor, s.(*s3Store).other.floor = time.Hour, time.Hour
			}
			times := map[string][]time.Duration{}
			for b.Loop() {
				name, began := fmt.Sprint(time.Now().UnixNano()), time.Now()
				check(b, s.Put(b.Context(), name, data))
				times["put"], began = append(times["put"], time.Since(began)), time.Now()
				_, err := s.Get(b.Context(), name, 4096, 64<<10)
				check(b, err)
				times["get"] = append(times["get"], time.Since(began))
			}
			for op, ds := range times {
				slices.Sort(ds)
				b.ReportMetric(ds[len(ds)/2].Seconds()*1000, op+"-p50-ms")
				b.ReportMetric(ds[len(ds)-1].Seconds()*1000, op+"-max-ms")
			}
		})
	}
}

// BenchmarkCephDeletes times a round of the collector, in one request and in many.
func BenchmarkCephDeletes(b *testing.B) {
	_, url := startCeph(b)
	s, err := Open(b.Context(), url)
	check(b, err)
	data, names := randomBytes(64<<10), make([]string, DeleteBatch)
	for i := range names {
		names[i] = fmt.Sprint(i)
	}
	for _, mode := range []string{"bulk", "singly"} {
		b.Run(mode, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				check(b, eachAtOnce(b.Context(), names, func(ctx context.Context, name string) error { return s.Put(ctx, name, data) }))
				if b.StartTimer(); mode == "bulk" {
					check(b, DeleteAll(b.Context(), s, names))
				} else {
					check(b, eachAtOnce(b.Context(), names, s.Delete))
				}
			}
		})
	}
}
