package main

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

// asRig makes the test's binary the rig, which starts itself for its roles.
const asRig = "SCALE_TEST_AS_RIG"

func TestMain(m *testing.M) {
	if os.Getenv(asRig) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// The rig checks every answer itself.
func TestEveryPhaseRunsUnderTLS(t *testing.T) {
	binary, err := clustertest.Binary()
	if err != nil {
		t.Fatal(err)
	}
	keys := t.TempDir()
	if err := wire.Generate(keys, nil); err != nil {
		t.Fatal(err)
	}
	rig := exec.CommandContext(t.Context(), os.Args[0], "-forkyard", binary, "-keys", keys, "-memory", t.TempDir(),
		"-hosts", "3", "-tasks", "4", "-live", "320", "-rate", "40", "-rollouts", "32", "-for", "1s",
		"storm", "fill", "calls+churn", "pause", "resume", "calls", "save-each", "destroy-each", "destroy")
	rig.Env = append(os.Environ(), asRig+"=1", "GORACE=halt_on_error=1")
	out, err := rig.CombinedOutput()
	if want := regexp.MustCompile(`(?s)pause +320 .*resume +320 .*calls +40 .*destroy +256 `); err != nil || !want.Match(out) {
		t.Fatalf("%v\n%s", err, out)
	}
}
