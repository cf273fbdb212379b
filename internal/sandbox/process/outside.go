package process

// OutsideConnections returns some of the addresses outside to which the processes have connections, which a restore resets.
func (p *Pending) OutsideConnections() []string { return p.capture.files.OutsideConnections() }
