package host

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// ListPastLogs implements Host.
func (h *Host) ListPastLogs(ctx context.Context, req *api.PastLogsRequest) (*api.PastLogs, error) {
	logs, err := h.pastLogs.Find(ctx, req)
	return &api.PastLogs{Logs: logs}, err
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
	about := &api.PastLog{Sandbox: record.ID, Generation: in.began.Generation, Epoch: in.began.Epoch, Labels: record.Labels, Ended: timestamppb.Now()}
	return &leftLog{about, in.Sandbox.Commands().EncodedLog()}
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
