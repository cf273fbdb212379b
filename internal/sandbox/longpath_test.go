package sandbox

import (
	"strings"
	"testing"
)

func TestInheritedFilesWithLongPathsAreLinkedAndRenamed(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	deep := strings.Repeat("/"+strings.Repeat("x", 130), 20)
	b.sh("mkdir -p " + deep + "/dir; cd " + deep + "; echo a >linked; echo b >renamed; echo c >dir/f")
	b = b.replaceByChild(y)
	// mv would fall back on copying.
	b.sh("cd " + deep + `; ln linked /link; python3 -c 'import os; os.rename("renamed", "/renamed"); os.rename("dir", "/dir")'`)
	const look = "cat /link /renamed /dir/f; stat -c %h /link"
	equal(t, b.sh(look), "a\nb\nc\n2\n")
	equal(t, b.replaceByChild(y).sh(look), "a\nb\nc\n2\n")
}
