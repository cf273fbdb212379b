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

	section     = regexp.MustCompile(`\]\(([\w./-]*)#([\w-]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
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

// anchors returns the names that GitHub gives to a page's headings.
func anchors(text []byte) (all []string) {
	for _, match := range heading.FindAllSubmatch(text, -1) {
		name := punctuation.ReplaceAllString(strings.ToLower(string(match[1])), "")
		all = append(all, strings.ReplaceAll(name, " ", "-"))
	}
	return all
}

// The journal's own headings are left out, as its pages are not kept up to date.
func TestEveryLinkToASectionOfTheManualLeadsToAHeading(t *testing.T) {
	for name := range references(t) {
		if path.Ext(name) != ".md" {
			continue
		}
		text, err := fs.ReadFile(checkout, name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range section.FindAllSubmatch(text, -1) {
			target := name
			if len(match[1]) > 0 {
				target = path.Join(path.Dir(name), string(match[1]))
			}
			page, err := fs.ReadFile(checkout, target)
			if err == nil && !strings.HasPrefix(target, "journal/") && !slices.Contains(anchors(page), string(match[2])) {
				t.Errorf("%s: %s has no heading #%s", name, target, match[2])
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
