package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

const (
	namedDurations = "named durations"
	unrelatedHeads = "unrelated statements in the head of an if"
	otherMethods   = "methods of the next widest type"
)

// widestTypes are counted by name. All others share one limit, so that their methods do not just move.
var widestTypes = []string{"ledger.Ledger", "host.Host", "gateway.Gateway"}

// A shape has the places that count towards each measure.
type shape map[string][]string

// TestShape holds the product's source to shape.txt, whose numbers may only fall.
func TestShape(t *testing.T) {
	found, limits := shapeOf(clustertest.Checkout(), "api", "client", "cmd", "internal"), readBudgets("shape.txt")
	for _, name := range slices.Sorted(maps.Keys(found)) {
		got := float64(len(found[name]))
		limit, known := limits[name]
		switch {
		case known && got > limit:
			t.Errorf("%s: %v, and the limit is %v. `go test -v ./test/cost -run Shape -places` lists them.", name, got, limit)
		case *rewrite:
			limits[name] = got
		case got != limit:
			t.Errorf("%s: %v, and shape.txt has %v. Keep the gain with `make budgets`.", name, got, limit)
		}
		if *places {
			t.Logf("%s:\n%s", name, strings.Join(found[name], "\n"))
		}
	}
	if *rewrite {
		writeBudgets("shape.txt", limits)
	}
}

func TestShapeCountsWhatItShould(t *testing.T) {
	found, positions := shape{}, token.NewFileSet()
	found.add(positions, value(parser.ParseFile(positions, "", `package host
		const every, most = 2 * time.Second, 3
		func (h *Host) f() {
			const patience = time.Minute
			if results[b] = nil; !r.Paused() {}
			if time.Sleep(every); done {}
			if h.n++; h.n > most {}
			if err = g(); err != nil {}
			if x := g(); done {}
		}`, 0)))
	if got := fmt.Sprint(len(found[namedDurations]), len(found[unrelatedHeads]), len(found["methods of host.Host"])); got != "2 2 1" {
		t.Errorf("got %v", found)
	}
}

func shapeOf(root string, dirs ...string) shape {
	found, positions := shape{}, token.NewFileSet()
	for _, dir := range dirs {
		must(filepath.WalkDir(filepath.Join(root, dir), func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && (entry.Name() == "testdata" || strings.HasSuffix(entry.Name(), "test")):
				return fs.SkipDir
			case strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go"):
				if file := value(parser.ParseFile(positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)); !ast.IsGenerated(file) {
					found.add(positions, file)
				}
			}
			return nil
		}))
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if owner, ok := strings.CutPrefix(name, "methods of "); ok && !slices.Contains(widestTypes, owner) {
			if len(found[name]) > len(found[otherMethods]) {
				found[otherMethods] = found[name]
			}
			delete(found, name)
		}
	}
	return found
}

func (s shape) add(positions *token.FileSet, file *ast.File) {
	ast.Inspect(file, func(node ast.Node) bool {
		count := func(name string) { s[name] = append(s[name], positions.Position(node.Pos()).String()) }
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Recv != nil {
				count("methods of " + file.Name.Name + "." + strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*"))
			}
		case *ast.ValueSpec:
			for _, expression := range node.Values {
				if isDuration(expression) {
					count(namedDurations)
				}
			}
		case *ast.IfStmt:
			if node.Init != nil && !related(node.Init, node.Cond) {
				count(unrelatedHeads)
			}
		}
		return true
	})
}

func isDuration(expression ast.Expr) bool {
	switch e := ast.Unparen(expression).(type) {
	case *ast.BinaryExpr:
		return isDuration(e.X) || isDuration(e.Y)
	case *ast.SelectorExpr:
		return slices.Contains([]string{"time.Nanosecond", "time.Microsecond", "time.Millisecond", "time.Second", "time.Minute", "time.Hour"}, types.ExprString(e))
	}
	return false
}

// related reports whether the first statement of an if declares variables for it, or sets something that its condition reads.
func related(first ast.Stmt, condition ast.Expr) bool {
	var set []ast.Expr
	switch first := first.(type) {
	case *ast.AssignStmt:
		if first.Tok == token.DEFINE {
			return true
		}
		set = first.Lhs
	case *ast.IncDecStmt:
		set = []ast.Expr{first.X}
	}
	for node := range ast.Preorder(condition) {
		read, ok := node.(ast.Expr)
		if ok && slices.ContainsFunc(set, func(e ast.Expr) bool { return types.ExprString(e) == types.ExprString(read) }) {
			return true
		}
	}
	return false
}
