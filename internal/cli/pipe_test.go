package cli_test

import (
	"bufio"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

// TestAReaderThatHasEnoughIsNoFault is SDK-7, as with `forkyard exec ... | head -1`.
func TestAReaderThatHasEnoughIsNoFault(t *testing.T) {
	cluster := clustertest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	created, err := cluster.Command(ctx, "create", "base").Output()
	if err != nil {
		t.Fatal(err)
	}
	box := strings.TrimSpace(string(created))
	cmd := cluster.Command(ctx, "exec", "-n", "--shell=a", box, "--", "echo first; seq 100000; sleep 1000")
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(out).ReadString('\n'); line != "first\n" {
		t.Fatalf("it wrote %q: %v", line, err)
	}
	out.Close()
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 141 || complaint.Len() > 0 {
		t.Errorf("it ended with %v: %s", cmd.ProcessState, &complaint)
	}

	// A caller that is cut off keeps its turn for a minute.
	soon, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	if out, err := cluster.Command(soon, "exec", "-n", "--shell=a", box, "--", "true").CombinedOutput(); err != nil {
		t.Errorf("the next script ended with %v: %s", err, out)
	}
}
