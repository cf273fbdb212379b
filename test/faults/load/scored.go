package load

import (
	"context"
	"io"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
)

// Score runs a command whose outcome is known, as a trainer would run a test. It calls started once the command has, or has failed to.
func (b *Box) Score(req *api.ExecRequest, want record.Outcome, started func()) record.Op {
	op := b.op(record.Scored)
	op.Script, op.Want = req.Script, &want
	out := client.Output{Started: func(*api.Started) { started() }, Stderr: io.Discard}
	if want.Error != "" {
		out.Stdout = io.Discard
	}
	defer started()
	return b.d.call(op, func(ctx context.Context, op *record.Op) error {
		result, err := b.handle(op).Exec(ctx, req, out)
		op.Output, op.Exit = strings.TrimSpace(string(result.Stdout)), result.Exit.GetCode()
		return noteStall(op, result.Exit, err)
	})
}
