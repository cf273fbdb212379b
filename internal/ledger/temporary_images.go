package ledger

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

// removeTemporaryImages is for those whose clients were killed. A client that still builds or queues has a day, and renews nothing:
// a renewal would spoil the commit of a fork that is waiting for room.
func removeTemporaryImages(ctx context.Context, l *Ledger, clock Clock) error {
	images, err := l.ListImagesWithPrefix(ctx, api.TemporaryImages)
	if err != nil {
		return err
	}
	var commits []Commit
	for _, image := range images {
		if isOver(clock, image.Rev, LapsedLife, image.Created.Add(LapsedLife)) {
			commits = append(commits, Commit{Delete: []Record{image}})
		}
	}
	return unlessConflict(l.CommitEach(ctx, commits))
}
