package bugs

import (
	"net/http"
	"os"
	"regexp"
	"syscall"
	"testing"
)

// OT-1. No janitor of the real cluster is running, so its marks stand still, and only its host can object.
func TestADrillFromAFreshBackupEndsNoRealSandbox(t *testing.T) {
	t.Parallel()
	s, drill := newSite(t), newSite(t)
	s.startOn(s.path("store"), s.path("store"))
	running := s.withState("unsaved")
	s.end("janitor", syscall.SIGTERM)
	drill.restoreEtcd(s.backUpEtcd())
	check(t, os.Symlink(s.path("store"), drill.path("store")))
	drill.startJanitor("store")
	if _, err := drill.run("gc"); err == nil {
		t.Error("the drill has collected")
	}
	drill.shutDown()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	s.wantState(running, "unsaved")
}

// OT-1.
func TestAClusterThatWasStoppedWholeServesAndAsksForATakeOver(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startOn(s.path("store"), s.path("store"))
	box := s.withState("saved")
	check(t, box.Pause(t.Context()))
	s.end("host", syscall.SIGTERM)
	s.end("janitor", syscall.SIGTERM)
	s.start("janitor", "janitor", "--name", "janitor", "--store", s.path("store"), "--monitor", "127.0.0.1:0")
	s.startHost("host", "store")
	s.wantState(box, "saved")
	check(t, box.Pause(t.Context()))
	s.awaitProblem("fsck --take-over")
	monitor := "http://" + string(regexp.MustCompile(`monitoring address=(\S+)`).FindSubmatch(must(os.ReadFile(s.path("janitor.log")))(t))[1])
	awaitHealth(t, monitor, http.StatusServiceUnavailable, "fsck --take-over")
	must(s.run("fsck", "--quick", "--take-over"))(t)
	must(s.run("gc"))(t)
	awaitHealth(t, monitor, http.StatusOK, "")
}
