package fds

// Askers returns the pids of the processes that have a connection whose other end is the daemon's.
func (s *State) Askers() map[int32]bool {
	ends, askers := map[ID]bool{}, map[int32]bool{}
	for _, end := range s.GetHostEnds() {
		if peer := s.Files[end.File-1].GetTcp().GetPeer(); peer != 0 {
			ends[peer] = true
		}
	}
	for _, table := range s.GetTables() {
		for _, d := range table.Descriptors {
			if ends[d.File] {
				askers[table.Pid] = true
			}
		}
	}
	return askers
}
