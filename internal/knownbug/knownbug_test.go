package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// behaviour tells a copy of this binary how its marked test is to end.
const behaviour = "FORKYARD_KNOWN_BUG_BEHAVIOUR"

func TestMarked(t *testing.T) {
	t.Run("a case (of one)", func(t *testing.T) {
		if Shows(t, "XX-1", `\d+ bytes are missing`) {
			return
		}
		switch os.Getenv(behaviour) {
		case "":
			t.Fatal("7 bytes are missing")
		case "passes":
			t.Log("0 bytes are missing")
		case "fails otherwise":
			t.Fatal("no cluster")
		case "panics":
			panic("7 bytes are missing")
		case "panics otherwise":
			t.Error("7 bytes are missing")
			panic("no cluster")
		case "races":
			t.Fatal("7 bytes are missing\nWARNING: DATA RACE")
		case "skips":
			t.SkipNow() //nolint:forbidigo // the mark must refuse this
		}
	})
}

func TestOnlyTheExpectedFailureIsGreen(t *testing.T) {
	for how, want := range map[string]struct {
		green bool
		says  string
	}{
		"":                 {true, "XX-1 shows: knownbug_test.go"},
		"panics":           {true, "XX-1 shows: panic: 7 bytes are missing"},
		"passes":           {false, "XX-1: the test passes"},
		"fails otherwise":  {false, "XX-1: the test fails for another reason"},
		"panics otherwise": {false, "XX-1: the test fails for another reason"},
		"races":            {false, "XX-1: the test has a data race"},
		"skips":            {false, "XX-1: the test did not run"},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			run := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
			run.Env = append(os.Environ(), behaviour+"="+how)
			out, err := run.CombinedOutput()
			if (err == nil) != want.green || !strings.Contains(string(out), want.says) {
				t.Errorf("got %v, want %+v:\n%s", err, want, out)
			}
		})
	}
}
