package ledger

import (
	"maps"
	"slices"
)

// A fork's labels are indexed once, for its family. One that is set later has an entry of its own just after where the family's
// would be, and a listing takes that for the family's.

// relabel replaces s's labels.
func (s *Sandbox) relabel(set map[string]string, remove []string) {
	labels, own := map[string]string{}, slices.Clone(s.ownLabels)
	maps.Copy(labels, s.Labels)
	for name, value := range set {
		if old, had := labels[name]; !had || old != value {
			labels[name], own = value, append(own, name)
		}
	}
	for _, name := range remove {
		delete(labels, name)
	}
	own = slices.DeleteFunc(own, func(name string) bool { return slices.Contains(remove, name) })
	s.Labels, s.ownLabels = labels, slices.Compact(slices.Sorted(slices.Values(own)))
}

func (s *Sandbox) ownLabelKeys() (keys []string) {
	for _, name := range s.ownLabels {
		keys = append(keys, familyLabelPrefix+labelHash(name, s.Labels[name])+s.ID)
	}
	return keys
}

// labelsAreIndexed reports whether a listing would find s by each label, given that it would find was.
func (s *Sandbox) labelsAreIndexed(was *Sandbox) bool {
	for name, value := range s.Labels {
		if old, had := was.Labels[name]; (!had || old != value) && !slices.Contains(s.ownLabels, name) {
			return false
		}
	}
	return true
}
