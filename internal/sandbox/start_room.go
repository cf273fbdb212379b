package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A restore copies shared memory and some files whole, and no freeze or hold can stop it. A host admits a fork without knowing those sizes.
// So a start that copies much first claims the room. See journal/bugs/starts-overfill-a-host.md.

// These are little beside the room that a host keeps free, even for all the starts that run at once.
const leastStartMemory, leastStartDisk = 8 << 20, 16 << 20

// admitStart claims the room for what a restore of image will copy. Call done once that shows as the sandbox's. image may be nil.
func (l *launcher) admitStart(ctx context.Context, image *process.Image, occasion process.Occasion) (done func(), err error) {
	if l.sandbox.trial || image == nil { // a trial has claimed its own
		return func() {}, nil
	}
	freeMemory, err := l.awaitStartMemory(ctx, image, occasion)
	if err != nil {
		return nil, err
	}
	freeDisk, err := l.claimStartDisk(ctx, image, occasion)
	if err != nil {
		freeMemory()
		return nil, err
	}
	return func() {
		freeDisk()
		freeMemory()
	}, nil
}

// awaitStartMemory waits in line with the large reads, for which the host parks others.
func (l *launcher) awaitStartMemory(ctx context.Context, image *process.Image, occasion process.Occasion) (done func(), err error) {
	s := l.sandbox
	if s.inheritedMemory+2*int64(len(image.State)) < leastStartMemory {
		return func() {}, nil
	}
	bytes := min(process.CopiedMemory(image, occasion), s.limits.MemoryMb<<20)
	if bytes < leastStartMemory {
		return func() {}, nil
	}
	defer phase.Enter(ctx, phase.Queue)()
	began := time.Now()
	done = s.rt.largeReads.admit(bytes, func(pledged uint64) bool { return s.memoryFits(bytes, pledged) }, func() bool {
		time.Sleep(min(time.Since(began)/8, crawlTurn)) // siblings that all fit must pass each other quickly
		return ctx.Err() == nil && time.Since(began) < snapshotQueue
	})
	if done != nil {
		return done, nil
	}
	return nil, cmp.Or(ctx.Err(), refusal("memory is short: its host has no room for the sandbox's shared memory"))
}

// claimStartDisk leaves out the files that will be cloned. The host has admitted a resume from a pause by its record.
func (l *launcher) claimStartDisk(ctx context.Context, image *process.Image, occasion process.Occasion) (done func(), err error) {
	s, bytes := l.sandbox, image.Room.Own+image.Room.Inherited
	if s.rt.cfg.AdmitTrial == nil || occasion != process.Forking || bytes < leastStartDisk {
		return func() {}, nil
	}
	inUse, err := process.PathsInUse(image.State, s.containers.pathOnDisk)
	if err != nil {
		return nil, err
	}
	for name, use := range inUse {
		if !use.Written {
			continue
		}
		// What cannot be found counts as copied.
		if file, err := snapshot.Lookup(ctx, s.rt.cfg.Chunks, s.Disks.tree, name); err == nil && file.Nlink <= 1 && snapshot.IsWorthCloning(file.Data.Size(), file.Data.DataBytes()) {
			bytes -= file.Data.DataBytes()
		}
	}
	if bytes < leastStartDisk {
		return func() {}, nil
	}
	done, ok := s.rt.cfg.AdmitTrial(uint64(withMetadata(bytes)), false)
	if !ok {
		return nil, refusal("its host's disk is short: each fork must copy %d MiB of files that are open for writing, or deleted and in use", bytes>>20)
	}
	return done, nil
}

func refusal(format string, args ...any) error {
	return (&api.Failure{Kind: api.Refused, RetryAfter: durationpb.New(time.Second), Message: fmt.Sprintf(format, args...)}).Err()
}
