package disk

// A reserve is how many layers of one shape a pool keeps beyond what that stock wants. Only AddToReserve makes them.
type reserve struct {
	shape shape
	count int
}

// SetReserve has the pool keep up to count more layers for disks of a size, as such disks are closed. It replaces
// the last call. Layers that are then too many stay until TrimReserve.
func (p *Pool) SetReserve(size int64, count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserve = reserve{shapeFor(size, 0), count}
}

// keptLocked is how many layers s keeps for good.
func (p *Pool) keptLocked(s *stock) int {
	if s.shape == p.reserve.shape {
		return s.want + p.reserve.count
	}
	return s.want
}

// AddToReserve makes one layer if the reserve lacks any, and reports whether it has.
func (p *Pool) AddToReserve() (added bool, err error) {
	p.mu.Lock()
	if p.closed || p.reserve.count == 0 {
		p.mu.Unlock()
		return false, nil
	}
	s := p.stockLocked(p.reserve.shape)
	s.want = max(s.want, 1) // which says that it is still the pool's
	lacks := len(s.ready)+s.filling < p.keptLocked(s)
	p.mu.Unlock()
	if !lacks {
		return false, nil
	}
	u, err := p.make(s)
	if err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.want == 0 {
		p.discard(u, -1)
		return false, nil
	}
	s.ready = append(s.ready, u)
	return true, nil
}

// TrimReserve discards the layers that were kept for a larger reserve.
func (p *Pool) TrimReserve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.stocks {
		p.trimLocked(s, p.keptLocked(s)+s.want)
	}
}
