package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A tier says when a suite runs.
type tier int

const (
	inTest tier = iota // in `make test`, and so in CI
	inCI
	byName
)

// A suite is a set of tests that run in the same way. It has one of packages, markers and script.
type suite struct {
	name string
	tier tier
	// It is cut into this many lanes, each with that many cores of its own. Without a number of lanes it is cut by
	// time, and its quiet lanes share their cores. That suits tests that run one at a time, and mostly wait.
	lanes, cores int
	// needs names the steps that prepare it.
	needs []string
	// reads has the paths that it depends on, beside its own packages and what they import.
	reads []string

	// packages chooses Go tests by directory, where "/..." takes those beneath too, among files with that build constraint.
	packages   []string
	constraint string
	// open chooses the tests that are marked with an open bug, among those with the constraint `known`.
	open  bool
	flags []string

	// markers chooses Python tests, among the files under python. They run in the virtual environment venv.
	markers, python, venv string

	script []string

	// apart gives each test a process of its own.
	apart bool
}

func (s *suite) shares() bool { return s.lanes == 0 }

// laneLimit is for a lane that has all the cores that it asks for. It is meant to end a hang, and not to time the machine.
const laneLimit = 30 * time.Minute

const (
	// product stands in reads for every package of the binary.
	product = "cmd/forkyard"
	sdk     = "sdk/python"

	sdkVenv       = ".cache/venv"
	harborVenv    = ".cache/frameworks/pinned-harbor"
	verifiersVenv = ".cache/frameworks/pinned-verifiers"
)

var (
	race = []string{"-race"}

	goNeeds        = []string{"binary", "base"}
	clusterNeeds   = []string{"binary", "base", "cluster"}
	pythonNeeds    = []string{"binary", "base", "cluster", "venv", "npm"}
	frameworkNeeds = []string{"binary", "base", "cluster", "frameworks"}

	clusterReads   = []string{product}
	pythonReads    = []string{product, sdk}
	frameworkReads = []string{product, sdk, "docs/harbor.md", "docs/inspect.md", "docs/verifiers.md"}
	// guides has what test_manual.py and test_train.py run.
	guides = []string{"examples", "README.md", "docs/training.md", "docs/scoring.md", "docs/preemption.md", "docs/deploy.md", "docs/upgrade.md", "docs/backup.md"}
)

// A test belongs to the first suite that takes it.
var suites = []*suite{
	{name: "lint", lanes: 1, cores: 2, needs: []string{"linter", "venv", "frameworks"}, reads: []string{"."}, script: []string{"make", "lint", "lint-providers"}},

	{name: "sandbox", lanes: 3, cores: 4, needs: goNeeds, packages: []string{"internal/sandbox"}, flags: race},
	{name: "process", lanes: 1, cores: 4, needs: goNeeds, packages: []string{"internal/sandbox/process/..."}, flags: race},
	{name: "kernel", lanes: 1, cores: 3, needs: goNeeds, packages: []string{"internal/sandbox/..."}, flags: race},
	{name: "cli", lanes: 1, cores: 2, needs: clusterNeeds, reads: clusterReads, packages: []string{"internal/cli", "internal/bench/..."}, flags: race},
	{name: "units", lanes: 4, cores: 2, needs: goNeeds, packages: []string{"api/...", "client/...", "cmd/...", "internal/...", "scripts/...", "test/docs", "test/faults/...", "test/lanes"}, flags: race},
	{name: "e2e", lanes: 2, cores: 4, needs: clusterNeeds, reads: clusterReads, packages: []string{"test/e2e"}, flags: race},
	{name: "attack", lanes: 1, cores: 4, needs: clusterNeeds, reads: clusterReads, packages: []string{"test/attack"}, flags: race},
	{name: "programs", lanes: 2, cores: 4, needs: clusterNeeds, reads: []string{product, "docs/process-state.md", "docs/known-issues.md", "docs/rare-issues.md"}, packages: []string{"test/programs", "test/parity", "test/random"}, flags: race},
	{name: "upgrade", lanes: 3, cores: 4, needs: []string{"binary", "base", "cluster", "venv", "released"}, reads: []string{product, "scripts/released.sh"}, packages: []string{"test/upgrade"}, flags: race},
	{name: "bugs", cores: 2, needs: clusterNeeds, reads: clusterReads, packages: []string{"test/bugs", "test/device", "test/scale", "test/soak"}, flags: race},
	{name: "cost", lanes: 1, cores: 2, needs: goNeeds, reads: clusterReads, packages: []string{"test/cost"}},

	{name: "verifiers", cores: 2, needs: frameworkNeeds, reads: frameworkReads, python: "tests/frameworks/test_verifiers.py", markers: "not known", venv: verifiersVenv},
	{name: "frameworks", cores: 2, needs: frameworkNeeds, reads: frameworkReads, python: "tests/frameworks/", markers: "not known", venv: harborVenv},
	{name: "python", cores: 2, needs: append([]string{"etcd"}, pythonNeeds...), reads: slices.Concat(pythonReads, guides), python: "tests/", markers: "not known", venv: sdkVenv},

	{name: "fixed-go", tier: inCI, cores: 2, needs: clusterNeeds, reads: clusterReads, packages: []string{"..."}, constraint: "known", flags: []string{"-tags", "known"}, apart: true},
	{name: "fixed-frameworks", tier: inCI, cores: 2, needs: frameworkNeeds, reads: frameworkReads, python: "tests/frameworks/", markers: "known and not bug", venv: harborVenv},
	{name: "fixed-python", tier: inCI, cores: 2, needs: append([]string{"released"}, pythonNeeds...), reads: pythonReads, python: "tests/", markers: "known and not bug", venv: sdkVenv},
	{name: "faults", tier: inCI, lanes: 2, cores: 5, needs: []string{"binary", "base", "etcd", "ceph"}, reads: []string{product, "deploy"}, packages: []string{"test/faults"}, constraint: "ceph", flags: []string{"-tags", "ceph"}},
	{name: "minio", tier: inCI, lanes: 1, cores: 2, needs: []string{"minio"}, packages: []string{"internal/store/blob"}, constraint: "minio", flags: []string{"-race", "-tags", "minio"}},
	{name: "chart", tier: inCI, lanes: 1, cores: 2, needs: []string{"binary", "base", "minio", "helm"}, reads: []string{product, "deploy/helm", "scripts/image.sh"}, packages: []string{"test/kubernetes"}, flags: race},
	{name: "stock", tier: inCI, lanes: 1, cores: 8, needs: []string{"guest"}, reads: []string{product, "deploy", "test/stock", "internal/sandbox"}, script: []string{"test/stock/run.sh"}},
	{name: "demo", tier: inCI, lanes: 1, cores: 2, needs: []string{"binary", "base"}, reads: clusterReads, script: []string{"make", "demo"}},

	{name: "known-go", tier: byName, cores: 2, needs: clusterNeeds, packages: []string{"..."}, constraint: "known", open: true, flags: []string{"-tags", "known"}, apart: true},
	{name: "known-frameworks", tier: byName, cores: 2, needs: frameworkNeeds, python: "tests/frameworks/", markers: "known and bug", venv: harborVenv, apart: true},
	{name: "known-python", tier: byName, cores: 2, needs: pythonNeeds, python: "tests/", markers: "known and bug", venv: sdkVenv, apart: true},
}

// elsewhere has the Go tests that a script or another target of the Makefile runs, as "DIRECTORY: CONSTRAINT".
var elsewhere = map[string]string{
	"test/stock: stock":              "the suite stock",
	"internal/sandbox/cgroup: stock": "the suite stock",
	"test/faults: ceph && slow":      "make faults-slow",
	"internal/store/blob: ceph":      "make faults-slow",
	"test/zdtm: slow":                "make zdtm",
	"test/soak: slow":                "make soak",
}

// choose returns the suites with those names. "known" stands for known-go, known-python and the like.
func choose(names []string) (chosen []*suite, err error) {
	if len(names) == 0 {
		names = []string{"test"}
	}
	for _, name := range names {
		before := len(chosen)
		for _, s := range suites {
			if name == s.name || strings.HasPrefix(s.name, name+"-") || name == "test" && s.tier == inTest || name == "all" && s.tier <= inCI {
				chosen = append(chosen, s)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("there is no suite %q: see test/lanes/suites.go", name)
		}
	}
	return chosen, nil
}

// goSuite returns the suite of a Go test, or nil.
func goSuite(dir, constraint string, open bool) *suite {
	for _, s := range suites {
		if s.constraint == constraint && s.open == (open && constraint == "known") && slices.ContainsFunc(s.packages, func(pattern string) bool {
			root, tree := strings.CutSuffix(pattern, "...")
			return dir == pattern || tree && strings.HasPrefix(dir+"/", root)
		}) {
			return s
		}
	}
	return nil
}

// pythonSuites returns the suites among which a file's tests are shared out by their markers.
func pythonSuites(file string) (found []*suite) {
	for _, s := range suites {
		taken := slices.ContainsFunc(found, func(other *suite) bool { return other.markers == s.markers })
		if s.python != "" && !taken && strings.HasPrefix(file, sdk+"/"+s.python) {
			found = append(found, s)
		}
	}
	// A file is collected in one environment only: that of its first suite.
	first := cmp.Or(found...)
	return slices.DeleteFunc(found, func(s *suite) bool { return s.venv != first.venv })
}
