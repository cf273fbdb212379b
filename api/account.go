package api

import (
	"cmp"
	"time"
)

// LeastQueued is the shortest wait before a command's start that is reported as lost time.
const LeastQueued = 10 * time.Millisecond

// Add adds another account, which may be nil.
func (a *Account) Add(other *Account) {
	a.Sandboxes += other.GetSandboxes()
	a.Voided += other.GetVoided()
	a.CpuUs += other.GetCpuUs()
	a.StoredBytes += other.GetStoredBytes()
	a.Commands += other.GetCommands()
	a.CommandUs += other.GetCommandUs()
	if a.Lost == nil {
		a.Lost = &Stalled{}
	}
	lost := other.GetLost()
	a.Lost.FenceUs += lost.GetFenceUs()
	a.Lost.StoreUs += lost.GetStoreUs()
	a.Lost.HostUs += lost.GetHostUs()
	a.Lost.QueueUs += lost.GetQueueUs()
	a.Lost.PauseUs += lost.GetPauseUs()
	a.Lost.OwnUs += lost.GetOwnUs()
	a.Lost.CpuUs += lost.GetCpuUs()
	if other.GetVoided() > 0 {
		a.Lost.Reason = cmp.Or(a.Lost.Reason, lost.GetReason())
	}
}
