package local

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAClusterDeletesNoEnvButItsOwn(t *testing.T) {
	for name, test := range map[string]struct {
		path, text string
		ours       bool
	}{
		"its own":        {"env", "export FORKYARD_URL=http://127.0.0.1:7780\n", true},
		"another's file": {"env", "SECRET=1\n", false},
		"a directory":    {"env/reward.py", "export FORKYARD_URL=\n", false},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, test.path)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(test.text), 0o600); err != nil {
			t.Fatal(err)
		}
		lock, err := claim(dir)
		if err == nil {
			lock.Close()
		}
		if _, gone := os.Stat(path); (err == nil) != test.ours || (gone != nil) != test.ours {
			t.Errorf("%s: claiming gives %v, and looking for the file then %v", name, err, gone)
		}
	}
}
