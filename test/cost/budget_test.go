package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	rewrite = flag.Bool("rewrite", false, "write what is counted to budget.txt and shape.txt")
	places  = flag.Bool("places", false, "list what TestShape counts")
)

// A margin is how far a count may be from its budget, either way: a part of the budget, and a share of the noise.
// The noise is that of one reading, and of the idle rate that is taken off it. journal/budgets.md has the spread that was measured.
type margin struct{ part, noise float64 }

var margins = map[string]margin{
	"host-system-calls":   {0.15, 400},
	"host-allocations":    {0.08, 5000},
	"gateway-allocations": {0.20, 5000},
	"etcd-requests":       {0.15, 24},
	"etcd-writes":         {0.15, 10},
	"etcd-bytes":          {0.25, 16000},
	"store-requests":      {0.15, 14},
	"store-bytes":         {0.25, 16000},
}

// sharers is among how many of each operation the noise is shared. It is fewer than a round has where the idle rate weighs more.
var sharers = map[string]float64{"idle-host": 5, "idle-sandbox": 100, "start": 32, "command": 128, "snapshot": 32, "pause": 32}

// checkBudgets holds what is typical of each operation's rounds to budget.txt.
func checkBudgets(t *testing.T, rounds map[string][]counts) {
	budgets := readBudgets("budget.txt")
	var missed []string
	for _, operation := range slices.Sorted(maps.Keys(rounds)) {
		usual := typical(rounds[operation])
		for _, measure := range slices.Sorted(maps.Keys(usual)) {
			name, got := operation+" "+measure, max(usual[measure], 0)
			if *rewrite {
				budgets[name] = got
			}
			budget, known := budgets[name]
			allowed := margins[measure].part*budget + margins[measure].noise/sharers[operation]
			line := fmt.Sprintf("%s: %.2f, with a budget of %.2f ± %.2f; the rounds had %.2f", name, got, budget, allowed, sorted(rounds[operation], measure))
			switch {
			case !known || got > budget+allowed:
				missed = append(missed, "OVER "+line+". If that is meant, run `make budgets`, and say why in the commit.")
			case got < budget-allowed:
				missed = append(missed, "UNDER "+line+". Keep the gain with `make budgets`.")
			default:
				t.Log(line)
			}
		}
	}
	for _, line := range missed { // last, as the summary of a run shows only a test's last messages
		t.Error(line)
	}
	if *rewrite {
		writeBudgets("budget.txt", budgets)
	}
}

// readBudgets reads lines that have a name and then a number.
func readBudgets(path string) counts {
	budgets := counts{}
	for line := range strings.Lines(string(value(os.ReadFile(path)))) {
		if words := strings.Fields(line); len(words) > 1 && words[0] != "#" {
			budgets[strings.Join(words[:len(words)-1], " ")] = value(strconv.ParseFloat(words[len(words)-1], 64))
		}
	}
	return budgets
}

// writeBudgets keeps the file's comments, which come first.
func writeBudgets(path string, budgets counts) {
	var text []byte
	for line := range strings.Lines(string(value(os.ReadFile(path)))) {
		if strings.HasPrefix(line, "#") {
			text = append(text, line...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(budgets)) {
		decimals := 2
		if budget := budgets[name]; budget >= 100 || budget == float64(int(budget)) {
			decimals = 0
		}
		text = fmt.Appendf(text, "%-42s %.*f\n", name, decimals, budgets[name])
	}
	must(os.WriteFile(path, text, 0o644))
}
