package command

import (
	"cmp"
	"fmt"
	"math"

	"github.com/forkyard/forkyard/api"
)

// A command with an api.Keep passes the head of each output on as usual. Of the rest it holds only the tail, until it ends.

// maxKeptTail is small, as a tail is read back whole.
const maxKeptTail = 256 << 10

func checkKeep(keep *api.Keep) error {
	if keep.GetTail() > maxKeptTail || keep.GetHead() > defaultMaxOutput {
		return api.Errorf(api.Invalid, "at most the first %d MiB and the last %d KiB of an output can be kept", defaultMaxOutput>>20, maxKeptTail>>10)
	}
	return nil
}

func maxOutputOf(req *api.ExecRequest) uint64 {
	if req.Keep != nil {
		return cmp.Or(req.MaxOutput, math.MaxUint64)
	}
	return cmp.Or(req.MaxOutput, defaultMaxOutput)
}

// written includes what has been withheld.
func (o *OutputState) written() uint64 { return o.end() + o.Withheld }

// withhold returns the part of data that belongs to the head.
func (o *output) withhold(keep *api.Keep, data []byte) []byte {
	if keep == nil {
		return data
	}
	n := min(uint64(len(data)), back(keep.Head, o.end()))
	o.withheld.Append(data[n:])
	o.Withheld = o.withheld.End()
	o.withheld.DropBefore(back(o.Withheld, keep.Tail))
	return data[:n]
}

// checkTail fails a command for which the spool has not kept the whole of a tail.
func (c *CommandState) checkTail(o *OutputState, tail []byte) {
	if uint64(len(tail)) < min(o.Withheld, c.Keep.GetTail()) && c.Failure == nil {
		c.Failure = &api.Failure{Kind: api.Interrupted, Message: "the command's host had no space to keep the end of its output"}
	}
}

// release passes the tail on. It may wait for the disk.
func (c *command) release(o *output) {
	if o.Withheld == 0 {
		return
	}
	tail := o.withheld.Copy(0, o.Withheld)
	o.withheld.DropBefore(o.Withheld)
	c.checkTail(o.OutputState, tail)
	if cut := o.Withheld - uint64(len(tail)); cut > 0 {
		tail = append(fmt.Appendf(nil, "\n[... %d bytes left out ...]\n", cut), tail...)
	}
	o.Withheld = 0
	o.kept.Fill(tail)
	o.keepTail(tail)
}
