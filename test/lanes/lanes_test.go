package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func checkout(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for path, text := range files {
		os.MkdirAll(filepath.Dir(path), 0o755)
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestATestInNoLaneFailsTheRun(t *testing.T) {
	for path, text := range map[string]string{
		"test/new/a_test.go":       "package p\nfunc TestA(t *testing.T) {}",
		"internal/quota/a_test.go": "//go:build rare\n\npackage p\nfunc TestA(t *testing.T) {}",
		"scripts/test_a.py":        "def test_a(): pass",
	} {
		checkout(t, map[string]string{path: text})
		if _, err := findTests(t.Context()); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestOnlyOpenBugsAreLeftOutOfCI(t *testing.T) {
	const tests = "package p\nfunc TestFixed(t *testing.T) {}\nfunc TestOpen(t *testing.T) { knownbug" + ".Shows(t) }"
	checkout(t, map[string]string{"internal/a/a_test.go": "//go:build known\n\n" + tests, "internal/b/b_test.go": tests})
	found, err := findTests(t.Context())
	got := map[string]string{}
	for _, test := range found {
		if test.name != "" {
			got[test.id()] = test.suite.name
		}
	}
	want := map[string]string{
		"internal/a::TestFixed": "fixed-go", "internal/a::TestOpen": "known-go",
		"internal/b::TestFixed": "units", "internal/b::TestOpen": "units",
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestPartsAreEvenAndWhole(t *testing.T) {
	items := []int{9, 1, 1, 1, 6, 4, 4}
	for n, heaviest := range map[int]int{1: 26, 2: 14, 3: 9, 20: 9} {
		parts, most := evenParts(items, n, func(i int) int { return i }), 0
		for _, part := range parts {
			most = max(most, sum(part, func(i int) int { return i }))
		}
		if len(parts) > n || most != heaviest || !slices.Equal(slices.Concat(parts...), items) {
			t.Errorf("in %d: %v", n, parts)
		}
	}
}

func TestALaneFailsIfATestDidNotRun(t *testing.T) {
	checkout(t, map[string]string{
		"go.mod": "module m", logs + "/keep": "",
		"p/p_test.go": "package p\nimport \"testing\"\nfunc TestA(t *testing.T) {}\nfunc TestB(t *testing.T) { t.Fail() }",
	})
	s := &suite{cores: 1000, lanes: 1}
	var lanes []*lane
	for _, name := range []string{"TestA", "TestB", "TestC"} {
		lanes = append(lanes, &lane{name: name, suite: s, kind: alone, tests: []test{{s, "p", name}}})
	}
	results, err := schedule(t.Context(), lanes)
	if err != nil || len(results) != 3 || results[0].err != nil || results[1].err == nil || results[2].err == nil {
		t.Fatalf("got %v, %v", results, err)
	}
	if ended := results[0].began.Add(results[0].took); results[1].began.Before(ended) {
		t.Error("two lanes shared their cores")
	}
}

func TestAChangeAffectsWhatDependsOnIt(t *testing.T) {
	graph := readImports(strings.Fields(strings.ReplaceAll("@a:fmt @b:@a @c @a.test:@a @b.test:@b:@a @c.test:@c @cmd/forkyard:@b:@a", "@", module)))
	unit, cluster := &suite{}, &suite{reads: clusterReads}
	tests := []test{{unit, "a", ""}, {unit, "b", ""}, {cluster, "c", ""}}
	for file, want := range map[string]string{"a/a.go": "abc", "b/b.go": "bc", "a/a_test.go": "a", "b/testdata/x": "b", "README.md": "", "go.mod": "abc"} {
		got := ""
		for _, test := range tests {
			if graph.affects(file, test) {
				got += test.path
			}
		}
		if got != want {
			t.Errorf("%s affects %q, want %q", file, got, want)
		}
	}
}
