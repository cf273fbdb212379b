package e2e

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A process whose stat calls cannot all be redirected has its snapshot refused. A pause saves it, and the resume warns.
func TestAResumeWarnsOfWhatThePauseCouldNotKeep(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := clustertest.Start(t, "--hosts", "2")
	box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
	sh(t, box, `gcc -xc -o /odd - <<'END'
#include <unistd.h>
asm("cramped: .cfi_startproc; jz 1f; jc 2f; 1: syscall; 2: inc %eax; ret; .cfi_endproc");
int main(void) { if (fork() == 0) pause(); }
END
/odd >/dev/null 2>&1`)
	_, err := box.Snapshot(ctx)
	wantKind(t, "a snapshot", err, api.Uncapturable)
	check(t, box.Pause(ctx))
	outcomes := must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Host: "host1"}))(t)
	for _, warnings := range [][]string{outcomes[0].Warnings, usageOf(t, box).Warnings} {
		if len(warnings) != 1 || !strings.Contains(warnings[0], "(odd)") {
			t.Errorf("the warnings are %q", warnings)
		}
	}
	wantOutput(t, box, "pgrep -c odd", "1")
}
