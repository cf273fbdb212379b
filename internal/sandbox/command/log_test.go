package command

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func endedCommand(table *Table, script string, code int32, output []byte) *CommandState {
	return &CommandState{
		Entry:  table.beginLogEntry(&api.ExecRequest{Script: script}, place{}),
		Exit:   &api.Exit{Code: code, Timing: &api.Timing{RunUs: 1234}, Stalled: &api.Stalled{}},
		Stdout: &OutputState{Data: output}, Stderr: &OutputState{},
	}
}

func TestLogIsBoundedAndLeavesCapturesAlone(t *testing.T) {
	const commands = 1000
	table, log := &Table{Config: Config{ID: "box"}}, commandLog{}
	var captured, copied []byte
	for i := range commands {
		// The cut falls inside a character.
		script := strconv.Itoa(i) + " " + strings.Repeat("€", i)
		log.add(endedCommand(table, script, int32(i%2), make([]byte, 3*i)).logEntry())
		if cap(log.encoded) > 2*maxLogBytes || !bytes.Equal(captured, copied) {
			t.Fatalf("after %d commands the log takes %d bytes, or a capture of it has changed", i, cap(log.encoded))
		}
		if i%10 == 0 {
			captured, copied = log.encoded, bytes.Clone(log.encoded)
		}
	}
	decoded, err := log.decode()
	if err != nil || int(decoded.Dropped)+len(decoded.Entries) != commands || len(decoded.Entries) < 20 {
		t.Fatalf("the log is %v: %v", decoded, err)
	}
	for i, entry := range decoded.Entries {
		if want := strconv.Itoa(int(decoded.Dropped)+i) + " €"; !strings.HasPrefix(entry.Command, want) {
			t.Errorf("entry %d is %.20q, and should begin with %q", i, entry.Command, want)
		}
	}
}

type closed struct{ Sandbox }

func (closed) Network() *api.Network { return nil }

// BenchmarkLog is all that the log adds to a command.
func BenchmarkLog(b *testing.B) {
	table, log, output := &Table{Config: Config{ID: strings.Repeat("x", 20), Sandbox: closed{}}}, commandLog{}, bytes.Repeat([]byte("some output\n"), 1000)
	for _, code := range []int32{0, 1} {
		b.Run("exit "+strconv.Itoa(int(code)), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c := endedCommand(table, "cd /task && python3 -m pytest -q tests/test_one.py", code, output)
				c.Exit.Hint = table.hintFor(c)
				log.add(c.logEntry())
			}
		})
	}
}
