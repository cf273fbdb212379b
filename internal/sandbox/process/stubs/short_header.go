package stubs

// HasShortHeader reports whether a page of level 1 was made before its header had room for descendants. Those builds, up to 368b1f00,
// wrote the same version of state. Such a page has code in that place, which Header would overwrite.
func HasShortHeader(page []byte) bool {
	const mostPID, mostSeconds, mostMicroseconds = 1 << 22, 1 << 40, 1e6
	list := page[descendantsAt : descendantsAt+descendantsSize]
	for ; len(list) >= descendantSize; list = list[descendantSize:] {
		if max(le.Uint32(list), le.Uint32(list[4:])) > mostPID {
			return true
		}
		for times := list[8:descendantSize]; len(times) > 0; times = times[timeSize:] {
			if le.Uint64(times) >= mostSeconds || le.Uint64(times[8:]) >= mostMicroseconds {
				return true
			}
		}
	}
	return le.Uint64(list) != 0
}
