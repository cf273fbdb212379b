package snapshot

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// A root lists every pack that it needs, and each save that leaves some lasting data adds an upload to the list.
// The janitor compacts no running sandbox, so the list would outgrow its record in etcd. Past a bound, a save therefore
// copies what it needs of some earlier uploads into its own. See journal/bugs/record-outgrows-its-limit.md.

// A merge leaves room for one part in mergeShare of the bound, so that most saves merge nothing.
const mergeShare = 16

// uploadsToMerge returns the uploads that a rewrite of root must leave, if it is to reach no more than most. Zero is no bound.
func uploadsToMerge(most int, root Root, known []Root) map[pack.UploadID]bool {
	total := len(root.Packs)
	for _, r := range known {
		total += len(r.Packs)
	}
	if most == 0 || total <= most {
		return nil
	}
	if len(known) == 0 {
		known = []Root{root}
	}
	kept, merged := countPacks(known...), map[pack.UploadID]bool{}
	// A running sandbox still refers to the packs that it started from, also to those that its last save has merged.
	// Leaving them again copies no data, as that save has it.
	for upload := range countPacks(root) {
		if kept[upload] == 0 {
			merged[upload] = true
		}
	}
	if len(kept)+len(merged) <= most {
		return nil
	}
	if len(kept) > most {
		for _, upload := range smallestFirst(kept)[:len(kept)-most+most/mergeShare] {
			merged[upload] = true
		}
	}
	return merged
}

// countPacks returns how many packs roots need of each upload. It leaves out scratch, and images' packs, which are few and have many users.
func countPacks(roots ...Root) map[pack.UploadID]int {
	counts, seen := map[pack.UploadID]int{}, map[pack.ID]bool{}
	for _, r := range roots {
		for _, id := range r.Packs {
			if !id.IsScratch() && !id.IsShared() && !seen[id] {
				seen[id] = true
				counts[id.Upload]++
			}
		}
	}
	return counts
}

// smallestFirst breaks ties by name, so that a save which is sent again merges the same uploads.
func smallestFirst(counts map[pack.UploadID]int) []pack.UploadID {
	return slices.SortedFunc(maps.Keys(counts), func(a, b pack.UploadID) int {
		return cmp.Or(cmp.Compare(counts[a], counts[b]), bytes.Compare(a[:], b[:]))
	})
}
