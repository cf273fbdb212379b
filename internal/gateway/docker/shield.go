package docker

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// Under Docker the main process is process 1, which others in its container cannot end with these.
var harmlessToInit = []unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGKILL, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2}

// idling matches a command that ends by only keeping its container alive.
var idling = regexp.MustCompile(`(^|[;&\n] *|sh -l?c )(exec )?(\S*/)?(sleep \S+(; *done)?|tail -[fF] /dev/null|cat|(ba)?sh( -[il]+| --login)?)\s*$`)

// outlives reports whether a container runs on without its main command, as an exec has killed that, say by `pkill sleep`.
// The kernel does not say who sent a signal. But a command that idles sends none.
func (c *container) outlives(main *api.LogEntry, log []*api.LogEntry) bool {
	if c.Init || !slices.Contains(harmlessToInit, unix.Signal(main.Exit.Signal)) || main.Exit.OomKills > 0 || main.Error != "" ||
		slices.ContainsFunc(log, func(entry *api.LogEntry) bool { return entry.Command == api.SignalNote }) {
		return false
	}
	idles := idling.MatchString(strings.Join(c.argv(), " ")) || idling.MatchString(strings.Join(c.record.Spec.GetStartup().GetCmd(), " "))
	return slices.ContainsFunc(log, func(entry *api.LogEntry) bool {
		return entry != main && !entry.IsNote() && (idles || strings.Contains(entry.Command, "kill") && ranAt(entry, endOfEntry(main)))
	})
}

func endOfEntry(entry *api.LogEntry) time.Time {
	return entry.Started.AsTime().Add(time.Duration(entry.Exit.Timing.GetRunUs()+entry.Exit.Stalled.GetPauseUs()) * time.Microsecond)
}

func ranAt(entry *api.LogEntry, at time.Time) bool {
	const slack = time.Second // the log's times leave out how long a start took
	return entry.Started.AsTime().Before(at.Add(slack)) && (entry.Exit == nil && entry.Error == "" || entry.Exit != nil && endOfEntry(entry).After(at.Add(-slack)))
}
