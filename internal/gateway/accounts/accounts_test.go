package accounts

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func stayOf(id string, epoch uint64, step string, account *api.Account) *api.PastLog {
	return &api.PastLog{Sandbox: id, Generation: 1, Epoch: epoch, Labels: map[string]string{"step": step}, Account: account}
}

func reportOf(t *testing.T, hosts ...[]*api.PastLog) *api.Report {
	sheet := New("step")
	for _, logs := range hosts {
		if err := sheet.Add(logs); err != nil {
			t.Fatal(err)
		}
	}
	report, err := sheet.Report()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestASandboxCountsOnceWhereverItHasBeen(t *testing.T) {
	report := reportOf(t, []*api.PastLog{
		stayOf("a", 2, "new", &api.Account{CpuUs: 1}), // it was running, and ended before the shelf was read
		stayOf("a", 2, "new", &api.Account{CpuUs: 10, Voided: 2, Lost: &api.Stalled{StoreUs: 5, Reason: "why"}}),
	}, []*api.PastLog{
		stayOf("a", 1, "old", &api.Account{CpuUs: 100, Voided: 1, Lost: &api.Stalled{StoreUs: 6}}),
		stayOf("b", 1, "new", nil), // an older release left it
	})
	total := report.Total
	if total.Sandboxes != 2 || total.Voided != 1 || total.CpuUs != 110 || total.Lost.StoreUs != 11 || total.Lost.Reason != "why" {
		t.Errorf("the total is %v", total)
	}
	if len(report.Groups) != 1 || report.Groups[0].Value != "new" {
		t.Errorf("the groups are %v", report.Groups)
	}
}

func TestGroupsAndTheSlowestAreInOrder(t *testing.T) {
	var logs []*api.PastLog
	for i := range 40 {
		logs = append(logs, stayOf(strconv.Itoa(i), 1, []string{"10", "9", "", "eval"}[i%4], &api.Account{CommandUs: int64(i)}))
	}
	report := reportOf(t, logs)
	var values, ids []string
	for _, row := range report.Groups {
		values = append(values, row.Value)
	}
	for _, row := range report.Slowest {
		ids = append(ids, row.Sandbox)
	}
	if got := fmt.Sprint(values, ids); got != "[9 10  eval] [39 38 37 36 35 34 33 32 31 30]" {
		t.Error(got)
	}
}
