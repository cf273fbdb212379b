package process

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// A restored disk has another st_dev, and other inode numbers for its directories. Some programs remember those in
// order to notice a tree being moved under them, and would give up or skip files. They seldom run for long, so a
// capture waits for them. journal/zdtm.md has what each did when it was not waited for.

// walkers says, by the name of its executable, whether a program is in that state.
var walkers = map[string]func(*thread) bool{
	"chgrp": holdsDirectory, "chmod": holdsDirectory, "chown": holdsDirectory, "du": holdsDirectory,
	"find": holdsDirectory, "grep": holdsDirectory, "ls": holdsDirectory, "rm": holdsDirectory,
	"diff": hasOption(`-\w*r\w*|--recursive`),
	// It looks at each file before and after opening it.
	"cp": func(t *thread) bool { return isRecursiveCopy(t) || !isMovingData(t) },
	// It stands an empty file in for a symbolic link, and at the end replaces only those that it knows again.
	"tar": hasOption(`-?[A-Za-z]*x[A-Za-z]*|--extract|--get`),
}

var isRecursiveCopy = hasOption(`-\w*[raR]\w*|--recursive|--archive`)

// refuseWalkers names the first program that is part of the way through a tree.
func (c *capture) refuseWalkers() error {
	for _, p := range c.processes {
		if len(p.threads) != 1 {
			continue
		}
		t := p.threads[0]
		exe, _ := tracee.Readlink(t.TID, "exe") // the rest of the capture reports a process that is gone
		if walking := walkers[path.Base(exe)]; walking != nil && walking(t) {
			err := transient(t.status, "it is working through files whose device numbers a restore would change")
			err.untilExit = p.pid
			return err
		}
	}
	return nil
}

func holdsDirectory(t *thread) bool {
	numbers, _ := tracee.ListNumbers(t.TID, "fd")
	return slices.ContainsFunc(numbers, func(fd int) bool {
		info, err := os.Stat(tracee.Path(t.TID, "fd/"+strconv.Itoa(fd)))
		return err == nil && info.IsDir()
	})
}

func hasOption(pattern string) func(*thread) bool {
	option := regexp.MustCompile(`^(` + pattern + `)$`)
	return func(t *thread) bool {
		line, _ := tracee.ReadFile(t.TID, "cmdline")
		for i, arg := range strings.Split(line, "\x00")[1:] {
			// Only tar has options without a dash, and only in first place.
			if (i == 0 || strings.HasPrefix(arg, "-")) && option.MatchString(arg) {
				return true
			}
		}
		return false
	}
}

func isMovingData(t *thread) bool {
	return slices.Contains([]uint64{unix.SYS_COPY_FILE_RANGE, unix.SYS_READ, unix.SYS_WRITE}, t.Regs.Orig_rax)
}
