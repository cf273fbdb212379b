package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestASandboxEarnsNoFaultWithItsMemory(t *testing.T) {
	y := newYard(t)
	const fillAddresses = `import ctypes; mmap = ctypes.CDLL(None).mmap; mmap.restype, mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6; ` +
		`[all(mmap(0, 1 << bits, 0, 0x4022, -1, 0) != -1 for _ in range(1 << 16)) for bits in range(46, 31, -1)]`
	for name, program := range map[string]string{
		"a huge memfd":         `os.ftruncate(os.memfd_create("x"), 7 << 60)`,
		"a huge named memory":  `open("/dev/.shm/x", "w").truncate(1 << 60)`,
		"a full address space": fillAddresses,
	} {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			b.have(program)
			wantKind(t, b.Park(t.Context()), api.Uncapturable)
			b.have("pass")
		})
	}
	// No kill frees such memory, so at last the kernel kills init.
	t.Run("memory of no process", func(t *testing.T) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 64}})
		for range 2000 {
			if _, err := b.exec(&api.ExecRequest{Script: "exec cat /dev/zero >>/dev/.shm/x"}); err != nil {
				wantKind(t, err, api.OutOfMemory)
			}
			if b.Err() != nil {
				wantKind(t, b.Err(), api.OutOfMemory)
				return
			}
		}
	})
}

// The kernel charges the daemon for those page tables, so no ceiling would bound their sum.
func TestThePagersPageTablesCountForTheHost(t *testing.T) {
	y := newYard(t)
	b := y.startObeying(t, 512)
	b.have("import mmap; area = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE | 0x4000); area.write(os.urandom(8 << 20))") // MAP_NORESERVE
	b = b.move(y)
	b.have("area.resize(24 << 30); area[::2 << 20]")
	const tables = 48 << 20
	eventually(t, "the guard counts them", func() bool { return b.rt.private.Load() > tables })
	equal(t, b.Resources.Memory().Kernel > tables, true)
	check(t, b.Park(t.Context()))
	equal(t, b.rt.PagingBytes(), 0)
}
