package jail_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// machineCPU returns the time that all cores have been busy. The kernel frees namespaces in threads of its own.
func machineCPU(b *testing.B) time.Duration {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		b.Fatal(err)
	}
	var user, nice, system, idle, wait, irq, softirq int64
	fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &wait, &irq, &softirq)
	return time.Duration(user+nice+system+irq+softirq) * 10 * time.Millisecond
}

// BenchmarkEmptyJails builds and closes jails on all cores at once, as a storm does. It needs an idle machine.
func BenchmarkEmptyJails(b *testing.B) {
	factory, err := jail.NewFactory(b.Context(), jail.Config{Parent: jailtest.Ceiling(b, 4<<30)})
	if err != nil {
		b.Fatal(err)
	}
	defer factory.Close()
	before := machineCPU(b)
	b.ResetTimer()
	b.SetParallelism(4)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			owner, users, err := factory.NewOwner(b.Context())
			if err != nil {
				b.Error(err)
				return
			}
			users.Close()
			owner.Close()
		}
	})
	b.StopTimer()
	time.Sleep(3 * time.Second) // for the kernel to finish
	b.ReportMetric(float64((machineCPU(b)-before).Microseconds())/float64(b.N), "cpu-us/op")
}
