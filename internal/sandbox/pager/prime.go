package pager

// MapFilled gives the process those pages of ranges that its bases have now, so that it need not fault for them. It reads nothing.
func (s *Space) MapFilled(ranges []Range) {
	for _, p := range s.piecesIn(ranges) {
		if p.base != nil && s.mapBase(p) != nil {
			return // a fault reports it
		}
	}
}
