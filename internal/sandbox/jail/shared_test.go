package jail_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestTheMachinesSettingsAreSafeFromAJail(t *testing.T) {
	pattern, terminals := filepath.Join(t.TempDir(), "pattern"), filepath.Join(t.TempDir(), "terminals")
	check(t, os.WriteFile(pattern, []byte("|/bin/false\n"), 0o600))
	check(t, os.WriteFile(terminals, []byte("4096\n"), 0o600))
	jail.SetMachineFiles(t, pattern, terminals)
	factory, err := jail.NewFactory(t.Context(), jail.Config{Parent: jailtest.Ceiling(t, 1<<30)})
	check(t, err)
	t.Cleanup(func() { check(t, factory.Close()) })
	j := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	equal(t, sh(t, j, `ulimit -c 0 && ulimit -n 77 && python3 -c '
import ctypes, resource
call, zeros, old = ctypes.CDLL(None).syscall, bytes(16), ctypes.create_string_buffer(16)
print(call(160, 4, zeros), call(302, 0, 4, zeros, None), call(302, 0, 4, zeros, old))
print(resource.getrlimit(resource.RLIMIT_CORE), resource.getrlimit(resource.RLIMIT_NOFILE))'`), "0 0 -1\n(1, 1) (77, 77)\n")
	raised, err := os.ReadFile(terminals)
	check(t, err)
	equal(t, string(raised), "1048576")
}
