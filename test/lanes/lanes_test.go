package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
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

func TestOnlyQuietLanesShareCores(t *testing.T) {
	narrow, wide := &suite{cores: 2}, &suite{cores: 4}
	busy, small := &lane{suite: narrow, kind: alone, use: 0.15}, func() *lane { return &lane{suite: narrow, use: 0.25} }
	waiting := []*lane{busy, small(), {suite: wide, kind: alone}, small(), small(), {suite: narrow, kind: alone, use: 0.05}}
	p, got := newPool([]int{0, 1, 2, 3, 4, 5}), ""
	for i, s := p.place(waiting); s != nil; i, s = p.place(waiting) {
		got += fmt.Sprint(i, s.cores)
		waiting = slices.Delete(waiting, i, i+1)
	}
	// The last two cores are kept for the wide lane, and a third small one would pass mostUse.
	if want := "0 [0 1]0 [2 3]1 [2 3]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestATestIsQuietOnlyIfTheRecordSaysSo(t *testing.T) {
	costs, s := record{"p::calm": {60, 6, 0.5}, "p::bursts": {60, 20, 1.9}, "p::test_it_is_scored": {60, 1, 0}}, &suite{cores: 2}
	for name, want := range map[string]kind{"calm": quiet, "bursts": alone, "new": alone, "test_it_is_scored": alone, "whose_disk_has_died": last} {
		if test := (test{s, "p", name}); kindOf(test, costs.of(test)) != want {
			t.Errorf("%s is not of kind %d", name, want)
		}
	}
}

func TestParallelTestsShareTheirCosts(t *testing.T) {
	s, output, costs := &suite{}, "", map[test]cost{}
	a, b, samples := test{s, "p", "TestA"}, test{s, "p", "TestB"}, []sample{{}}
	for i, lines := range []string{
		"", "=== RUN   TestA\n=== PAUSE TestA\n", "=== RUN   TestB\n=== RUN   TestB/x\n", "=== CONT  TestA\n", "--- PASS: TestB (2.00s)\n", "--- PASS: TestA (2.00s)\n",
	} {
		output += lines
		samples = append(samples, sample{float64(i + 1), float64(2 * (i + 1)), int64(len(output))})
	}
	apportion(samples, readEvents([]byte(output), 0, []test{a, b}), costs)
	if want := (map[test]cost{a: {4, 8, 0}, b: {2, 4, 0}}); !maps.Equal(costs, want) {
		t.Errorf("got %v", costs)
	}
}

func TestStressChoosesNewAndChangedTests(t *testing.T) {
	const goFile, pythonFile = "internal/a/a_test.go", sdk + "/tests/test_a.py"
	files := map[string]string{
		goFile: "package a\nfunc TestSame() {\n}\nfunc TestEdited() {\n\told()\n}\nfunc TestUser() { helper() }\nfunc helper() { old() }\n" +
			"var someTests = map[string]func(){\n\"Same\": nil,\n\"Edited\": old,\n}\n",
		"internal/a/table_test.go": "package a\nfunc TestTable() { run(someTests) }",
		pythonFile:                 "def test_same(): pass\n@old\ndef test_marked(): pass\nP = 'old'\ndef test_user(): P\n",
	}
	checkout(t, files)
	const commit = "git init -q; git add -A; git -c user.name=t -c user.email=t@example.org commit -qm first"
	if out, err := exec.Command("sh", "-ec", commit+`; sed -i s/old/new/ "$@"; echo 'package a; func TestNew() {}' >internal/a/new_test.go`, "", goFile, pythonFile).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	tests, _ := findTests(t.Context())
	for _, name := range []string{"test_same", "test_marked[1]", "test_user"} {
		tests = append(tests, test{&suite{}, pythonFile, name})
	}
	edits, err := readEdits(t.Context(), "HEAD")
	if err == nil {
		tests, err = editedTests(tests, edits)
	}
	var got []string
	for _, test := range tests {
		got = append(got, test.name)
	}
	if want := "TestEdited TestUser TestTable/Edited TestNew test_marked[1] test_user"; err != nil || strings.Join(got, " ") != want {
		t.Errorf("got %v, %v", got, err)
	}
}
