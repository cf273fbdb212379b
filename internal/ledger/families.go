package ledger

import "slices"

// ByFamily cuts ids into parts of at most that many, in order and without repeats. Only a family that is larger than a part is split.
func ByFamily(ids []string, most int) (parts [][]string) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for len(ids) > 0 {
		n := min(most, len(ids))
		if n < len(ids) && Family(ids[0]) != Family(ids[n]) {
			for Family(ids[n-1]) == Family(ids[n]) {
				n--
			}
		}
		parts, ids = append(parts, ids[:n:n]), ids[n:]
	}
	return parts
}
