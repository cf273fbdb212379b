package api

// Rush is what admitting a group of sandboxes adds to Load.Busy, on a host with that many cores.
// Even one counts for several: it may well be about to install packages.
func Rush(sandboxes, cores int) float64 {
	return float64(sandboxes+8) / float64(6*max(cores, 1))
}

// IsBehind reports whether a host that is starting that many sandboxes needs no more for now. It may have a usual group
// for each core and still take the next, so that it never waits for a gateway.
func IsBehind(starting, cores int) bool { return starting > 16*max(cores, 1) }
