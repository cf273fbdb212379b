package upgrade

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

const isolatedVariable = "UPGRADE_TEST_ISOLATED"

func TestMain(m *testing.M) {
	if os.Getenv(isolatedVariable) != "" {
		jailtest.Isolate()
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}

// ranIsolated runs the test again in a network namespace with no way out, where it reports false. It first builds what that needs.
func ranIsolated(t *testing.T, commit string) bool {
	if os.Getenv(isolatedVariable) != "" {
		return false
	}
	buildOf(t, commit)
	_, _, err := image.Base(t.Context())
	check(t, err)
	again := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	if deadline, ok := t.Deadline(); ok {
		again.Args = append(again.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	again.Env = append(os.Environ(), isolatedVariable+"=1", "FORKYARD_BINARY="+buildOf(t, thisBuild))
	again.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // the death signal follows the thread
	defer runtime.UnlockOSThread()
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return true
}
