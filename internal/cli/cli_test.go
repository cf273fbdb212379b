package cli_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

// prelude gives the scripts their checks. `fails STATUS TEXT COMMAND...` expects that status and that text on stderr.
const prelude = `
forkyard() { "$FORKYARD" "$@"; }
is() { [[ $1 == $2 ]] || { echo "got: $1"; false; }; }
json() { python3 -c "import json, sys; j = json.load(sys.stdin); print($1)"; }
fails() { local status=0 text; text=$("${@:3}" 2>&1 >/dev/null) || status=$?; is "$status $text" "$1 *$2*"; }
source "$0"
`

// TestScripts runs each of testdata/*.sh as a user would, against a real cluster, until its first failure.
func TestScripts(t *testing.T) {
	scripts, err := filepath.Glob("testdata/*.sh")
	if err != nil || len(scripts) == 0 {
		t.Fatal("no scripts: ", err)
	}
	cluster := clustertest.Start(t, "--hosts", "2")
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".sh"), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			here, _ := os.Getwd()
			forkyard := cluster.Command(ctx)
			cmd := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", prelude, filepath.Join(here, script))
			cmd.Dir, cmd.Env, cmd.WaitDelay = t.TempDir(), append(forkyard.Env, "FORKYARD="+forkyard.Path), time.Second
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v:\n%s", err, out[max(0, len(out)-3000):])
			}
		})
	}
}
