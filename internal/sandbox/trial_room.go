package sandbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

const (
	// One part in trialReserve of a host's memory is kept for trials. It lies beyond what sandboxes may have, and under the hard limit.
	trialReserve = 32
	// trialQueue is how long a trial waits for others to end. A snapshot's sandbox runs meanwhile, so that waits for up to snapshotQueue.
	trialQueue, snapshotQueue = 2 * time.Second, time.Minute
)

var (
	errNoRoom = errors.New("the host has no capacity for a trial restore")
	errNoDisk = fmt.Errorf("%w on its disk", errNoRoom)
)

// A trialRoom is the bytes that a trial takes of its host.
type trialRoom struct{ memory, disk int64 }

func trialRoomFor(image *process.Image) trialRoom {
	return trialRoom{int64(image.RestoreBytes), withMetadata(image.Room.Own + image.Room.Inherited)}
}

// trialMemory returns what all trials may have, were that much freed. That is the reserve, or else half of what is left, as the
// programs may fill the other half.
func (rt *Runtime) trialMemory(freed int64) (most, reserve int64) {
	memory, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
	capacity, used := rt.memoryCapacity(), int64(memory.Private)-freed
	reserve = min(int64(capacity/trialReserve), int64(Stretched(capacity))-used)
	return max(reserve, (int64(releaseBelow*float64(capacity))-used)/2), reserve
}

// admitTrial claims room for a trial, and waits a while if only other trials have it. reserved says that the reserve covers it.
func (rt *Runtime) admitTrial(ctx context.Context, need trialRoom, kind trialKind) (done func(), reserved bool, err error) {
	for began := time.Now(); ; time.Sleep(trialInterval / 4) {
		most, reserve := rt.trialMemory(0)
		claimed := rt.trialBytes.Load()
		if claimed+need.memory <= most && rt.trialBytes.CompareAndSwap(claimed, claimed+need.memory) {
			reserved = need.memory > 0 && claimed+need.memory <= reserve // a rollback does not know its need
			break
		}
		patience := trialQueue
		if kind == forSnapshot && need.memory <= most+claimed/2 { // what the others use has lowered most by half as much
			patience = snapshotQueue
		}
		if ctx.Err() != nil || time.Since(began) > patience || claimed == 0 && need.memory > most {
			return nil, false, errNoRoom
		}
	}
	freeDisk, ok := func() {}, true
	if rt.cfg.AdmitTrial != nil {
		freeDisk, ok = rt.cfg.AdmitTrial(uint64(need.disk), kind == forPause)
	}
	if !ok {
		rt.trialBytes.Add(-need.memory)
		return nil, false, errNoDisk
	}
	return func() {
		freeDisk()
		rt.trialBytes.Add(-need.memory)
	}, reserved, nil
}

// deferForRoom is for a save whose trial has found no room. It refuses the save if a later try may find some: the sandbox runs on, and
// nothing is lost. It returns nil for a pause that is alone, and where not even the neighbours' leaving would make room.
func (t *trials) deferForRoom(ctx context.Context, need trialRoom, kind trialKind, lack error) error {
	s := t.sandbox
	if kind == forPause && budget.IsAlone(ctx) {
		return nil
	}
	var theirs trialRoom
	for _, other := range s.rt.list() {
		if other != s {
			theirs.memory += int64(other.Resources.PrivateBytes())
			theirs.disk += int64(other.DiskBytes())
		}
	}
	if most, _ := s.rt.trialMemory(theirs.memory); need.memory > most || errors.Is(lack, errNoDisk) && need.disk > theirs.disk {
		return nil
	}
	return (&api.Failure{
		Kind: api.Refused, RetryAfter: durationpb.New(time.Second),
		Message: "the host has no capacity just now for a trial restore of this save",
	}).Err()
}
