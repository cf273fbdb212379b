package command

import (
	"hash/crc32"

	"github.com/forkyard/forkyard/api"
)

// fed is the input that a command has had by offset, which a repeat may bring again in other pieces.
type fed struct {
	bytes    uint64
	checksum uint32
	ended    bool
}

func (t *Table) fedLocked(id string) (f fed, known bool) {
	bytes, known := t.noteLocked("fed " + id)
	rest, _ := t.noteLocked("fed sum " + id)
	return fed{bytes, uint32(rest), rest>>32 != 0}, known
}

// extent is Started.Fed.
func (f fed) extent() uint64 {
	if f.ended {
		return f.bytes + 1
	}
	return f.bytes
}

// withFed is send, which also fills in Started.Fed.
func (t *Table) withFed(send func(*api.ExecEvent) error) func(*api.ExecEvent) error {
	return func(event *api.ExecEvent) error {
		if started := event.GetStarted(); started != nil {
			t.mu.Lock()
			had, _ := t.fedLocked(started.Command)
			t.mu.Unlock()
			started.Fed = had.extent()
		}
		return send(event)
	}
}

// inputKey is empty where the offset tells a repeat. Input that an earlier release has begun is known only by its keys.
func (t *Table) inputKey(req *api.InputRequest) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.fedLocked(req.Command); known && req.Offset != nil {
		return ""
	}
	return req.Target.KeyFor("input")
}

// newInputLocked returns the part of req's data that its command has not had, which it counts as had.
func (t *Table) newInputLocked(req *api.InputRequest) ([]byte, error) {
	if req.Offset == nil {
		return req.Data, nil
	}
	now := fed{*req.Offset + uint64(len(req.Data)), crc32.Update(req.Checksum, crc32.IEEETable, req.Data), len(req.Data) == 0}
	had, _ := t.fedLocked(req.Command)
	if had.bytes < *req.Offset { // its notes have aged, or are from before a host of an earlier release had it
		had = fed{bytes: *req.Offset, checksum: req.Checksum}
	}
	if now.bytes < had.bytes && !now.ended {
		return nil, nil // a later piece is compared
	}
	old := had.bytes - *req.Offset
	if now.bytes < had.bytes || had.ended && now.bytes > had.bytes || crc32.Update(req.Checksum, crc32.IEEETable, req.Data[:old]) != had.checksum {
		return nil, api.Errorf(api.AlreadyExists, "the command with the key %q has been given other input; attach to it by that id for its result", req.Command)
	}
	if !had.ended {
		t.setNoteLocked("fed "+req.Command, now.bytes)
		t.setNoteLocked("fed sum "+req.Command, (now.extent()-now.bytes)<<32|uint64(now.checksum))
	}
	return req.Data[old:], nil
}
