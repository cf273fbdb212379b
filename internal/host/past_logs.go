package host

import (
	"context"
	"errors"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/pastlogs"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox"
)

// ListPastLogs implements Host.
func (h *Host) ListPastLogs(ctx context.Context, req *api.PastLogsRequest) (*api.PastLogs, error) {
	var running []*api.PastLog
	if req.Accounts {
		for _, in := range h.instances() {
			if in.Sandbox != nil && pastlogs.HasLabels(in.began.Labels, req.Labels) {
				running = append(running, pastlogs.Abridge(in.describeStay(in.began), req.By))
			}
		}
	}
	logs, err := h.pastLogs.Find(ctx, req)
	return &api.PastLogs{Logs: append(running, logs...), Accounts: req.Accounts}, err
}

// describeStay returns all of its PastLog but the commands.
func (in *instance) describeStay(record *ledger.Sandbox) *api.PastLog {
	account := in.Sandbox.Commands().Tally.Account()
	account.CpuUs, account.StoredBytes = uint64(in.Sandbox.Resources.CPUTime().Microseconds()), in.stored.Load()
	if err := in.Err(); api.KindOf(err) == api.SandboxLost && !errors.Is(err, sandbox.ErrClosed) {
		account.Add(&api.Account{Voided: 1, Lost: &api.Stalled{Reason: api.FailureOf(err).Message}})
	}
	return &api.PastLog{
		Sandbox: record.ID, Generation: in.began.Generation, Epoch: in.began.Epoch, Labels: record.Labels, Ended: timestamppb.Now(), Account: account,
	}
}

// A leftLog is that of a sandbox that has just ended here. It is put away when its box is unlocked: by then it is known whether
// the sandbox was destroyed, and with which labels.
type leftLog struct {
	about   *api.PastLog
	encoded []byte
}

func (in *instance) leaveLog(record *ledger.Sandbox) *leftLog {
	if in.Sandbox == nil {
		return nil
	}
	if record == nil {
		record = in.began
	}
	return &leftLog{in.describeStay(record), in.Sandbox.Commands().EncodedLog()}
}

func (l *leftLog) noteDestroyed(record *ledger.Sandbox) {
	if l != nil {
		l.about.Last, l.about.Labels = true, record.Labels
	}
}

func (h *Host) shelveLogLocked(b *box) {
	if b.leftLog != nil {
		h.pastLogs.Add(b.leftLog.about, b.leftLog.encoded)
		b.leftLog = nil
	}
}
