package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const stuckScript = "scripts/stuck.sh"

// watch records the state of a lane that is still running after wait, when its limit is near. dir has its clusters.
// The function that it returns ends the watch, and gives what has been recorded.
func watch(wait time.Duration, dir string) func() string {
	recorded := make(chan string, 1)
	timer := time.AfterFunc(wait, func() { recorded <- "Shortly before its limit:\n" + stuck(dir) })
	return func() string {
		if timer.Stop() {
			return ""
		}
		return <-recorded
	}
}

// stuck describes the machine's stuck threads, and the clusters beneath dir.
func stuck(dir string) string {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	script := exec.CommandContext(ctx, stuckScript, dir)
	script.WaitDelay = time.Second
	out, err := script.CombinedOutput()
	if err != nil {
		out = fmt.Appendf(out, "%s: %v\n", stuckScript, err)
	}
	return groupGoroutines(string(out))
}

var (
	goroutine = regexp.MustCompile(`(?m)^goroutine \d+ .*?\[([^,\]]+).*\]:\n((?:.+\n\t.+\n|\.\.\..*\n)+)\n?`)
	// ownFrame matches a place in this module's source.
	ownFrame = regexp.MustCompile(`(?m)^github\.com/forkyard/.*\n\t\S*?((?:[^/\s]+/)?[^/\s]+\.go:\d+)`)
)

// groupGoroutines replaces each dump of goroutines in a text with one line for each stack, which has its count and its places in this module.
func groupGoroutines(text string) string {
	const mostPlaces = 6
	var grouped strings.Builder
	counts, end := map[string]int{}, 0
	flush := func() {
		for _, stack := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[a]-counts[b], cmp.Compare(a, b)) }) {
			fmt.Fprintf(&grouped, "%d %s\n", counts[stack], stack)
		}
		clear(counts)
	}
	for _, at := range goroutine.FindAllStringSubmatchIndex(text, -1) {
		if at[0] > end {
			flush()
			grouped.WriteString(text[end:at[0]])
		}
		end = at[1]
		stack := "[" + text[at[2]:at[3]] + "]"
		frames := ownFrame.FindAllStringSubmatch(text[at[4]:at[5]], mostPlaces)
		for _, frame := range frames {
			stack += " " + frame[1]
		}
		if len(frames) > 0 {
			counts[stack]++
		}
	}
	flush()
	return grouped.String() + text[end:]
}

// A cpuTime is the whole machine's, in ticks since it started.
type cpuTime struct{ all, stolen float64 }

func readCPUTime() (c cpuTime) {
	const steal = 8                      // the last column that is not part of another
	stat, _ := os.ReadFile("/proc/stat") // without it, the share is not a number
	for i, field := range strings.Fields(string(stat)) {
		if ticks, err := strconv.ParseFloat(field, 64); err == nil && i <= steal {
			c.all, c.stolen = c.all+ticks, ticks
		}
	}
	return c
}

// machineSince describes the machine now, and how much of its CPU time has been stolen since a reading.
func machineSince(before cpuTime) string {
	now := readCPUTime()
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)
	var disk unix.Statfs_t
	_ = unix.Statfs("/var/tmp", &disk)
	return fmt.Sprintf("a load of %d, %.0f%% of the CPU stolen, and %d GiB of disk free",
		system.Loads[0]>>unix.SI_LOAD_SHIFT, 100*(now.stolen-before.stolen)/(now.all-before.all), disk.Bavail*uint64(disk.Bsize)>>30)
}

// seed matches one in a test's name or messages.
var seed = regexp.MustCompile(`(?i)\bseed[ =:]+(\d+)`)

// conditions says under what a lane has run: the seeds in its log, the machine as it ended, and the lanes that shared its cores.
func conditions(r result, log string, all []result) string {
	const mostSeeds = 10
	var seeds, sharers []string
	for _, match := range seed.FindAllStringSubmatch(log, -1) {
		if !slices.Contains(seeds, match[1]) {
			seeds = append(seeds, match[1])
		}
	}
	for _, other := range all {
		if other.name != r.name && r.cores != "" && other.cores == r.cores && other.began.Before(r.began.Add(r.took)) && r.began.Before(other.began.Add(other.took)) {
			sharers = append(sharers, other.name)
		}
	}
	return fmt.Sprintf("It had the seeds %v, and shared its cores with %v. It ended with %s.\n", seeds[max(len(seeds)-mostSeeds, 0):], sharers, r.machine)
}
