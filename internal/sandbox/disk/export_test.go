package disk

import "os"

// Break has ext4 act as it does after a failed write of metadata.
func (d *Disk) Break() error { return d.upper.tune("trigger_fs_error", 1) }

// QueueLength returns how many requests the disk's device takes at once.
func (d *Disk) QueueLength() ([]byte, error) {
	d.upper.queue.mu.Lock()
	defer d.upper.queue.mu.Unlock()
	return os.ReadFile("/sys/block/" + d.upper.device + "/queue/nr_requests")
}

// RestoreQueue does what closing does to the device, which here stays ours to look at.
func (d *Disk) RestoreQueue() { d.upper.queue.restore() }
