package disk

// Break has ext4 act as it does after a failed write of metadata.
func (d *Disk) Break() error { return d.upper.tune("trigger_fs_error", 1) }
