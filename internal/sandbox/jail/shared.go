package jail

import (
	"bytes"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// These settings are the whole machine's.
var corePatternFile, terminalLimitFile = "/proc/sys/kernel/core_pattern", "/proc/sys/kernel/pty/max"

// mostTerminals is all that the kernel has numbers for. By default it has only enough for 24 jails that open all theirs.
const mostTerminals = 1 << 20

func raiseTerminalLimit() error {
	text, _ := os.ReadFile(terminalLimitFile) // then the write fails too
	if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit >= mostTerminals {
		return nil
	}
	return os.WriteFile(terminalLimitFile, []byte(strconv.Itoa(mostTerminals)), 0)
}

// hostTakesCores reports whether the kernel would hand a core file to a program of the host, and not write it in the jail.
func hostTakesCores() bool {
	pattern, err := os.ReadFile(corePatternFile)
	return err != nil || bytes.IndexAny(pattern, "|@") == 0
}

// highestCoreLimit lets programs ask for core files, if those are their own.
func highestCoreLimit() uint64 {
	var own unix.Rlimit
	if hostTakesCores() || unix.Getrlimit(unix.RLIMIT_CORE, &own) != nil {
		return 1
	}
	return max(own.Max, 1)
}

// limitCalls returns the filters for setrlimit and prlimit. Only a limit of 1 on core files keeps the kernel from
// starting the host's helper. So if there is one, a change succeeds and does nothing, as `ulimit -c 0` must not fail.
func limitCalls() (setrlimit, prlimit filter) {
	if !hostTakesCores() {
		return allow, allow
	}
	ifNull := func(i uint32, then, otherwise filter) filter {
		return choose(arg(i), otherwise, is(choose(arg(i)+4, otherwise, is(then, 0)), 0))
	}
	change := ifNull(3, fail(0), fail(unix.EPERM)) // a filter cannot give back the old limit
	return choose(arg(0), allow, is(fail(0), unix.RLIMIT_CORE)), choose(arg(1), allow, is(ifNull(2, allow, change), unix.RLIMIT_CORE))
}

// CoresGoToASocket reports whether the machine gives core files to a program that no limit keeps them from.
func CoresGoToASocket() bool {
	pattern, _ := os.ReadFile(corePatternFile) // a kernel without it makes none
	return len(pattern) > 0 && pattern[0] == '@'
}
