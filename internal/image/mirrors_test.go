package image

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyANameWithARegistryOrAMirrorIsAReference(t *testing.T) {
	mirrored := Registries{Mirrors: []string{"docker.io=127.0.0.1:1/hub"}}
	for image, want := range map[string][2]bool{
		"registry.example/task": {true, true}, "localhost:5000/a/b:c": {true, true}, "docker.io/python:3": {true, true},
		"typo": {false, true}, "python:3.12": {false, true}, "team/task": {false, true}, "v1.2": {false, true},
		BaseName: {}, "registry.example/Upper": {},
	} {
		if got := [2]bool{Registries{}.IsReference(image), mirrored.IsReference(image)}; got != want {
			t.Errorf("%s, without a mirror and with one: %v", image, got)
		}
	}
}

func TestWrongMirrorsAndLoginsAreFoundAtTheStart(t *testing.T) {
	for _, entry := range []string{"mirror.example", "docker.io=", "=mirror.example", "docker.io=https://mirror.example", "docker.io=mirror"} {
		if (Registries{Mirrors: []string{entry}}).Check() == nil {
			t.Errorf("%q is taken for a mirror", entry)
		}
	}
	logins := Registries{Logins: filepath.Join(t.TempDir(), "logins")}
	if logins.Check() == nil {
		t.Error("a missing file is taken for logins")
	}
	os.WriteFile(logins.Logins, []byte("robot:sesame"), 0o600)
	if err := logins.Check(); err == nil || strings.Contains(err.Error(), "sesame") {
		t.Errorf("a file of another kind: %v", err)
	}
}
