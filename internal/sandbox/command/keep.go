package command

import (
	"cmp"
	"fmt"
	"math"

	"github.com/forkyard/forkyard/api"
)

// A command with an api.Keep passes the head of each output on as usual. Of the rest it holds only the tail, until it ends.

// maxKeptTail is small, as tails are not in the spool.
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
func (o *OutputState) withhold(keep *api.Keep, data []byte) []byte {
	if keep == nil {
		return data
	}
	n := min(uint64(len(data)), back(keep.Head, o.end()))
	rest := data[n:]
	o.Withheld += uint64(len(rest))
	tail := append(o.WithheldTail, rest[back(uint64(len(rest)), keep.Tail):]...) //nolint:gocritic // it is cut on the next line
	o.WithheldTail = tail[back(uint64(len(tail)), keep.Tail):]
	return data[:n]
}

// release passes the tail on.
func (o *output) release() {
	if o.Withheld == 0 {
		return
	}
	tail := o.WithheldTail
	if cut := o.Withheld - uint64(len(tail)); cut > 0 {
		tail = append(fmt.Appendf(nil, "\n[... %d bytes left out ...]\n", cut), tail...)
	}
	o.Withheld, o.WithheldTail = 0, nil
	o.kept.Append(tail)
	o.keepTail(tail)
}
