package fds

// Askers returns the pids of the processes that have a connection whose other end is the daemon's, and has more to send.
func (s *State) Askers() map[int32]bool {
	ends, askers := map[ID]bool{}, map[int32]bool{}
	for _, end := range s.GetHostEnds() {
		if tcp := s.Files[end.File-1].GetTcp(); tcp.GetPeer() != 0 && tcp.PeerContainer == nil && !tcp.SentFin {
			ends[tcp.Peer] = true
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
