package command

import (
	"slices"
	"sort"
)

// An order has how long a command's two outputs were each time that the one gave way to the other.
type order []turn

type turn struct {
	ends   [2]uint64
	output int
}

const (
	// Beyond mostTurns those in the middle are merged, as markers stand near the beginning and the end.
	mostTurns = 1024
	turnBytes = 24
	// A save has that many at most, of the latest commands.
	savedTurns = 16 * mostTurns
)

func (o order) encode() (numbers []uint64) {
	for _, t := range o {
		numbers = append(numbers, t.ends[0], t.ends[1], uint64(t.output))
	}
	return numbers
}

// takeOrder moves the order out of a saved state.
func (c *CommandState) takeOrder() (o order) {
	for n := c.Turns; len(n) >= 3 && len(o) < mostTurns; n = n[3:] {
		o = append(o, turn{[2]uint64{min(n[0], c.Stdout.end()), min(n[1], c.Stderr.end())}, int(n[2] & 1)})
	}
	c.Turns = nil
	return o
}

// noteTurn follows a read of o.
func (c *command) noteTurn(o *output) {
	now := turn{ends: [2]uint64{c.outputs[0].end(), c.outputs[1].end()}}
	if o == &c.outputs[1] {
		now.output = 1
	}
	if last := len(c.order) - 1; last >= 0 && c.order[last].output == now.output {
		c.order = c.order[:last]
	} else if len(c.order) == mostTurns {
		c.order = slices.Delete(c.order, mostTurns/2, mostTurns/2+1)
	}
	c.order = append(c.order, now)
}

// next returns which output a caller at those offsets is to be sent, and up to where.
func (c *command) next(at [2]uint64) (output int, end uint64) {
	due := turn{ends: [2]uint64{c.outputs[0].end(), c.outputs[1].end()}, output: 1}
	if i := sort.Search(len(c.order), func(i int) bool { return c.order[i].ends[0] > at[0] || c.order[i].ends[1] > at[1] }); i < len(c.order) {
		due = c.order[i]
	}
	if earlier := 1 - due.output; at[earlier] < due.ends[earlier] {
		return earlier, due.ends[earlier]
	}
	return due.output, due.ends[due.output]
}
