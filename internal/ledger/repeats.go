package ledger

import (
	"slices"
	"strings"
	"time"
)

// A record keeps the keys of pauses, resumes and rollbacks itself, as a preemption would spend too many for Commit.Once.
// Beside the last of each kind it has at least leastEarlierKeys, which outlast a pause, and all within KeyMemory, up to mostEarlierKeys.
const leastEarlierKeys, mostEarlierKeys = 4, 128

// PausedBy reports whether a pause with that key has been made.
func (s *Sandbox) PausedBy(key string) bool {
	return key != "" && (s.PauseKey == key || s.remembers("pause", key))
}

// ResumedBy reports whether a resume with that key has been made.
func (s *Sandbox) ResumedBy(key string) bool {
	return key != "" && (s.ResumeKey == key || s.remembers("resume", key))
}

// RolledBackBy reports whether a rollback with that key has been made.
func (s *Sandbox) RolledBackBy(key string) bool {
	return key != "" && (s.LastKey == key || s.remembers("rollback", key))
}

// NotePause makes key, which may be empty, that of its last pause.
func (s *Sandbox) NotePause(key string) { s.replaceKey("pause", &s.PauseKey, key) }

// NoteResume is NotePause for a resume. Emptying ResumeKey forgets that one alone.
func (s *Sandbox) NoteResume(key string) { s.replaceKey("resume", &s.ResumeKey, key) }

// NoteRollback is NotePause for a rollback.
func (s *Sandbox) NoteRollback(key string) { s.replaceKey("rollback", &s.LastKey, key) }

// NoteIdleCall remembers the key of a pause that has found s paused, or of a resume that has found it live.
// Such a resume also ends the extra day of one that has run out its time to live in a lapsed run.
func (s *Sandbox) NoteIdleCall(key string) {
	if s.Paused() {
		s.remember("pause", key)
		return
	}
	s.remember("resume", key)
	if s.lapsed {
		s.RestartTTL()
	}
}

func (s *Sandbox) replaceKey(kind string, last *string, key string) {
	if *last != key {
		s.remember(kind, *last)
		*last = key
	}
}

func (s *Sandbox) remembers(kind, key string) bool {
	name := DeriveID(kind, key)
	return slices.ContainsFunc(s.earlierKeys, func(entry string) bool { return strings.HasPrefix(entry, name) })
}

func (s *Sandbox) remember(kind, key string) { s.rememberWith(kind, key, "") }

// rememberWith adds an entry, which is a name, a time and a note.
func (s *Sandbox) rememberWith(kind, key, note string) {
	if key == "" {
		return
	}
	kept := slices.Concat(s.earlierKeys, []string{DeriveID(kind, key) + timeKey(time.Now()) + note})
	for len(kept) > mostEarlierKeys || len(kept) > leastEarlierKeys && time.Since(timeIn(suffix(kept[0], "", nameLen), "")) > KeyMemory {
		kept = kept[1:]
	}
	s.earlierKeys = kept
}
