package save

import (
	"context"
	"errors"
	"slices"
)

// A pack that is late is passed over (blob.Renames), and its write goes on. Each root that needs the pack is written again, in
// the same upload: the chunks of that pack, and the nodes above them. Whichever version of a root is stored first is committed.
// The collector removes the packs that none of those needs.

// Move makes each root one that is stored, if a version of it is, or else one that needs no late pack.
func (u *Upload) Move(ctx context.Context, saves ...*Saved) error {
	for _, s := range saves {
		for !u.settle(s) && slices.ContainsFunc(s.Root.Packs, u.uploader.IsLate) {
			before := u.uploader.Bytes()
			moved, err := u.rewriter.Rewrite(ctx, s.captured, s.known...)
			u.resent.Add(u.uploader.Bytes() - before)
			if err != nil {
				return err
			}
			s.Root, s.earlier = moved, append(s.earlier, s.Root)
		}
	}
	return nil
}

// settle reports whether some version of s is stored, and makes that its root.
func (u *Upload) settle(s *Saved) bool {
	for _, root := range s.earlier {
		if u.uploader.Stored(root.Packs) && !u.Stored(*s) {
			s.Root = root
		}
	}
	return u.Stored(*s)
}

// Flush returns once all that was added is in the store. If roots are named, it waits for only those, and may change them.
// For a movable upload, name all that are still to be committed.
func (u *Upload) Flush(ctx context.Context, saves ...*Saved) error {
	err := u.flush(ctx, saves)
	if err == nil && u.room != nil { // a trial or a commit may still take long
		u.uploader.Abort() // which ends the late puts
		u.room.release()
	}
	return err
}

func (u *Upload) flush(ctx context.Context, saves []*Saved) error {
	if len(saves) == 0 {
		err := u.uploader.Flush(ctx)
		if err == nil && slices.ContainsFunc(u.uploader.Packs(), u.uploader.IsLate) {
			err = errors.New("a pack is late, and no root was named that could do without it")
		}
		return err
	}
	for {
		changed := u.uploader.Changed()
		if err := u.Move(ctx, saves...); err != nil || !slices.ContainsFunc(saves, func(s *Saved) bool { return !u.Stored(*s) }) {
			return err
		}
		if err := u.Cut(ctx); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
