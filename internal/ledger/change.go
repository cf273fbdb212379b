package ledger

import (
	"errors"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A change is writes that happen together, if every guard holds.
type change struct {
	guards []kv.Cmp
	// refusals has the error to return for each guard that does not hold.
	refusals []error
	writes   []kv.Op
	// hints are keys that are put with the writes, and perhaps without them, to a
	// value that names the batch.
	// Unlike writes, several changes of a batch may have the same one.
	hints []string
	bytes int
	// members is what it does in groups. Such a change is sent only as part of a bundle.
	members []*memberEdit
	// witness, if set, is given a Witness by the same transaction, if it still may have one.
	witness *Incarnation
}

// opBytes is more than an operation's framing takes.
const opBytes = 24

func (c *change) require(cmp kv.Cmp, refusal error) {
	if !slices.Contains(c.guards, cmp) {
		c.guards, c.refusals = append(c.guards, cmp), append(c.refusals, refusal)
		c.bytes += 2 * (len(cmp.Key) + opBytes)
	}
}

func (c *change) put(key string, value []byte) {
	c.writes = append(c.writes, kv.Put(key, value))
	c.bytes += len(key) + len(value) + opBytes
}

func (c *change) hint(key string) {
	if !slices.Contains(c.hints, key) {
		c.hints = append(c.hints, key)
		c.bytes += len(key) + nameLen + opBytes
	}
}

func (c *change) delete(key string) {
	c.writes = append(c.writes, kv.Delete(key))
	c.bytes += len(key) + opBytes
}

// write adds other's writes, hints and witness.
func (c *change) write(other *change) {
	if other.witness != nil {
		c.witness = other.witness
	}
	for _, op := range other.writes {
		c.writes, c.bytes = append(c.writes, op), c.bytes+len(op.Key)+len(op.Value)+opBytes
	}
	for _, key := range other.hints {
		c.hint(key)
	}
}

// takeOver is write for a record that takes the place of one that c removes. An index entry that both have is left as it is:
// etcd rejects a transaction that writes a key twice.
func (c *change) takeOver(heir *change) {
	heir.writes = slices.DeleteFunc(heir.writes, func(put kv.Op) bool {
		before := len(c.writes)
		c.writes = slices.DeleteFunc(c.writes, func(op kv.Op) bool { return op.Kind == kv.KindDelete && op.Key == put.Key })
		return len(c.writes) < before && put.Value == nil
	})
	c.write(heir)
}

// reindex writes the difference between two sets of index entries.
func (c *change) reindex(before, after []string) {
	for _, key := range before {
		if !slices.Contains(after, key) {
			c.delete(key)
		}
	}
	for _, key := range after {
		if !slices.Contains(before, key) {
			c.put(key, nil)
		}
	}
}

// probes reads the guards' keys.
func (c *change) probes() []kv.Op {
	ops := make([]kv.Op, len(c.guards))
	for i, guard := range c.guards {
		ops[i] = kv.Get(guard.Key)
		ops[i].KeysOnly = !errors.Is(c.refusals[i], errGroupChanged)
	}
	return ops
}

// verdict returns the refusal of the first guard that fails on what probes read.
func (c *change) verdict(replies []kv.Reply) error {
	for i, guard := range c.guards {
		switch now := replies[i].One(); {
		case guard.Holds(now):
		case errors.Is(c.refusals[i], errGroupChanged):
			now.Key = guard.Key // also if it is absent
			return &newerGroup{now}
		default:
			return c.refusals[i]
		}
	}
	return nil
}
