package command

import (
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
)

// CY-3.
func TestAFullLogKeepsTheLatestOfEachRole(t *testing.T) {
	var log commandLog
	log.add(&api.LogEntry{Command: "main", Tag: api.DockerMark})
	for range 500 {
		log.add(&api.LogEntry{Command: api.SignalNote})
	}
	for range 500 {
		log.add(&api.LogEntry{Command: "docker ps", Stdout: make([]byte, failedLogTail)})
	}
	decoded, err := log.decode()
	if err != nil {
		t.Fatal(err)
	}
	var commands []string
	for _, entry := range decoded.Entries[:3] {
		commands = append(commands, entry.Command)
	}
	if !slices.Equal(commands, []string{"main", api.SignalNote, "docker ps"}) || len(log.encoded) > maxLogBytes || int(log.dropped)+len(decoded.Entries) != 1001 {
		t.Errorf("the log begins with %q, has %d bytes, and has dropped %d entries", commands, len(log.encoded), log.dropped)
	}
}

type anHourOld struct{ Sandbox }

func (anHourOld) Now() int64 { return int64(time.Hour) }

// CY-28.
func TestAContainersOutputOutlastsItsReading(t *testing.T) {
	host := &Host{spool: spool.NewPool(spool.Config{Memory: 64 << 20, Dir: t.TempDir()}), streamMemory: 64 << 20}
	defer host.Close()
	const size = 2 * keptStaleOutput
	for tag, want := range map[string]uint64{api.DockerMark: size, "": 0} {
		table := host.NewTable(Config{Sandbox: anHourOld{}}, &CommandTable{Commands: []*CommandState{{
			Info: &api.CommandInfo{Tag: tag}, Keyed: true, Exit: &api.Exit{}, EndedNs: 1, ToldNs: 1,
			Stdout: &OutputState{Data: make([]byte, size), Sent: size}, Stderr: &OutputState{}, Stdin: &InputState{},
		}}}, false)
		table.mu.Lock()
		table.tidyLocked()
		if kept := table.list[0].keptBytes(); kept != want {
			t.Errorf("with the tag %q, %d bytes are kept, and not %d", tag, kept, want)
		}
		table.mu.Unlock()
		table.Close()
	}
}
