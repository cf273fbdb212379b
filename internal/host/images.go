package host

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// imagesEvery is the mean time between looks at the images.
	imagesEvery = 10 * time.Second
	// Images that nobody has asked for take at most one part in imageShare of the cache.
	imageShare = 4
)

// warmImages fetches the newest images before a sandbox has to wait for them, piece by piece.
func (h *Host) warmImages() {
	var warm map[pack.Ref]bool
	var images []*ledger.Image
	var listed string
	for delay := time.Second; sleep(h.life, delay/2+rand.N(delay)); delay = imagesEvery {
		stamp, err := h.ledger.ImagesStamp(h.life)
		if err == nil && (stamp != listed || listed == "") {
			listed = ""
			if images, err = h.ledger.ListImages(h.life); err == nil {
				listed = stamp
			}
		}
		if err == nil {
			warm = fetchImages(blob.Optional(h.life), h.chunks, images, uint64(h.config.CacheBytes/imageShare), warm)
		}
	}
}

// fetchImages fetches those images that fit in room, the newest first, unless they were warm. It returns those that are.
func fetchImages(ctx context.Context, chunks *cache.Cache, images []*ledger.Image, room uint64, was map[pack.Ref]bool) map[pack.Ref]bool {
	warm := map[pack.Ref]bool{}
	slices.SortFunc(images, func(a, b *ledger.Image) int { return b.Created.Compare(a.Created) })
	for _, image := range images {
		if image.LogicalBytes > room {
			continue
		}
		room -= image.LogicalBytes
		if !was[image.Root.Manifest] {
			if err := fetchRoot(ctx, chunks, image.Root); err != nil {
				slog.Debug("cannot fetch an image ahead of need", "image", image.Name, "error", err)
				continue
			}
		}
		warm[image.Root.Manifest] = true
	}
	return warm
}

func fetchRoot(ctx context.Context, chunks *cache.Cache, root snapshot.Root) error {
	byPack := map[pack.ID][]pack.Ref{}
	err := snapshot.Walk(ctx, chunks, root, func(ref pack.Ref, isLeaf bool) (bool, error) {
		if isLeaf {
			byPack[ref.Pack] = append(byPack[ref.Pack], ref)
		}
		return true, nil
	})
	// In the order of their ids all hosts want the same blocks together, which their owners still hold.
	for i := 0; i < len(root.Packs) && err == nil; i++ {
		err = chunks.Prefetch(ctx, byPack[root.Packs[i]])
	}
	return err
}
