// Package accounts adds up the stays of sandboxes on hosts. A sandbox that was paused or rolled back has had several.
package accounts

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/forkyard/forkyard/api"
)

const (
	// maxSandboxes bounds a gateway's memory, and maxGroups the answer.
	maxSandboxes, maxGroups = 1 << 20, 10_000
	slowest                 = 10
)

// A Sheet is not safe for concurrent use.
type Sheet struct {
	by        string
	sandboxes map[string]*sandbox
}

type sandbox struct {
	// latest is the stay whose label counts.
	latest stay
	row    *api.Report_Row
}

type stay struct {
	sandbox           string
	generation, epoch uint64
}

// New returns a sheet whose groups are the values of that label.
func New(by string) *Sheet { return &Sheet{by, map[string]*sandbox{}} }

// Add takes one host's answer. A stay that has just ended may be in it twice, and then the later mention is the complete one.
func (s *Sheet) Add(logs []*api.PastLog) error {
	seen := map[stay]bool{}
	for _, log := range slices.Backward(logs) {
		at := stay{log.Sandbox, log.Generation, log.Epoch}
		if seen[at] {
			continue
		}
		seen[at] = true
		box := s.sandboxes[log.Sandbox]
		if box == nil {
			if len(s.sandboxes) == maxSandboxes {
				return api.Errorf(api.LimitExceeded, "a report covers at most %d sandboxes; give more labels", maxSandboxes)
			}
			box = &sandbox{row: &api.Report_Row{Sandbox: log.Sandbox, Account: &api.Account{}}}
			s.sandboxes[log.Sandbox] = box
		}
		if cmp.Or(cmp.Compare(at.generation, box.latest.generation), cmp.Compare(at.epoch, box.latest.epoch)) >= 0 {
			box.latest, box.row.Value = at, log.Labels[s.by]
		}
		account := box.row.Account
		account.Add(log.Account)
		account.Sandboxes, account.Voided = 1, min(account.Voided, 1)
	}
	return nil
}

// Report returns the sums.
func (s *Sheet) Report() (*api.Report, error) {
	report, groups := &api.Report{Total: &api.Account{Lost: &api.Stalled{}}}, map[string]*api.Report_Row{}
	for _, box := range s.sandboxes {
		row := box.row
		if groups[row.Value] == nil {
			if len(groups) == maxGroups {
				return nil, api.Errorf(api.LimitExceeded, "the label %q has over %d values; give more labels, or group by another", s.by, maxGroups)
			}
			groups[row.Value] = &api.Report_Row{Value: row.Value, Account: &api.Account{}}
		}
		groups[row.Value].Account.Add(row.Account)
		report.Total.Add(row.Account)
		if at, _ := slices.BinarySearchFunc(report.Slowest, row, slowerFirst); at < slowest {
			report.Slowest = slices.Insert(report.Slowest, at, row)[:min(len(report.Slowest)+1, slowest)]
		}
	}
	report.Groups = slices.SortedFunc(maps.Values(groups), numbersFirst)
	return report, nil
}

func slowerFirst(a, b *api.Report_Row) int {
	return cmp.Or(cmp.Compare(b.Account.CommandUs, a.Account.CommandUs), cmp.Compare(a.Sandbox, b.Sandbox))
}

func numbersFirst(a, b *api.Report_Row) int {
	rank := func(row *api.Report_Row) uint64 {
		if n, err := strconv.ParseUint(row.Value, 10, 63); err == nil {
			return n
		}
		return 1 << 63
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Value, b.Value))
}
