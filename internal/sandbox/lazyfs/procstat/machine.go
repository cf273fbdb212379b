package procstat

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A sandbox's /proc/stat lists as many processors as it is shown elsewhere, since Node and psutil count them there.
// Each has the mean times of the host's processors that it stands for.

const machineFormat = "machine-%d-%d"

// MachineName returns the name of a file that stands for /proc/stat on a machine with that many processors.
// Each name is new, so that no two sandboxes share the file's locks.
func MachineName(cpus int) string { return fmt.Sprintf(machineFormat, cpus, rand.Uint64()) }

// machineText returns what a thread, given by the host's id, is to read.
func machineText(cpus, reader int) ([]byte, error) {
	host, err := os.ReadFile("/proc/stat")
	if err != nil {
		return nil, err
	}
	booted, err := bootTime(reader)
	return foldProcessors(string(host), cpus, booted), err
}

// bootTime returns when a thread's CLOCK_BOOTTIME was zero.
func bootTime(tid int) (time.Time, error) {
	offsets, err := os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", tid))
	if err != nil {
		return time.Time{}, err
	}
	var offset, uptime unix.Timespec
	_, line, _ := strings.Cut(string(offsets), "boottime")
	if _, err := fmt.Sscan(line, &offset.Sec, &offset.Nsec); err != nil {
		return time.Time{}, err
	}
	err = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	return time.Now().Add(-time.Duration(uptime.Nano() + offset.Nano())), err
}

// cpuTimes are the ticks in one line of /proc/stat.
type cpuTimes [10]uint64

func (t *cpuTimes) add(other cpuTimes) {
	for i, ticks := range other {
		t[i] += ticks
	}
}

func (t cpuTimes) String() string { return strings.Trim(fmt.Sprint([10]uint64(t)), "[]") }

func foldProcessors(host string, cpus int, booted time.Time) []byte {
	var actual []cpuTimes
	var rest []byte
	for line := range strings.Lines(host) {
		name, values, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch {
		case name == "cpu":
		case strings.HasPrefix(name, "cpu"):
			actual = append(actual, parseTimes(values))
		case name == "btime":
			rest = fmt.Appendln(rest, name, booted.Unix())
		case name == "intr": // the sum is enough
			sum, _, _ := strings.Cut(values, " ")
			rest = fmt.Appendln(rest, name, sum)
		default:
			rest = append(rest, line...)
		}
	}
	var total cpuTimes
	var each []byte
	for cpu := range cpus {
		times := meanOfPart(actual, cpu, cpus)
		total.add(times)
		each = fmt.Appendf(each, "cpu%d %v\n", cpu, times)
	}
	return fmt.Appendf(nil, "cpu  %v\n%s%s", total, each, rest)
}

func parseTimes(values string) (times cpuTimes) {
	words := strings.Fields(values)
	for i, word := range words[:min(len(words), len(times))] {
		times[i], _ = strconv.ParseUint(word, 10, 64)
	}
	return times
}

// meanOfPart deals the host's processors out in turn, as affinities do.
func meanOfPart(actual []cpuTimes, cpu, cpus int) (mean cpuTimes) {
	parts := max(min(cpus, len(actual)), 1)
	var count uint64
	for i := cpu % parts; i < len(actual); i += parts {
		mean.add(actual[i])
		count++
	}
	for i := range mean {
		mean[i] /= max(count, 1)
	}
	return mean
}
