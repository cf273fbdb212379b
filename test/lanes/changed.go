package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const module = "github.com/forkyard/forkyard/"

// everybodyReads has the paths that any test may depend on.
var everybodyReads = []string{"go.mod", "go.sum", "Makefile", "scripts", "test/lanes"}

// affected returns the tests that the changes since a commit can affect, whether or not those are committed.
func affected(ctx context.Context, tests []test, since string) ([]test, error) {
	changed, err := lines(ctx, "git", "diff", "--name-only", "--no-renames", "--merge-base", since)
	if err != nil {
		return nil, err
	}
	added, err := lines(ctx, "git", "ls-files", "--others", "--exclude-standard")
	if err != nil {
		return nil, err
	}
	listed, err := lines(ctx, "go", "list", "-test", "-tags", "ceph,known", "-f", `{{.ImportPath}}:{{join .Deps ":"}}`, "./...")
	if err != nil {
		return nil, err
	}
	graph, changed := readImports(listed), append(changed, added...)
	return slices.DeleteFunc(tests, func(t test) bool {
		return !slices.ContainsFunc(changed, func(file string) bool { return graph.affects(file, t) })
	}), nil
}

// imports has all that each package of this module imports from it, directly or not. That of DIR.test includes DIR.
type imports map[string][]string

func readImports(listed []string) imports {
	graph := imports{}
	for _, line := range listed {
		var dirs []string
		for path := range strings.SplitSeq(line, ":") {
			path, _, _ = strings.Cut(path, " ") // what follows names the test that it is compiled for
			if dir, ours := strings.CutPrefix(path, module); ours {
				dirs = append(dirs, dir)
			}
		}
		graph[dirs[0]] = append(graph[dirs[0]], dirs...)
	}
	return graph
}

func (graph imports) affects(file string, t test) bool {
	beneath := func(path string) bool { return path == "." || strings.HasPrefix(file+"/", path+"/") }
	if slices.ContainsFunc(everybodyReads, beneath) || slices.ContainsFunc(t.suite.reads, beneath) {
		return true
	}
	owner := filepath.Dir(file)
	for owner != "." && graph[owner] == nil {
		owner = filepath.Dir(owner)
	}
	if strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/") {
		return owner == t.path
	}
	return slices.Contains(graph[t.path+".test"], owner) || slices.Contains(t.suite.reads, product) && slices.Contains(graph[product], owner)
}

func lines(ctx context.Context, args ...string) ([]string, error) {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(args, " "), err)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' }), nil
}
