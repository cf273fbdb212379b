package warden

import (
	"os"
	"testing"
)

func TestOnlyTheSameDirectoryNamesAPredecessor(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	if err := NoteIncarnation(dir, "a:1", "old"); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if got := [...]string{TakePredecessor(copied, "a:1"), TakePredecessor(dir, "a:2"), TakePredecessor(dir, "a:2")}; got != [...]string{"", "old", ""} {
		t.Errorf("a copy, the directory, and the directory again give %q", got)
	}
}

func TestOnlyTheSameMachineFollowsAnEarlierBoot(t *testing.T) {
	for name, c := range map[string]struct {
		earlier, now place
		follows      bool
	}{
		"a restart":                     {place{"m", "1", 8, 2, "a"}, place{"m", "2", 9, 2, "a"}, true},
		"a disk on another machine":     {place{"m", "1", 8, 2, "a"}, place{"n", "2", 8, 2, "a"}, false},
		"machines with no id":           {place{"", "1", 8, 2, "a"}, place{"", "2", 8, 2, "a"}, false},
		"machines with one id":          {place{"m", "1", 8, 2, "a"}, place{"m", "2", 8, 2, "b"}, false},
		"a copy of the disk, same boot": {place{"m", "1", 8, 2, "a"}, place{"m", "1", 9, 2, "a"}, false},
	} {
		if c.now.follows(c.earlier) != c.follows {
			t.Errorf("%s: follows is %v", name, !c.follows)
		}
	}
}
