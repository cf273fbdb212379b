// Package docs checks that the documents hang together.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	checkout = os.DirFS("../..")
	link     = regexp.MustCompile(`\]\(([\w./-]+)[)#]`)
	made     = regexp.MustCompile(`^(\..+|dist|node_modules)$`)
	// A mention is how a comment or a message names a page.
	mention = regexp.MustCompile(`[ "(]((?:docs|journal)/[a-z0-9/-]+\.md)`)
)

// references returns the paths that each page or source file refers to.
func references(t *testing.T) map[string][]string {
	all := map[string][]string{}
	err := fs.WalkDir(checkout, ".", func(name string, entry fs.DirEntry, _ error) error {
		if entry.IsDir() && made.MatchString(entry.Name()) {
			return fs.SkipDir
		}
		if !slices.Contains([]string{".md", ".go", ".proto", ".py", ".sh"}, path.Ext(name)) {
			return nil
		}
		text, err := fs.ReadFile(checkout, name)
		pattern, from := mention, "."
		if path.Ext(name) == ".md" {
			pattern, from = link, path.Dir(name)
		}
		all[name] = nil
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			all[name] = append(all[name], path.Join(from, string(match[1])))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestEveryLinkLeadsToAFile(t *testing.T) {
	for name, targets := range references(t) {
		for _, target := range targets {
			if _, err := fs.Stat(checkout, target); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	all := references(t)
	for name := range all {
		index := "README.md"
		if strings.HasPrefix(name, "journal/") {
			index = path.Join(path.Dir(name), index)
		} else if !strings.HasPrefix(name, "docs/") {
			continue
		}
		if name != index && !slices.Contains(all[index], name) {
			t.Errorf("%s does not list %s", index, name)
		}
	}
}
