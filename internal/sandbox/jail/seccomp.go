package jail

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// A filter is classic BPF in which every path returns. Filters nest, so no
// jump ever needs a label.
type filter []unix.SockFilter

// Offsets in struct seccomp_data.
const (
	atNumber = 0
	atArch   = 4
	atArgs   = 16
)

func verdict(action uint32) filter { return filter{{Code: unix.BPF_RET | unix.BPF_K, K: action}} }
func fail(errno unix.Errno) filter { return verdict(unix.SECCOMP_RET_ERRNO | uint32(errno)) }

var (
	allow  = verdict(unix.SECCOMP_RET_ALLOW)
	notify = verdict(unix.SECCOMP_RET_USER_NOTIF)
)

// arg is where the low half of a system call's argument lies.
func arg(i uint32) uint32 { return atArgs + 8*i }

// A branch is taken when a word equals one of its values, or shares a bit with it.
type branch struct {
	test   uint16
	values []uint32
	then   filter
}

func is(then filter, values ...uint32) branch { return branch{unix.BPF_JEQ, values, then} }
func has(then filter, bits uint32) branch     { return branch{unix.BPF_JSET, []uint32{bits}, then} }

// choose takes the first branch that matches the word at offset.
func choose(offset uint32, otherwise filter, branches ...branch) filter {
	f := filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}}
	for _, b := range branches {
		// A conditional jump reaches 255 instructions.
		for values := b.values; len(values) > 0; {
			n := min(len(values), 255)
			for i, v := range values[:n] {
				f = append(f, unix.SockFilter{Code: unix.BPF_JMP | b.test | unix.BPF_K, K: v, Jt: uint8(n - i)})
			}
			f = append(f, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(b.then))})
			f, values = append(f, b.then...), values[n:]
		}
	}
	return append(f, otherwise...)
}

// installFilter confines the zygote and all its descendants, so the kernel
// compiles the policy once. The listener becomes the next free descriptor.
func (t *table) installFilter(f filter) {
	code, _ := binary.Append(nil, le, f) // fixed-size values always encode
	// Once the supervisor has a call, only SIGKILL may interrupt it.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	t.call("install seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, t.words(len(f), code))
}
