package docker

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// Under Docker the main process is process 1, which others in its container cannot end with these.
var harmlessToInit = []unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGKILL, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2}

// idling matches a command that ends by only keeping its container alive.
var idling = regexp.MustCompile(`(^|[;&\n] *|sh -l?c )(exec )?(\S*/)?(sleep \S+(; *done| *& *wait)?|tail -[fF] /dev/null|cat|(ba)?sh( -[il]+| --login)?)\s*$`)

// idles reports whether the main command only keeps its container alive. The container then runs on without it if an exec kills it,
// say by `pkill sleep`. Any other would be missed, so its container is dead, and nothing that follows is scored.
func (c *container) idles() bool {
	return idling.MatchString(strings.Join(c.argv(), " ")) || idling.MatchString(strings.Join(c.record.Spec.GetStartup().GetCmd(), " "))
}

const killedByExec = "the container's main process has died of a signal that an exec may have sent, which Docker would have withheld; " +
	"give the container --init, or run that program from an exec"

// mayHaveBeenKilledByExec takes the entries that began after main. The kernel does not say who has sent a signal, and an exec may have
// left a job behind, so any exec counts.
func (c *container) mayHaveBeenKilledByExec(main *api.LogEntry, since []*api.LogEntry) bool {
	if c.Init || !slices.Contains(harmlessToInit, unix.Signal(main.Exit.Signal)) || main.Exit.OomKills > 0 || main.Error != "" {
		return false
	}
	return !hasNote(since, api.SignalNote) && slices.ContainsFunc(since, func(entry *api.LogEntry) bool { return !entry.IsNote() })
}
