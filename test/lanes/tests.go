package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A test is a top-level Go test, a Python test, or a suite's script.
type test struct {
	suite *suite
	// path is a Go test's directory, or a Python test's file.
	path string
	// name is empty for a script, and for a Python file that has yet to be collected.
	name string
}

func (t test) id() string {
	if t.suite.script != nil {
		return t.suite.name
	}
	return t.path + "::" + t.name
}

var (
	goTestName     = regexp.MustCompile(`^(Test|Fuzz|Example)($|[^a-z])`)
	pythonTestFile = regexp.MustCompile(`^(test_.*|.*_test)\.py$`)
	// The go command passes over the same, but for the last three.
	notSource = regexp.MustCompile(`^([._].+|testdata|node_modules|bin|dist)$`)
)

// findTests reads the checkout, and fails if a test is in no suite.
func findTests(ctx context.Context) (tests []test, err error) {
	for _, s := range suites {
		if s.script != nil {
			tests = append(tests, test{suite: s})
		}
	}
	var strays []error
	err = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && notSource.MatchString(entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			found, err := goTests(path)
			tests, strays = append(tests, found...), append(strays, err)
		case pythonTestFile.MatchString(entry.Name()):
			found := pythonSuites(path)
			if len(found) == 0 {
				strays = append(strays, fmt.Errorf("%s is in no lane: see test/lanes/suites.go", path))
			}
			for _, s := range found {
				tests = append(tests, test{suite: s, path: path})
			}
		}
		return ctx.Err()
	})
	// A walk goes into a package's subdirectories between its files.
	slices.SortStableFunc(tests, func(a, b test) int { return strings.Compare(a.path, b.path) })
	return tests, errors.Join(err, errors.Join(strays...))
}

func goTests(path string) (tests []test, err error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	dir, constraint := filepath.Dir(path), ""
	for _, group := range file.Comments {
		if text, ok := strings.CutPrefix(group.List[0].Text, "//go:build "); ok && group.Pos() < file.Package {
			constraint = text
		}
	}
	if elsewhere[dir+": "+constraint] != "" {
		return nil, nil
	}
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Recv != nil || f.Name.Name == "TestMain" || !goTestName.MatchString(f.Name.Name) {
			continue
		}
		body := source[f.Pos()-file.FileStart : f.End()-file.FileStart]
		s := goSuite(dir, constraint, bytes.Contains(body, []byte("knownbug.Shows(")))
		if s == nil {
			return nil, fmt.Errorf("%s of %s is in no lane: see test/lanes/suites.go", f.Name.Name, path)
		}
		tests = append(tests, test{s, dir, f.Name.Name})
	}
	return tests, nil
}

// collect puts each Python file's tests in its place. That needs their environments.
func collect(ctx context.Context, tests []test) ([]test, error) {
	files := map[*suite][]string{}
	for _, t := range tests {
		if t.suite.python != "" {
			files[t.suite] = append(files[t.suite], strings.TrimPrefix(t.path, sdk+"/"))
		}
	}
	collected := make([][]test, len(suites))
	var all errgroup.Group
	for i, s := range suites {
		if files[s] == nil {
			continue
		}
		all.Go(func() error {
			args := append(s.pytest("-q", "--collect-only"), files[s]...)
			cmd := exec.CommandContext(ctx, args[0], args[1:]...)
			cmd.Dir = sdk
			out, err := cmd.CombinedOutput()
			const noTests = 5
			if err != nil && cmd.ProcessState.ExitCode() != noTests {
				return fmt.Errorf("collecting %s: %w\n%s", s.name, err, out)
			}
			ids, _, _ := strings.Cut(string(out), "\n\n")
			for line := range strings.SplitSeq(ids, "\n") {
				if file, name, ok := strings.Cut(line, "::"); ok {
					collected[i] = append(collected[i], test{s, sdk + "/" + file, name})
				}
			}
			return nil
		})
	}
	err := all.Wait()
	return append(slices.DeleteFunc(tests, func(t test) bool { return t.suite.python != "" }), slices.Concat(collected...)...), err
}

// pytest returns a command for the directory sdk.
func (s *suite) pytest(args ...string) []string {
	return append([]string{absolute(s.venv + "/bin/pytest"), "-p", "no:cacheprovider", "-m", s.markers}, args...)
}

func absolute(path string) string {
	path, err := filepath.Abs(path)
	if err != nil {
		panic(err) // the working directory is gone
	}
	return path
}
