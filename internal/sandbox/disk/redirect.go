package disk

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// raiseRedirectLimit lets inherited files with long paths be linked and renamed. Overlayfs records such a file's old
// path, and answers EXDEV if that is longer than a limit. It is 256 bytes by default, and one for the whole machine.
var raiseRedirectLimit = sync.OnceFunc(func() {
	const knob = "/sys/module/overlay/parameters/redirect_max"
	if context, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC); err == nil { // this loads the module
		closeFD(context)
	}
	text, _ := os.ReadFile(knob) // then the write fails too
	if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit >= unix.PathMax {
		return
	}
	if err := os.WriteFile(knob, []byte(strconv.Itoa(unix.PathMax)), 0); err != nil {
		slog.Warn("disk: inherited files with long paths cannot be linked, or moved to another directory", "err", err)
	}
})
