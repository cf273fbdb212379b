package command

import (
	"fmt"
	"slices"
)

// A shell's state is in memory, which a sandbox can lose while it keeps its files. So each shell that has run has a key,
// by which it knows that it should have one. Those have shellKeyMark above shellKeyBits, and outlast other keys and forks.
const shellKeyMark, shellKeyBits = 0x5e11c0, 40

func shellKey(tag string) uint64 { return shellKeyMark<<shellKeyBits | hashKey(tag)>>(64-shellKeyBits) }

// shellKeysOf returns the latest keptKeys of them.
func shellKeysOf(keys []uint64) []uint64 {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key uint64) bool { return key>>shellKeyBits != shellKeyMark })
	return slices.Clone(keys[max(len(keys)-keptKeys, 0):])
}

func (t *Table) shellHasRun(tag string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.keys, shellKey(tag))
}

func (t *Table) noteShell(tag string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keys = append(t.keys, shellKey(tag))
}

// checkState refuses one script of a shell that has run before, if no trace of that is left in its files.
func checkState(file string) string {
	return fmt.Sprintf(`[ -s %[1]s ] || [ -s %[1]s-latest ] || { echo $$ 1<>%[1]s-latest; echo '%[2]sits directory, variables and functions have gone `+
		`with the memory of its sandbox. The script was not run, and the next starts afresh' >&2; exit %[3]d; }; `, file, refusal, refusalCode)
}
