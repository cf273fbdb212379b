package procstat

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// The kernel does not count the pages that the pager has yet to give a process, so ps would not find the one that uses the memory.
// For a process with many such pages, status and statm are covered too, and all three files add them. See journal/resident-size.md.

// The files of a process that can be covered.
const (
	Stat   = "stat"
	Status = "status"
	Statm  = "statm"
)

const residentField = 24

// FewPages is how many may arrive before a count of absent pages is made again.
const FewPages = 512

// withSteady gives read the count of absent pages. One that arrives between the count and the read would be shown twice,
// so it reads again while many do. Reading ahead soon ends, and the last reading stands if it does not.
func withSteady(count func() uint64, read func(absent uint64) ([]byte, error)) (text []byte, err error) {
	const tries = 8
	absent := count()
	for range tries {
		if text, err = read(absent); err != nil || absent <= FewPages {
			break
		}
		before := absent
		if absent = count(); before <= absent+FewPages {
			break
		}
	}
	return text, err
}

func addTo(number string, more uint64) string {
	n, _ := strconv.ParseUint(number, 10, 64)
	return strconv.FormatUint(n+more, 10)
}

// readInside reads the sandbox's own file for the process's first thread, which is not covered and has the sandbox's pids.
func (f File) readInside() (string, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/root/proc/%d/task/%[2]d/%s", f.Init, f.PID, f.Base))
	return string(text), err
}

func (f File) statmText(absent uint64) ([]byte, error) {
	text, err := f.readInside()
	sizes := strings.Fields(text)
	if err != nil || len(sizes) < 2 {
		return nil, os.ErrProcessDone
	}
	if sizes[0] != "0" { // it has not exited
		sizes[1] = addTo(sizes[1], absent)
	}
	return []byte(strings.Join(sizes, " ") + "\n"), nil
}

// statusText takes whether the process's first thread is the reader, and so sleeps only because it waits for us.
func (f File) statusText(absent uint64, reads bool) ([]byte, error) {
	actual, err := f.readInside()
	if err != nil {
		return nil, err
	}
	ids, err := readIDMap(f.Init)
	if err != nil {
		return nil, err
	}
	absentKiB := absent * uint64(os.Getpagesize()) >> 10
	var text []byte
	for line := range strings.Lines(actual) {
		switch key, value, _ := strings.Cut(line, ":"); key {
		case "State":
			if reads {
				line = "State:\tR (running)\n"
			}
		case "Uid", "Gid", "Groups":
			line = key + ":" + ids.translate(value)
		case "VmHWM":
			line = fmt.Sprintf("%s:\t%8d kB\n", key, max(firstNumber(value), residentKiB(actual)+absentKiB))
		case "VmRSS", "RssAnon":
			line = fmt.Sprintf("%s:\t%8d kB\n", key, firstNumber(value)+absentKiB)
		}
		text = append(text, line...)
	}
	return text, nil
}

func firstNumber(text string) (n uint64) {
	_, _ = fmt.Sscan(text, &n) // the kernel has written it
	return n
}

func residentKiB(status string) uint64 {
	_, rest, _ := strings.Cut(status, "\nVmRSS:")
	return firstNumber(rest)
}

// An idMap is a sandbox's uid_map, which is also its gid_map. The kernel gives us ids as the host knows them.
type idMap []struct{ inside, outside, count uint64 }

func readIDMap(init int) (idMap, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/uid_map", init))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	ids := make(idMap, len(lines))
	for i := 0; i < len(lines) && err == nil; i++ {
		_, err = fmt.Sscan(lines[i], &ids[i].inside, &ids[i].outside, &ids[i].count)
	}
	return ids, err
}

var number = regexp.MustCompile(`\d+`)

// translate replaces each of the host's ids in a text with the sandbox's.
func (ids idMap) translate(text string) string {
	const unmapped = "65534"
	return number.ReplaceAllStringFunc(text, func(digits string) string {
		id := firstNumber(digits)
		for _, r := range ids {
			if r.outside <= id && id < r.outside+r.count {
				return strconv.FormatUint(id-r.outside+r.inside, 10)
			}
		}
		return unmapped
	})
}
