package version

import (
	"os"
	"regexp"
	"testing"
)

func TestEveryPlaceNamesTheSameRelease(t *testing.T) {
	for path, pattern := range map[string]string{
		"../../CHANGELOG.md":              `(?m)^## (\d\S*)`, // "Unreleased" may come first
		"../../sdk/python/pyproject.toml": `(?m)^version = "(.*)"`,
	} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if found := regexp.MustCompile(pattern).FindSubmatch(text); found == nil || string(found[1]) != Release {
			t.Errorf("%s has %q, and the code has %s", path, found, Release)
		}
	}
}
