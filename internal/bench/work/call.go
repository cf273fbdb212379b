package work

import (
	"crypto/sha256"
	"fmt"
)

// Kind is what a call does.
type Kind string

// The kinds of call. Look stands for Read or Grep, evenly.
const (
	Setup  Kind = "setup"
	Answer Kind = "answer"
	Look   Kind = "look"
	Read   Kind = "read"
	Grep   Kind = "grep"
	Edit   Kind = "edit"
	Ask    Kind = "ask"
	Git    Kind = "git"
	Tests  Kind = "tests"
	Grade  Kind = "grade"
)

// Dir is where a task lives in its sandbox. Elsewhere, set TASK and PORT.
const Dir = "/task"

const prelude = `set -eo pipefail; export LC_ALL=C; cd "${TASK:-` + Dir + `}"; `

// Call is a bash script and what it must print.
type Call struct {
	Kind   Kind
	Script string
	Stdin  []byte
	// Want summarizes the right output. Or, if set, is right as well.
	Want, Or string
}

// script gathers the parts of a call.
type script struct {
	text  string
	stdin []byte
	out   []byte
}

func (s *script) run(format string, args ...any) { s.text += fmt.Sprintf(format, args...) + "\n" }

func (s *script) prints(format string, args ...any) { s.out = fmt.Appendf(s.out, format, args...) }

// ask has bash put a request to the background process, and print the reply.
func (s *script) ask(format string, args ...any) {
	s.run(`exec 3<>/dev/tcp/127.0.0.1/${PORT:-7000}; echo %s >&3; read -r reply <&3; exec 3<&-; echo "$reply"`,
		fmt.Sprintf(format, args...))
}

func (s *script) call(kind Kind) Call {
	return Call{Kind: kind, Script: prelude + s.text, Stdin: s.stdin, Want: summary(s.out)}
}

// summary keeps short output whole, so that a wrong answer can be read.
func summary(out []byte) string {
	const short = 300
	if len(out) <= short {
		return string(out)
	}
	return fmt.Sprintf("%s... (%d bytes, SHA-256 %x)", out[:65], len(out), sha256.Sum256(out))
}

// WrongError is a wrong answer. One voids a run.
type WrongError struct{ msg string }

func (e *WrongError) Error() string { return e.msg }

// Wrongf reports a wrong answer that was found by other means than Check.
func Wrongf(format string, args ...any) error { return &WrongError{fmt.Sprintf(format, args...)} }

// Check returns a *WrongError unless the call succeeded with the right output.
func (c Call) Check(exit int, stdout, stderr []byte) error {
	got := summary(stdout)
	if exit == 0 && (got == c.Want || c.Or != "" && got == c.Or) {
		return nil
	}
	return Wrongf("wrong answer to %s: exit %d, stdout %q, want %q, stderr %q, script %q",
		c.Kind, exit, got, c.Want, stderr[max(0, len(stderr)-500):], c.Script[len(prelude):])
}
