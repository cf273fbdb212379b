package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestADeniedCallFailsAndIsNamed(t *testing.T) {
	const python = `python3 -c 'import ctypes, mmap, struct
libc, allow = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
program = struct.pack("HP", 1, ctypes.addressof(allow))
libc.prctl(38, 1, 0, 0, 0)
code = mmap.mmap(-1, 4096, prot=7); code.write(bytes.fromhex("b814000000cd80c3")) # getpid, by int 0x80
getpid32 = ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
ctypes.set_errno(0); print(CALL, ctypes.get_errno())'`
	b := newYard(t).create(t, nil)
	for _, c := range []struct{ call, output, named string }{
		{"getpid32()", "-38 0\n", "32-bit system calls"},
		{"libc.prctl(22, 2, program, 0, 0)", "-1 22\n", "seccomp filters"},
		{"libc.syscall(317, 1, 0, program)", "-1 22\n", "seccomp filters"},
		{"libc.syscall(317, 0, 0, 0)", "-1 22\n", "seccomp filters"},
		{`libc.syscall(240, b"queue", 0o102, 0o600, None)`, "-1 38\n", "POSIX message queues"},
		// This is how libseccomp asks whether the kernel has the call.
		{"libc.syscall(317, 0, 1, None)", "-1 22\n", ""},
	} {
		r := b.must(&api.ExecRequest{Script: strings.Replace(python, "CALL", c.call, 1) + "; :"})
		equal(t, r.out(), c.output)
		if c.named == "" {
			equal(t, r.exit.Hint, "")
		} else if !strings.Contains(r.exit.Hint, c.named) {
			t.Errorf("the hint after %s is %q", c.call, r.exit.Hint)
		}
	}
}
