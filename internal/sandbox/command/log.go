package command

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// The command log is for a person who asks why a rollout went as it did. It is part of the
// sandbox's state, so it follows forks, pauses and rollbacks, and etcd holds none of it.
const (
	maxLogBytes   = 32 << 10
	maxLogCommand = 400
	// This much of the end of each output is kept: more for a command that failed.
	logTail       = 200
	failedLogTail = 1000
)

// commandLog holds the entries of commands that have ended, oldest first.
type commandLog struct {
	// encoded is an api.CommandLog. Its bytes never change, so a capture shares them.
	encoded []byte
	dropped uint64
}

func (l *commandLog) add(entry *api.LogEntry) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(l.encoded, &api.CommandLog{Entries: []*api.LogEntry{entry}})
	if err != nil {
		l.dropped++
		return
	}
	var kept []byte
	for len(kept)+len(encoded) > maxLogBytes && len(encoded) > 0 {
		oldest, rest := cutEntry(encoded)
		if role := roleOf(oldest); role != "" && !hasRole(rest, role) {
			kept = append(kept, oldest...)
		} else {
			l.dropped++
		}
		encoded = rest
	}
	if l.encoded = encoded; kept != nil {
		l.encoded = slices.Concat(kept, encoded)
	}
}

// cutEntry splits an encoded log after its first entry.
func cutEntry(encoded []byte) (first, rest []byte) {
	_, _, size := protowire.ConsumeField(encoded)
	if size < 0 {
		size = len(encoded)
	}
	return encoded[:size], encoded[size:]
}

func roleOf(encoded []byte) string {
	var log api.CommandLog
	// Every role has that word, so few entries need decoding.
	if !bytes.Contains(encoded, []byte("docker")) || proto.Unmarshal(encoded, &log) != nil || len(log.Entries) == 0 {
		return ""
	}
	return log.Entries[0].Role()
}

func hasRole(encoded []byte, role string) bool {
	for len(encoded) > 0 {
		var entry []byte
		if entry, encoded = cutEntry(encoded); roleOf(entry) == role {
			return true
		}
	}
	return false
}

func (l *commandLog) decode() (*api.CommandLog, error) {
	log := &api.CommandLog{}
	if err := proto.Unmarshal(l.encoded, log); err != nil {
		return nil, api.Errorf(api.Corrupt, "the command log: %v", err)
	}
	log.Dropped = l.dropped
	return log, nil
}

// beginLogEntry returns nil for a command that is not to be logged.
func (t *Table) beginLogEntry(req *api.ExecRequest, in place) *api.LogEntry {
	if req.Unlogged {
		return nil
	}
	text := req.Script
	for _, arg := range req.Argv {
		if len(text) > maxLogCommand {
			break
		}
		if arg == "" || strings.ContainsAny(arg, " \t\n'\"") {
			arg = strconv.Quote(shorten(arg))
		}
		text = strings.TrimPrefix(text+" "+shorten(arg), " ")
	}
	return &api.LogEntry{Command: shorten(text), Sandbox: t.ID, Started: timestamppb.Now(), Container: in.name}
}

// shorten returns valid UTF-8 that does not keep a long text in memory.
func shorten(text string) string {
	if len(text) > maxLogCommand {
		text = text[:maxLogCommand] + "…"
	}
	return strings.ToValidUTF8(text, "")
}

// logFailedStart records a command that could not start for a reason of its own. After any other error it is tried again.
func (t *Table) logFailedStart(entry *api.LogEntry, err error) {
	if kind := api.KindOf(err); entry == nil || kind != api.Invalid && kind != api.LimitExceeded && kind != api.NotFound {
		return
	}
	entry.Error = shorten(api.FailureOf(err).Message)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.log.add(entry)
}

// logEndLocked records a command that has ended. The log is saved as it is, so it has only the fields of the sandbox's level.
func (t *Table) logEndLocked(c *command) {
	t.Tally.noteEnd(c.Exit)
	entry := c.logEntry()
	if t.Level < level.Four {
		entry.Exit = proto.CloneOf(entry.Exit)
		forgetTotals(entry.Exit.Stalled)
	}
	t.log.add(entry)
}

// logEntry describes a logged command as it is now.
func (c *CommandState) logEntry() *api.LogEntry {
	keep := logTail
	if c.Exit == nil || c.Exit.Code != 0 {
		keep = failedLogTail
	}
	return &api.LogEntry{
		Command: c.Entry.Command, Sandbox: c.Entry.Sandbox, Started: c.Entry.Started, Tag: c.dockerTag(), Id: c.restartID(), Container: c.Info.GetContainer(),
		Exit: c.Exit, Error: c.Failure.GetMessage(),
		Stdout: c.Stdout.tail(keep), StdoutSize: c.Stdout.end(),
		Stderr: c.Stderr.tail(keep), StderrSize: c.Stderr.end(),
	}
}

// dockerTag returns the command's tag if that outlasts it, as a container's state depends on it.
func (c *CommandState) dockerTag() string {
	if tag := c.Info.GetTag(); tag == api.DockerMark {
		return tag
	}
	return ""
}

// restartID returns the command's id if it is the main one of a container's second or later start. Gateways make those only from level 4.
func (c *CommandState) restartID() string {
	if id := c.Info.GetCommand(); c.dockerTag() != "" && strings.HasPrefix(id, "docker-"+c.Entry.Sandbox+"-") {
		return id
	}
	return ""
}

func (o *OutputState) tail(n int) []byte { return o.Data[max(0, len(o.Data)-n):] }

// Log returns the latest commands. It does not wake a parked sandbox.
func (t *Table) Log() (*api.CommandLog, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	log, err := t.log.decode()
	if err != nil {
		return nil, err
	}
	for _, c := range t.list {
		if c.Entry != nil {
			log.Entries = append(log.Entries, c.logEntry())
		}
	}
	return log, nil
}

// EncodedLog is Log as bytes, which is far cheaper.
func (t *Table) EncodedLog() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	rest := &api.CommandLog{Dropped: t.log.dropped}
	for _, c := range t.list {
		if c.Entry != nil {
			rest.Entries = append(rest.Entries, c.logEntry())
		}
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(slices.Clip(t.log.encoded), rest)
	if err != nil {
		return t.log.encoded
	}
	return encoded
}

// DecodeLog returns the latest commands of a saved table, which may be nil.
func (saved *CommandTable) DecodeLog() (*api.CommandLog, error) {
	ended := commandLog{encoded: saved.GetLog(), dropped: saved.GetLogDropped()}
	log, err := ended.decode()
	if err != nil {
		return nil, err
	}
	for _, c := range saved.GetCommands() {
		if c.Entry != nil {
			log.Entries = append(log.Entries, c.logEntry())
		}
	}
	log.Saved = true
	return log, nil
}

// downloadFailures are what common tools print when they cannot reach a server.
var downloadFailures = []string{
	"failure in name resolution", "ould not resolve", "failure resolving", "Name or service not known", "EAI_AGAIN", "ENOTFOUND",
	"No matching distribution found", "Network is unreachable", "Connection timed out", "dial tcp", "dns error", "UnknownHostException",
}

// hintForLocked explains a failure that a limit of the sandbox's may have caused.
func (t *Table) hintForLocked(c *command) string {
	if t.forks.refused > c.refusedForks && !c.Exit.Stalled.GetInterrupted() {
		return fmt.Sprintf("The sandbox has reached its limit of %d processes and threads. Raise it with `--processes`, or `processes=` in Python.", t.Limits.Processes)
	}
	switch now, ever := t.Sandbox.DiskIsFull(); {
	case now:
		return fmt.Sprintf("The sandbox's disk is full, at its limit of %d MiB.", t.Limits.DiskMb)
	case ever && latestMain(t.list) != nil: // Docker's layer learns of it so, where others read Usage
		return fmt.Sprintf("The sandbox's disk has been full, at its limit of %d MiB.", t.Limits.DiskMb)
	}
	if t.run != nil {
		if what := t.run.Processes.TakeDenial(c.session()); what != "" {
			return "One of its programs tried to use " + what + ", which a sandbox denies."
		}
	}
	return cmp.Or(t.Containers.hintLocked(), t.hintFor(c.CommandState), t.Containers.waitingHintLocked(c))
}

// hintFor explains a failure that looks like that of a download, if the sandbox's network may be why.
func (t *Table) hintFor(c *CommandState) string {
	if c.Exit.Code == 0 {
		return ""
	}
	network := t.Sandbox.Network()
	printed := func(text string) bool {
		return bytes.Contains(c.Stderr.tail(failedLogTail), []byte(text)) || bytes.Contains(c.Stdout.tail(failedLogTail), []byte(text))
	}
	switch {
	case network.GetOpen() || !slices.ContainsFunc(downloadFailures, printed):
		return ""
	case len(network.GetAllow()) > 0:
		return shorten("The sandbox's network allows only " + strings.Join(network.Allow, ", ") + ".")
	}
	return "The sandbox's network is closed, as it is by default. Open it with `--network open`, or `network=True` in Python."
}

// RanSince reports whether a command was running at the capture, or had ended after that time on the sandbox's monotonic clock.
// One that was left in the background counts only from its start, as it may be a server.
func (saved *CommandTable) RanSince(ns int64) bool {
	return slices.ContainsFunc(saved.GetCommands(), func(c *CommandState) bool {
		return max(c.StartedNs, c.EndedNs) > ns || c.Exit == nil && !c.Background
	})
}
