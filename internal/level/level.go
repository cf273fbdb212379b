// Package level numbers the sets of stored formats and protocols, one for each release that changed any.
//
// Invariants:
//   - A build reads whatever was stored at any level up to Top.
//   - A build writes only the levels from Oldest to Top, so it runs only beside the releases that made those. It raises
//     a cluster that is below Oldest as it starts.
//   - Nothing is stored or sent that a build of the cluster's level would misread or drop. So builds can be
//     mixed, and an upgrade can be undone, until the operator raises the level.
//   - A level that has been released never changes. test/upgrade pins each.
package level

// A Level is one set of formats. The zero Level is that of nothing, and is below them all.
type Level uint32

const (
	// One is what 4cffd5c6 stores: records 2, nodes 1, sandbox state 1, process state 5 and descriptors 1.
	One Level = 1
	// Two has sandbox state 2 and process state 6.
	Two Level = 2
	// Three is what 7865d2df stores: sandbox state 3, and more fields in records.
	Three Level = 3
	// Four is what 8c5bf625 stores: sandbox state 4, and more fields in records and saves.
	Four Level = 4
	// Five has sandbox state 5, and every stored field and key that 8c5bf625 lacks.
	Five Level = 5

	// Oldest is the lowest that this build writes.
	Oldest = Three
	// Top is the highest that this build knows. A new cluster starts there.
	Top = Five
)

// OldestRelease is the release that made Oldest.
const OldestRelease = "0.2.0"
