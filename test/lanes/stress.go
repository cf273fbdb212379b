package main

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// crowd is how many copies of a quiet lane a stress run puts on the same cores.
const crowd = 3

// stressLanes returns that many copies of the tests' lanes. Tests that the record does not know are crowded like quiet ones.
func stressLanes(tests []test, times int, costs record) (lanes []*lane) {
	for _, t := range tests {
		if _, known := costs[t.id()]; !known {
			costs[t.id()] = cost{wall: costs.of(t).wall}
		}
	}
	once := cut(tests, costs)
	for round := range times {
		for _, l := range once {
			again := *l
			again.name, again.use = fmt.Sprint(l.name, "-", round+1), mostUse/crowd
			lanes = append(lanes, &again)
		}
	}
	return lanes
}

// spin keeps a busy loop on each of our cores until ctx ends.
func spin(ctx context.Context) error {
	cores, err := ownCores()
	for i := 0; i < len(cores) && err == nil; i++ {
		// It ends with us, however we end.
		loop := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(cores[i]), "sh", "-c", `while kill -0 $PPID; do :; done`)
		loop.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err = loop.Start(); err == nil {
			go func() { _ = loop.Wait() }() // it is killed
		}
	}
	return err
}

// A declaration is a top-level one in a file of tests, or one case in a Go table of tests that has names for keys.
type declaration struct {
	name, key   string
	first, last int
}

// An edit is a file of tests, with the declarations in it that have changed.
type edit struct {
	path    string
	changed []declaration
}

var hunk = regexp.MustCompile(`^@@ \S+ \+(\d+)(?:,(\d+))? @@`)

// readEdits returns the files of tests that have changed since a commit, whether or not that is committed.
func readEdits(ctx context.Context, since string) (edits []edit, err error) {
	changed, err := lines(ctx, "git", "diff", "--name-only", "--no-renames", "--diff-filter=d", "--merge-base", since)
	if err != nil {
		return nil, err
	}
	added, err := lines(ctx, "git", "ls-files", "--others", "--exclude-standard")
	if err != nil {
		return nil, err
	}
	for _, path := range slices.Concat(changed, added) {
		if !strings.HasSuffix(path, "_test.go") && !pythonTestFile.MatchString(filepath.Base(path)) {
			continue
		}
		diff, err := lines(ctx, "git", "diff", "-U0", "--no-renames", "--merge-base", since, "--", path)
		if err != nil {
			return nil, err
		}
		all, _, err := declarations(path)
		if err != nil {
			return nil, err
		}
		edits = append(edits, edit{path, slices.DeleteFunc(all, func(d declaration) bool { return !slices.Contains(added, path) && !touches(diff, d) })})
	}
	return edits, nil
}

func touches(diff []string, d declaration) bool {
	return slices.ContainsFunc(diff, func(line string) bool {
		match := hunk.FindStringSubmatch(line)
		if match == nil {
			return false
		}
		first, _ := strconv.Atoi(match[1])
		count, _ := strconv.Atoi(match[2])
		if match[2] == "0" { // lines were deleted after that one
			return d.first <= first && first < d.last
		}
		return d.first < first+max(count, 1) && first <= d.last
	})
}

// editedTests returns the tests that have changed, and those beside them that name a changed helper, constant or fixture.
func editedTests(tests []test, edits []edit) (chosen []test, err error) {
	for _, e := range edits {
		place, files := e.path, []string{e.path}
		if strings.HasSuffix(e.path, ".go") {
			place = filepath.Dir(e.path)
			files, _ = filepath.Glob(place + "/*_test.go") // the pattern is well formed
		}
		for _, file := range files {
			all, source, err := declarations(file)
			if err != nil {
				return nil, err
			}
			for _, d := range all {
				for _, change := range e.changed {
					// A table of cases may be run from another file. A helper's users there would be too many.
					named := regexp.MustCompile(`\b` + regexp.QuoteMeta(change.name) + `\b`)
					if (file == e.path || change.key != "") && slices.ContainsFunc(source[d.first-1:d.last], named.MatchString) {
						chosen = appendTests(chosen, tests, place, d.name, change.key)
					}
				}
			}
		}
	}
	slices.SortStableFunc(chosen, func(a, b test) int { return strings.Compare(a.path, b.path) })
	return chosen, nil
}

// appendTests adds the tests of one function, which in Python has one for each of its parameters.
func appendTests(chosen, tests []test, path, function, subtest string) []test {
	for _, t := range tests {
		name, _, _ := strings.Cut(t.name, "[")
		name, _, _ = strings.Cut(name, "::")
		if subtest != "" {
			t.name += "/" + strings.ReplaceAll(subtest, " ", "_")
		}
		if t.path == path && name == function && !slices.Contains(chosen, t) {
			chosen = append(chosen, t)
		}
	}
	return chosen
}

// declarations returns those of a file, and its lines.
func declarations(path string) ([]declaration, []string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	source := strings.Split(string(text), "\n")
	if strings.HasSuffix(path, ".go") {
		all, err := goDeclarations(path, text)
		return all, source, err
	}
	const script = `
import ast, sys
for node in ast.parse(open(sys.argv[1]).read()).body:
    names = [n.id for target in getattr(node, "targets", []) for n in ast.walk(target) if isinstance(n, ast.Name)]
    for name in [node.name] if hasattr(node, "name") else names:
        print(name, min(n.lineno for n in [node, *getattr(node, "decorator_list", [])]), node.end_lineno)
`
	listed, err := lines(context.Background(), "python3", "-c", script, path)
	all := make([]declaration, len(listed))
	for i := 0; i < len(listed) && err == nil; i++ {
		_, err = fmt.Sscan(listed[i], &all[i].name, &all[i].first, &all[i].last)
	}
	return all, source, err
}

func goDeclarations(path string, text []byte) (all []declaration, err error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	add := func(name, key string, node ast.Node) {
		all = append(all, declaration{name, key, positions.Position(node.Pos()).Line, positions.Position(node.End()).Line})
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			add(node.Name.Name, "", node)
			return false
		case *ast.ValueSpec:
			cases := tableCases(node)
			for key, entry := range cases {
				add(node.Names[0].Name, key, entry)
			}
			for i := 0; len(cases) == 0 && i < len(node.Names); i++ {
				add(node.Names[i].Name, "", node)
			}
			return false
		}
		return true
	})
	return all, nil
}

// tableCases returns the entries of a variable like execTests, which is a map from the names of subtests to their functions.
func tableCases(spec *ast.ValueSpec) map[string]ast.Node {
	cases := map[string]ast.Node{}
	if len(spec.Values) == 0 || !strings.HasSuffix(spec.Names[0].Name, "Tests") {
		return nil
	}
	table, _ := spec.Values[0].(*ast.CompositeLit)
	for i := 0; table != nil && i < len(table.Elts); i++ {
		if entry, ok := table.Elts[i].(*ast.KeyValueExpr); ok {
			if key, ok := entry.Key.(*ast.BasicLit); ok {
				cases[strings.Trim(key.Value, "\"`")] = entry
			}
		}
	}
	return cases
}

// holds reports whether a test is in the file, or for Go in its package.
func (e edit) holds(t test) bool {
	return len(e.changed) > 0 && (t.path == e.path || t.path == filepath.Dir(e.path))
}
