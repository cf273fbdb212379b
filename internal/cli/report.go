package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func reportCommand() *cobra.Command {
	req := &api.ReportRequest{}
	cmd := &cobra.Command{
		Use: "report", Short: "Add up what sandboxes have used and lost, destroyed ones included",
		Long: "Add up what sandboxes have used and lost, destroyed ones included, and show the ten whose commands took longest.\n" +
			"A sandbox is voided if it was lost, or had a command interrupted. Each host keeps its part, for its latest 32,000 or so.",
		Example: "  forkyard report --label run=r1 --by step", Args: cobra.NoArgs,
	}
	labelFlag(cmd, &req.Labels, "only sandboxes with this label")
	cmd.Flags().StringVar(&req.By, "by", "", "a row for each value of this `LABEL`")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		report, err := client.Call(ctx, s.Client, s.Yard.GetReport, req)
		if err != nil {
			return api.OlderRelease(err)
		}
		for _, gap := range report.Gaps {
			s.remark("%s", gap)
		}
		by := strings.ToUpper(cmp.Or(req.By, "group"))
		rows := [][]string{row(by, "SANDBOXES", "VOIDED", "CORE-HOURS", "STORED", "COMMANDS", "THEIR TIME", "LOST")}
		add := func(name string, a *api.Account) {
			hours := fmt.Sprintf("%.4f", float64(a.CpuUs)/float64(time.Hour.Microseconds()))
			rows = append(rows, row(name, a.Sandboxes, a.Voided, hours, size(a.StoredBytes), a.Commands, micros(a.CommandUs), describeLosses(a.Lost)))
		}
		if req.By != "" {
			for _, group := range report.Groups {
				add(group.Value, group.Account)
			}
		}
		add("(all)", report.Total)
		if len(report.Slowest) > 0 {
			rows = append(rows, nil, row("SLOWEST", by, "COMMANDS", "THEIR TIME", "LOST", "VOIDED AS"))
		}
		for _, slow := range report.Slowest {
			a := slow.Account
			rows = append(rows, row(slow.Sandbox, slow.Value, a.Commands, micros(a.CommandUs), describeLosses(a.Lost), a.Lost.GetReason()))
		}
		return s.print(object(report), rows...)
	})
}

func micros(us int64) time.Duration {
	return (time.Duration(us) * time.Microsecond).Round(time.Millisecond)
}

// describeLosses names the causes, the largest first.
func describeLosses(lost *api.Stalled) string {
	type loss struct {
		cause string
		us    int64
	}
	losses := []loss{
		{"queue", lost.GetQueueUs()}, {"cpu", lost.GetCpuUs()}, {"store", lost.GetStoreUs()}, {"host", lost.GetHostUs()},
		{"fence", lost.GetFenceUs()}, {"pause", lost.GetPauseUs()}, {"own", lost.GetOwnUs()},
	}
	slices.SortStableFunc(losses, func(a, b loss) int { return cmp.Compare(b.us, a.us) })
	var parts []string
	for _, l := range losses {
		if micros(l.us) > 0 {
			parts = append(parts, fmt.Sprint(l.cause, " ", micros(l.us)))
		}
	}
	return strings.Join(parts, ", ")
}
