package ledger

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A store that is ahead of etcd shows a restore only if it is the cluster's store. The bucket that a restore has left behind is
// ahead too, and to declare a restore ends every running sandbox. So such a store is the wrong one, and only its user stops, if
//
//   - its witnesses are all from before the last restore. A take-over puts one of its own era, and a backup has one; or
//   - a member that has checked its own store still renews in this etcd, which none does after an undeclared restore.
//
// A process that has proved its store in this era needs neither test. The mark that a backup brings shows nothing, to anybody, while
// such a member renews: the backup has been copied into a store that is in use.

// ErrStoreAhead is the ErrWrongStore of a store that has later marks than etcd.
var ErrStoreAhead = fmt.Errorf("%w: it has later marks than etcd, as the bucket from before a restore does; correct it, also in any join token. "+
	"If it is right, and etcd has been restored again, run `forkyard fsck --restored`", ErrWrongStore)

// backupMarkPrefix has a leading zero, which every build reads.
const backupMarkPrefix = StoreMarkPrefix + "0"

// BackupMarks returns the objects for a backup of the etcd that has m. They make the first role that starts on it declare a restore.
func (m StoreMark) BackupMarks() []string {
	names := append(m.eraMarks(), backupMarkPrefix+strconv.FormatUint(m.Count+1, 10))
	if m.Unclaimed() { // then a later count shows nothing
		names = append(names, fmt.Sprint(backupMarkPrefix, m.Era()+1, "-0"))
	}
	return names
}

// isFromBackup reports whether a name is one of those that only a backup has. No other witness has a leading zero and no count.
func isFromBackup(name string) bool {
	return strings.HasPrefix(name, backupMarkPrefix) && (isCount(name) || strings.HasSuffix(name, "-0"))
}

// IsSuperseded reports whether a later mark makes an object under StoreMarkPrefix needless, whatever witnesses there are.
func IsSuperseded(name string) bool { return isCount(name) || isFromBackup(name) }

// eraMarks returns the name of a witness that stands for no commit, unless there has been no restore.
func (m StoreMark) eraMarks() []string {
	if m.Era() == 0 {
		return nil
	}
	return []string{Witness{era: m.Era()}.Name()}
}

func isCount(name string) bool {
	counts, _ := StoreMarkCounts([]string{name})
	return len(counts) > 0
}

// judgeAhead is for marks that are Behind. Unless they show a restore, it changes them to say what they do show.
func (g *StoreGuard) judgeAhead(ctx context.Context, m *Marks) (restored bool, err error) {
	if m.Behind(nil) {
		return true, nil
	}
	own := slices.DeleteFunc(slices.Clone(m.Names), isFromBackup)
	ahead := m.Behind(own)
	if proved := g.provedEra.Load(); ahead && g.held.Load() && proved != nil && *proved == m.Era() {
		return true, nil
	}
	if latest, _ := Witnesses(own); !ahead || latest == (Witness{}) || latest.era >= m.Era() {
		if vouched, err := g.awaitVoucher(ctx, m.StoreMark); !vouched {
			return true, err
		}
	}
	if m.Ahead = ahead; !ahead {
		_, m.Top = StoreMarkCounts(own)
	}
	return false, nil
}

// awaitVoucher reports whether a member that has checked its store renews, in the era of m. It counts its looks, so that an outage of etcd is nobody's silence.
func (g *StoreGuard) awaitVoucher(ctx context.Context, m StoreMark) (bool, error) {
	const looksInAnInterval = 4
	for range 5 * looksInAnInterval / 2 {
		res, err := g.conn.read(ctx, kv.Get(eraKey), kv.Prefix(beatPrefix))
		if err != nil || res.Replies[0].One().Rev != m.eraRev {
			return false, err
		}
		checked := slices.DeleteFunc(res.Replies[1].Pairs, func(beat kv.Pair) bool {
			var load api.Load
			return beat.Version < 2 || unmarshal(beat, &load) != nil || load.StoreUnchecked
		})
		if len(checked) == 0 {
			return false, nil
		}
		if slices.ContainsFunc(checked, func(beat kv.Pair) bool { return beat.Rev > m.ReadAt }) {
			return true, nil
		}
		if err := sleep(ctx, RenewInterval/looksInAnInterval); err != nil {
			return false, err
		}
	}
	return false, nil
}
