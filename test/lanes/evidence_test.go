package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAHangShowsItsGoroutinesByStack(t *testing.T) {
	checkout(t, map[string]string{
		"go.mod":      "module github.com/forkyard/m",
		"p/p_test.go": "package p\nimport \"testing\"\nfunc TestA(t *testing.T) {\nfor i := 0; i < 50; i++ { go func() { select {} }() }\n<-make(chan int) }",
	})
	out, _ := exec.Command("go", "test", "-timeout", "1s", "./p").CombinedOutput()
	got := summary(string(out))
	for _, want := range []string{`goroutines: 1 \[chan receive\] p/p_test.go:5\n`, `goroutines: 50 \[select \(no cases\)\] p/p_test.go:4\n`} {
		if !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%s is not in\n%s", want, got)
		}
	}
}

func TestALaneNearItsLimitShowsStuckThreads(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sleeper.Wait() })
	if err := sleeper.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if _, err := syscall.Wait4(sleeper.Process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	t.Chdir("../..")
	if early := watch(time.Hour, t.TempDir())(); early != "" {
		t.Errorf("a lane that ended in time has %s", early)
	}
	if got := stuck(t.TempDir()); !strings.Contains(got, fmt.Sprintf("1 T %d sleep", sleeper.Process.Pid)) {
		t.Errorf("a stopped process is not in\n%s", got)
	}
}

func TestAFailureEndsWithItsConditions(t *testing.T) {
	now := time.Now()
	all := []result{
		{name: "failed", cores: "0,1", began: now, took: time.Minute, machine: machineSince(cpuTime{})},
		{name: "beside", cores: "0,1", began: now.Add(time.Second), took: time.Hour},
		{name: "later", cores: "0,1", began: now.Add(time.Hour), took: time.Hour},
		{name: "elsewhere", cores: "2,3", began: now, took: time.Hour},
	}
	got := conditions(all[0], "=== RUN TestA/seed=42\n--- FAIL: TestA/seed=42", all)
	if !regexp.MustCompile(`seeds \[42\], and shared its cores with \[beside\]. It ended with a load of \d+, \d+% of the CPU stolen, and \d+ GiB`).MatchString(got) {
		t.Error(got)
	}
}
