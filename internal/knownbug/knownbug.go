// Package knownbug marks a test as expected to fail, for a bug that docs/known-issues.md lists, or a limit in docs/process-state.md.
//
//	func TestPipesKeepTheirBytes(t *testing.T) {
//		if knownbug.Shows(t, "ST-1", `\d+ bytes are missing`) {
//			return
//		}
//		...
//
// The fix deletes those three lines, and leaves a plain test.
//
// Invariant: a marked test always runs, and is green only if it fails in the way that its mark says.
// It runs in a process of its own, so that its failure, or its panic, is not the caller's.
//
// The package holds no locks.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// variable names the test that a child process is to run as a plain one.
const variable = "FORKYARD_KNOWN_BUG"

var errPassed = errors.New("the test passes: if the bug is fixed, remove its mark and its line in docs/known-issues.md")

// Shows must come first in its test, which must return if it reports true. It runs the test again in a child
// process, where it reports false, and fails unless the child fails with output that matches the regular expression.
func Shows(t *testing.T, bug, failure string) bool {
	t.Helper()
	if os.Getenv(variable) == t.Name() {
		return false
	}
	output, exit := rerun(t)
	if seen, err := judge(t.Name(), regexp.MustCompile(failure), output, exit); err != nil {
		t.Errorf("%s: %v\n%s", bug, err, output)
	} else {
		t.Logf("%s shows: %s", bug, seen)
	}
	return true
}

func rerun(t *testing.T) (output string, exit error) {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	child := exec.Command("/proc/self/exe", "-test.v", "-test.run="+strings.Join(levels, "/"))
	child.Args[0] = os.Args[0]
	if deadline, ok := t.Deadline(); ok {
		child.Args = append(child.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	child.Env = append(os.Environ(), variable+"="+t.Name())
	child.WaitDelay = 10 * time.Second // what a panic leaves behind may hold the pipe
	out, exit := child.CombinedOutput()
	return string(out), exit
}

// judge returns the line that shows the expected failure.
func judge(name string, failure *regexp.Regexp, output string, exit error) (string, error) {
	switch {
	case exit == nil && strings.Contains(output, "--- PASS: "+name+" ("):
		return "", errPassed
	case exit == nil:
		return "", errors.New("the test did not run")
	case strings.Contains(output, "WARNING: DATA RACE"):
		return "", errors.New("the test has a data race")
	}
	// A panic, and so a timeout, must itself be what is expected.
	if at := strings.Index(output, "\npanic: "); at >= 0 {
		output = output[at:]
	}
	at := failure.FindStringIndex(output)
	if at == nil {
		return "", fmt.Errorf("the test fails for another reason than %q", failure)
	}
	line, _, _ := strings.Cut(output[strings.LastIndexByte(output[:at[0]], '\n')+1:], "\n")
	return strings.TrimSpace(line), nil
}
