package host

// displace pauses the sandboxes that the governor has no room for, as a drain would.
// Each carries on wherever there is room when it is next called, and at once if a call is under way.
func (h *Host) displace() {
	for {
		select {
		case asked := <-h.governor.Displacements():
			go func() {
				var err error
				if failure := h.pauseAll(h.life, []string{asked.Sandbox}, pause{displaces: true})[0].Failure; failure != nil {
					err = failure.Err()
				}
				asked.Done(err)
			}()
		case <-h.life.Done():
			return
		}
	}
}
