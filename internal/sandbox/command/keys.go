package command

import (
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// requestHash is zero unless the key is to be checked. It leaves out limits, which a retry may work out anew, and input, which it may lack.
func requestHash(req *api.ExecRequest) uint64 {
	if !req.CheckKey {
		return 0
	}
	return hashKey(fmt.Sprintf("%q", []any{req.Script, req.Argv, req.Env, req.Workdir, req.User, req.Shell}) + req.Target.GetContainer())
}

// requestNotes are the rest of what makes a request the same. requestHash is saved, so its formula cannot change.
func requestNotes(id string, req *api.ExecRequest) map[string]uint64 {
	return map[string]uint64{
		"shape " + id: hashKey(fmt.Sprint(req.KeepStdin, req.Keep != nil, req.Keep.GetHead(), req.Keep.GetTail())),
		"pty " + id:   hashKey(fmt.Sprint(req.Pty != nil, "terminal")),
		"stdin " + id: hashKey("data " + string(req.Stdin)),
	}
}

// withoutSnapshot is the value of the note on a command's terminal, from level 4 on, if the command is to have no snapshot.
// A note of its own would push other commands' keys out sooner.
func withoutSnapshot(terminal uint64) uint64 { return ^terminal }

// spawnKeyed is spawn, with what it takes to recognize a repeat of a key that its caller has chosen.
func (t *Table) spawnKeyed(r *Run, id string, req *api.ExecRequest) error {
	if req.CheckKey {
		if err := t.Sandbox.LeaveKey(hashKey(execKey(id))); err != nil {
			return api.Errorf(api.Unavailable, "cannot note the command's key: %v", err)
		}
		notes := requestNotes(id, req)
		if !req.Snapshot && t.Level >= level.Four {
			notes["pty "+id] = withoutSnapshot(notes["pty "+id])
		}
		t.mu.Lock()
		for name, value := range notes {
			t.setNoteLocked(name, value)
		}
		t.dropNoteLocked("fed " + id) // of a command whose key has aged
		t.dropNoteLocked("fed sum " + id)
		t.mu.Unlock()
	}
	return t.spawn(r, id, req)
}

func (t *Table) checkRequest(c *command, req *api.ExecRequest) error {
	if !req.CheckKey {
		return nil
	}
	id := c.Info.Command
	differs, notes := c.Request != 0 && c.Request != requestHash(req), requestNotes(id, req)
	if len(req.Stdin) == 0 && !req.HasItsStdin { // a gateway's own retry leaves it out
		delete(notes, "stdin "+id)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, value := range notes {
		first, known := t.noteLocked(name)
		// A repeat may leave the snapshot out. One that added it would save a later state than the command's.
		same := first == value || name == "pty "+id && !req.Snapshot && first == withoutSnapshot(value)
		differs = differs || known && !same
	}
	if differs {
		return api.Errorf(api.AlreadyExists, "the key %q has started another command; attach to it by that id for its result", id)
	}
	return nil
}

// SnapshotKey returns the key of the snapshot that follows a command. After a rollback, another may run under the same id.
func (t *Table) SnapshotKey(id string) (string, error) {
	if id == "" {
		return rand.Text(), nil
	}
	c := t.find(id)
	if c == nil {
		return "", resultForgotten(id)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, ours := t.noteLocked("shape " + id); c.Request != 0 && !ours && slices.Contains(t.keys, hashKey(execKey(id))) {
		return id, nil // afa1f0ce started it, and so has named its snapshot
	}
	return fmt.Sprintf("after %x of %d", hashKey(id), c.StartedNs), nil
}

// KeysFor returns the latest keys, for another sandbox that starts from this table. Each but a shell's is masked with both
// sandboxes' ids. So it matches nothing there, and is itself again if a rollback brings the state back to the one that was given it.
func (saved *CommandTable) KeysFor(heir string) []uint64 {
	if saved.GetOwner() == heir {
		return shellKeysOf(saved.GetKeys())
	}
	old, mask := max(len(saved.GetKeys())-keptKeys, 0), hashKey(saved.GetOwner())^hashKey(heir)
	keys := shellKeysOf(saved.GetKeys()[:old])
	for _, key := range saved.GetKeys()[old:] {
		if key>>shellKeyBits != shellKeyMark {
			key ^= mask
		}
		keys = append(keys, key)
	}
	return keys
}

// A note is a number that follows the hash of its name among the keys, and so is saved, aged and forgotten with them, by every release.

func (t *Table) noteAtLocked(name string) int {
	return slices.Index(t.keys[:max(len(t.keys)-1, 0)], hashKey("note "+name))
}

func (t *Table) noteLocked(name string) (value uint64, known bool) {
	if i := t.noteAtLocked(name); i >= 0 {
		return t.keys[i+1], true
	}
	return 0, false
}

func (t *Table) setNoteLocked(name string, value uint64) {
	t.dropNoteLocked(name)
	t.ageKeysLocked()
	t.keys = append(t.keys, hashKey("note "+name), value)
}

func (t *Table) dropNoteLocked(name string) {
	if i := t.noteAtLocked(name); i >= 0 {
		t.keys = slices.Delete(t.keys, i, i+2)
		t.oldKeys -= min(max(t.oldKeys-i, 0), 2)
	}
}
