// Package backup copies a running cluster's etcd and store into a directory.
//
// A backup is a snapshot of etcd, and every pack that a record in that snapshot holds. Packs never change, so the two are consistent
// whenever each pack is read. The collection lock only keeps the packs from being deleted first. Nothing else depends on that lock:
// a backup counts only after every chunk that its snapshot reaches has been read from the copy, and its hash checked.
//
// The directory has one whole backup at every moment after the first has succeeded. Packs are added, the snapshot is replaced
// by a rename, and only then is anything removed that the earlier snapshot needed.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/janitor"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/etcdcopy"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Config says what to back up, and where.
type Config struct {
	Dir  string
	Etcd ledger.Config
	// Store is the whole bucket or directory, of which the cluster has a part.
	Store blob.Store
	// Progress is told of each step.
	Progress io.Writer
}

// A Report describes a backup that has passed its check.
type Report struct {
	Cluster string `json:"cluster"`
	// Roots counts the images, snapshots and sandboxes.
	Roots uint64 `json:"roots"`
	Packs int    `json:"packs"`
	Bytes uint64 `json:"bytes"`
	// CopiedPacks and CopiedBytes count what the directory did not have already.
	CopiedPacks int    `json:"copied_packs"`
	CopiedBytes uint64 `json:"copied_bytes"`
}

// parallelCopies is how many packs are in flight, and so in memory.
const parallelCopies = 16

// Run makes a backup, or replaces the one that the directory has. If it fails, that one stays whole.
func Run(ctx context.Context, config Config) (Report, error) {
	dir, err := openDirectory(config.Dir)
	if err != nil {
		return Report{}, err
	}
	defer dir.close()
	// What was collected while the lock had lapsed is no loss, and a later snapshot does not need it. The copy is kept for that.
	const rounds = 3
	for round := 1; ; round++ {
		lock, err := etcdcopy.LockCollection(ctx, config.Etcd)
		if err != nil {
			return Report{}, err
		}
		report, err := runLocked(ctx, config, dir, lock)
		lapsed := lock.HasLapsed()
		lock.Unlock(ctx)
		switch {
		case !errors.Is(err, errLacksData) || !lapsed:
			return report, err
		case round == rounds:
			return report, errors.New("etcd was out of reach again and again, so the lock on collection lapsed, and packs were collected before they were copied; run the backup again")
		}
		fmt.Fprintln(config.Progress, "The lock on collection has lapsed while etcd was out of reach. Starting again, with what has been copied.")
	}
}

var errLacksData = errors.New("the store lacks data that etcd's records need, or has it damaged; check --store, and run `forkyard fsck`")

func runLocked(ctx context.Context, config Config, dir *directory, lock *etcdcopy.Lock) (Report, error) {
	fmt.Fprintln(config.Progress, "Saving etcd.")
	if err := lock.Save(ctx, dir.path(draftFile)); err != nil {
		return Report{}, err
	}
	records, err := etcdcopy.Open(ctx, dir.path(draftFile))
	if err != nil {
		return Report{}, err
	}
	defer records.Close()
	b := &backup{dir: dir, records: records, progress: config.Progress, source: blob.Prefixed(config.Store, records.ClusterID())}
	b.report.Cluster = records.ClusterID()
	b.copy, err = dir.openStore(ctx, records.ClusterID(), b.source)
	if err != nil {
		return Report{}, err
	}
	err = b.run(ctx)
	return b.report, err
}

// A backup is one run, from the moment at which etcd has been saved.
type backup struct {
	dir          *directory
	records      *ledger.Ledger
	source, copy blob.Store
	progress     io.Writer
	report       Report
}

func (b *backup) run(ctx context.Context) error {
	roots, err := b.records.ReadRoots(ctx, 0, nil)
	if err != nil {
		return fmt.Errorf("reading etcd's snapshot: %w", err)
	}
	if err := b.removeLeftovers(ctx, roots); err != nil {
		return err
	}
	if err := b.copyWhatIsNew(ctx, roots); err != nil {
		return err
	}
	if err := b.check(ctx); err != nil {
		return err
	}
	// A store that has a later mark than etcd shows a restore (ledger.StoreMark). So the first role that starts on this
	// backup declares one, even if the operator does not.
	mark, err := b.records.Guard.GetStoreMark(ctx)
	if err != nil {
		return err
	}
	kept := mark.BackupMarks()
	for _, name := range kept {
		if err := b.copy.Put(ctx, name, nil); err != nil {
			return err
		}
	}
	if err := b.dir.commit(); err != nil {
		return err
	}
	marks, err := blob.Names(ctx, b.copy, ledger.StoreMarkPrefix)
	if err != nil {
		return err
	}
	if err := blob.DeleteAll(ctx, b.copy, slices.DeleteFunc(marks, func(name string) bool { return slices.Contains(kept, name) })); err != nil {
		return err
	}
	return b.keepOnly(ctx, roots)
}

// removeLeftovers frees the room of packs that only a failed run wanted.
func (b *backup) removeLeftovers(ctx context.Context, roots *ledger.Roots) error {
	if !b.dir.hasBackup() {
		return b.keepOnly(ctx, roots)
	}
	earlier, err := readRoots(ctx, b.dir.path(snapshotFile))
	if err != nil { // this run is about to replace that snapshot, and removes nothing until then
		fmt.Fprintf(b.progress, "The earlier backup cannot be read: %v\n", err)
		return nil
	}
	return b.keepOnly(ctx, roots, earlier)
}

func readRoots(ctx context.Context, file string) (*ledger.Roots, error) {
	records, err := etcdcopy.Open(ctx, file)
	if err != nil {
		return nil, err
	}
	defer records.Close()
	return records.ReadRoots(ctx, 0, nil)
}

// keepOnly deletes the copy's packs that none of the roots holds.
func (b *backup) keepOnly(ctx context.Context, roots ...*ledger.Roots) error {
	present, err := packSizes(ctx, b.copy)
	if err != nil {
		return err
	}
	var needless []string
	for id := range present {
		if !slices.ContainsFunc(roots, func(r *ledger.Roots) bool { _, held := r.Packs[id]; return held }) {
			needless = append(needless, id.String())
		}
	}
	return blob.DeleteAll(ctx, b.copy, needless)
}

func (b *backup) copyWhatIsNew(ctx context.Context, roots *ledger.Roots) error {
	stored, err := packSizes(ctx, b.source)
	if err != nil {
		return fmt.Errorf("listing the store: %w", err)
	}
	present, err := packSizes(ctx, b.copy)
	if err != nil {
		return err
	}
	var lacking []pack.ID
	for id := range roots.Packs {
		size, has := present[id]
		if !has {
			size = stored[id]
			lacking = append(lacking, id)
			b.report.CopiedBytes += size
		}
		b.report.Bytes += size
	}
	b.report.Packs, b.report.CopiedPacks = len(roots.Packs), len(lacking)
	if err := b.dir.checkRoom(b.report.CopiedBytes); err != nil {
		return err
	}
	fmt.Fprintf(b.progress, "Copying %d of %d packs (%s).\n", len(lacking), len(roots.Packs), humanize.IBytes(b.report.CopiedBytes))
	return b.copyPacks(ctx, lacking)
}

// copyPacks passes over those that the store lacks. The check then says whether anything needs them.
func (b *backup) copyPacks(ctx context.Context, ids []pack.ID) error {
	copies, ctx := errgroup.WithContext(blob.WithCheck(ctx, func([]byte) bool { return true }))
	copies.SetLimit(parallelCopies)
	for _, id := range ids {
		copies.Go(func() error {
			data, err := b.source.Get(ctx, id.String(), 0, blob.ToEnd)
			if errors.Is(err, blob.ErrNotFound) {
				return nil
			} else if err != nil {
				return fmt.Errorf("reading %v from the store: %w", id, err)
			}
			return b.copy.Put(ctx, id.String(), data)
		})
	}
	return copies.Wait()
}

// packName finds the packs that a line of fsck's report is about.
var packName = regexp.MustCompile(fmt.Sprintf("%s[0-9a-f]{%d}", pack.Prefix, 2*pack.IDSize))

// check runs fsck on the copy alone. Each pack that fails is copied once more, as the backup's disk or a reply may be what damaged it.
func (b *backup) check(ctx context.Context) error {
	recopied := map[pack.ID]bool{}
	for {
		fmt.Fprintln(b.progress, "Checking the copy.")
		res, err := janitor.CheckCopy(ctx, b.records, b.copy)
		if err != nil {
			return fmt.Errorf("checking the copy: %w", err)
		}
		b.report.Roots = res.Roots
		findings := slices.Concat(res.Missing, res.Damaged)
		if len(findings) == 0 {
			return nil
		}
		again := map[pack.ID]bool{}
		for _, name := range packName.FindAllString(strings.Join(findings, "\n"), -1) {
			id, err := pack.Parse(name)
			if err == nil && !recopied[id] {
				again[id], recopied[id] = true, true
			}
		}
		if len(again) == 0 {
			const shown = 10
			return fmt.Errorf("%w:\n%s", errLacksData, strings.Join(findings[:min(len(findings), shown)], "\n"))
		}
		fmt.Fprintf(b.progress, "Copying %d packs again, which failed the check.\n", len(again))
		if err := b.copyPacks(ctx, slices.Collect(maps.Keys(again))); err != nil {
			return err
		}
	}
}

func packSizes(ctx context.Context, store blob.Store) (map[pack.ID]uint64, error) {
	sizes := map[pack.ID]uint64{}
	err := store.List(ctx, pack.Prefix, func(info blob.Info) error {
		if id, err := pack.Parse(info.Name); err == nil {
			sizes[id] = uint64(info.Size)
		}
		return nil
	})
	return sizes, err
}
