package report

import "fmt"

// Disk is how fast a disk took writes, in MiB/s. A cloud's disk is much faster at first than it can stay.
type Disk struct {
	Dir       string  `json:"dir"`
	Seconds   float64 `json:"seconds"`
	Burst     float64 `json:"burst_mib_s"`
	Sustained float64 `json:"sustained_mib_s"`
}

func (d *Disk) String() string {
	return fmt.Sprintf("%.0f MiB/s sustained, after a burst at %.0f, in a test of %.0f s", d.Sustained, d.Burst, d.Seconds)
}

// Conditions are what a run's times depend on besides the build. Runs compare only if these are alike.
type Conditions struct {
	// Disk is nil if it was not measured.
	Disk *Disk `json:"disk"`
	// Stolen is the CPU time, in seconds, that a hypervisor took from the driver's machine during the run.
	Stolen float64 `json:"stolen_cpu_s"`
}

// merge keeps the worse of each.
func (c *Conditions) merge(other Conditions) {
	c.Stolen = max(c.Stolen, other.Stolen)
	if c.Disk == nil || other.Disk != nil && other.Disk.Sustained < c.Disk.Sustained {
		c.Disk = other.Disk
	}
}

// String gives two lines, each with a tab after its title.
func (c Conditions) String() string {
	disk := NotMeasured + ": give --disk"
	if c.Disk != nil {
		disk = c.Disk.String()
	}
	return fmt.Sprintf("Disk\t%s\nStolen CPU\t%.1f core-seconds on the driver's machine", disk, c.Stolen)
}
