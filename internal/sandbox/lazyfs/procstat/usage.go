package procstat

import "fmt"

// Only the daemon knows what a sandbox uses, so the server asks it for the text of files such as /proc/meminfo.

// A Usage is one such file. Both numbers are the daemon's, and Run is not zero.
type Usage struct {
	Run  uint64
	Kind int
}

const usageFormat = "usage-%d-%d"

// Name returns the file's name in the top directory of the file system.
func (u Usage) Name() string { return fmt.Sprintf(usageFormat, u.Run, u.Kind) }
