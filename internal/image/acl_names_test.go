package image

import (
	"archive/tar"
	"bytes"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestAnACLsNameIsFoundInALargePasswd(t *testing.T) {
	if knownbug.Shows(t, "BP-4", `whose name is not in an /etc/passwd`) {
		return
	}
	e := file("a", "1")
	e.PAXRecords = map[string]string{"SCHILY.acl.access": "user::rw-\nuser:ann:r-x\ngroup::r--\nmask::rwx\nother::---\n"}
	users := "ann:x:1000:1000::/:\n" + strings.Repeat("other:x:1001:1001::/:\n", 60000)
	if _, err := tryImport(t, t.Context(), bytes.NewReader(archive(t, e, file("etc/passwd", users)))); err != nil {
		t.Error(err)
	}
}

func TestAnACLsNameIsFoundInAPasswdThatIsAHardLink(t *testing.T) {
	if knownbug.Shows(t, "BP-4", `whose name is not in an /etc/passwd`) {
		return
	}
	e := file("a", "1")
	e.PAXRecords = map[string]string{"SCHILY.acl.access": "user::rw-\nuser:ann:r-x\ngroup::r--\nmask::rwx\nother::---\n"}
	users, link := file("etc/passwd-", "ann:x:1000:1000::/:\n"), special(tar.TypeLink, "etc/passwd", "etc/passwd-")
	if _, err := tryImport(t, t.Context(), bytes.NewReader(archive(t, e, users, link))); err != nil {
		t.Error(err)
	}
}
