//go:build known

package sandbox

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// One sandbox makes first writes to one file after another, and is held again and again, until that is in the middle of one.
func TestAHeldSandboxHoldsUpNoStrangersFirstWrite(t *testing.T) {
	y := newYard(t)
	stranger, victim := y.create(t, nil), y.create(t, nil)
	const files = "find /usr/lib /usr/include -type f -size +0 -size -64k -links 1"
	others := strings.Fields(victim.sh(files + " | tail -100"))
	stranger.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: "for f in $(" + files + `); do echo $f >>/at; : >>$f; done`})
	stranger.sh("until [ -s /at ]; do sleep 0.01; done")
	write := func(path string) int32 {
		r, err := victim.exec(&api.ExecRequest{Script: "timeout 3 sh -c ': >>" + path + "'"})
		check(t, err)
		return r.exit.GetCode()
	}
	for _, other := range others {
		stranger.Resources.Hold(true)
		at, err := stranger.read("/at")
		check(t, err)
		if code := write(other); code != 0 {
			t.Fatalf("the control, another file: exit %d", code)
		}
		release := time.AfterFunc(5*time.Second, func() { stranger.Resources.Hold(false) }) // not even a kill ends the wait
		paths := strings.Fields(at)
		if code := write(paths[len(paths)-1]); code != 0 {
			t.Fatalf("the file that the stranger was at: exit %d", code)
		}
		release.Stop()
		stranger.Resources.Hold(false)
		time.Sleep(10 * time.Millisecond)
	}
}
