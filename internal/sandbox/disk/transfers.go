package disk

import (
	"fmt"
	"os"
)

// Transfers are what a disk's device has ended. They count from before it was ours.
type Transfers struct{ Requests, Bytes int64 }

// TransfersOf returns false if they cannot be read.
func TransfersOf(d *Disk) (_ Transfers, known bool) {
	const sector = 512
	u := d.current()
	if u == nil {
		return Transfers{}, false
	}
	var reads, sectorsRead, writes, sectorsWritten, other int64
	text, _ := os.ReadFile("/sys/block/" + u.device + "/stat") // then nothing is scanned
	_, err := fmt.Sscan(string(text), &reads, &other, &sectorsRead, &other, &writes, &other, &sectorsWritten)
	return Transfers{reads + writes, sector * (sectorsRead + sectorsWritten)}, err == nil
}
