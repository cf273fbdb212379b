package pack

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// A latePack has been passed over. Its put goes on, but holds up no other, and its failure is not the upload's.
type latePack struct {
	id     ID
	cancel context.CancelFunc
}

// PassOverLate is for a caller that adds the chunks of late packs again. Flush no longer waits for those. Call it before any Add.
func (u *Uploader) PassOverLate(renames *blob.Renames) { u.renames = renames }

// BePatientWhile says when the caller has other work than to wait for this upload. A pack is then passed over only if it is very late.
func (u *Uploader) BePatientWhile(busy func() bool) { u.busy.Store(&busy) }

// isPatient is false if late packs may be keeping the upload's next from being put.
func (u *Uploader) isPatient() bool {
	busy := u.busy.Load()
	return busy != nil && u.Unstored() <= maxPuts/2*Size && (*busy)()
}

// IsLate reports whether a pack has been passed over, and is not in the store.
func (u *Uploader) IsLate(id ID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.late[id] && !u.stored[id]
}

// Changed returns a channel that is closed when a put next ends, or is passed over.
func (u *Uploader) Changed() <-chan struct{} {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.changed == nil {
		u.changed = make(chan struct{})
	}
	return u.changed
}

func (u *Uploader) noteChange() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.changed != nil {
		close(u.changed)
		u.changed = nil
	}
}

// send writes a pack to the store. If it is passed over, giveWay is called.
func (u *Uploader) send(ctx context.Context, id ID, data []byte, giveWay func()) error {
	put := func(ctx context.Context) error { return u.store.Put(ctx, id.String(), data) }
	if u.renames == nil {
		return put(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.racing = slices.DeleteFunc(u.racing, func(p latePack) bool { return p.id == id })
	}()
	return u.renames.Watch(blob.PatientWhile(ctx, u.isPatient), len(data), func() {
		u.passOver(latePack{id, cancel}, len(data))
		giveWay()
		u.noteChange()
	}, put)
}

// passOver gives up the oldest late put if there are many, as each holds its pack in memory.
func (u *Uploader) passOver(p latePack, size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.unstored, p.id)
	u.late[p.id], u.lateBytes, u.racing = true, u.lateBytes+int64(size), append(u.racing, p)
	if len(u.racing) > maxLargePuts {
		u.racing[0].cancel()
		u.racing = u.racing[1:]
	}
}

// LateBytes returns the size of the packs that have been passed over.
func (u *Uploader) LateBytes() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.lateBytes
}

// Unstored returns the size of the packs that are on their way.
func (u *Uploader) Unstored() (bytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, data := range u.unstored {
		bytes += int64(len(data))
	}
	return bytes
}
