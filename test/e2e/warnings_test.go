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

	var told []string
	listening := must(client.New(c.URL, c.Key, client.WithWarnings(func(id, text string) { told = append(told, id+": "+text) })))(t)
	defer listening.Close()
	same := listening.Sandbox(box.ID)
	for name, resume := range map[string]func(){
		"a resume":          func() { check(t, same.Resume(ctx)) },
		"a command":         func() { must(same.Run(ctx, "true"))(t) },
		"a file call":       func() { must(same.Stat(ctx, "/"))(t) },
		"a call that fails": func() { _, _ = same.Stat(ctx, "/missing") },
	} {
		sh(t, box, "pkill odd; /odd >/dev/null 2>&1")
		check(t, box.Pause(ctx))
		told = nil
		if resume(); len(told) != 1 || !strings.HasPrefix(told[0], box.ID) || !strings.Contains(told[0], "(odd)") {
			t.Errorf("%s warns of %q", name, told)
		}
	}
}
