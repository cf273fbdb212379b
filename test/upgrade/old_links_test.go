//go:build known

package upgrade

import (
	"archive/tar"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/client"
)

// OT-12
func TestAnUploadFollowsNoLinkOfAnOlderSave(t *testing.T) {
	c := startAs(t, levelOneBuild, "--hosts", "1")
	box, err := c.Create(t.Context(), "base", client.Options{})
	check(t, err)
	sh(t, box, "mkdir /tests /chosen; ln -s /chosen /tests/hidden")
	restartAs(c, thisBuild)
	box = c.SandboxAt(box.ID, box.Generation())
	check(t, box.WriteArchive(t.Context(), client.Place{Path: "/tests"}, func(add client.AddFunc) error {
		return add(&tar.Header{Typeflag: tar.TypeReg, Name: "hidden/answers", Mode: 0o644}, strings.NewReader(""))
	}))
	if found := strings.TrimSpace(sh(t, box, "find /tests /chosen -type f")); found != "/tests/hidden/answers" {
		t.Errorf("the upload went to %s", found)
	}
}
