package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// A pause or a resume that has failed for good is answered too, so its key goes into the record, with the kind of the failure.

// NoteFailures is given those kinds by id. From then on, Declines fails for that call.
func (l *Ledger) NoteFailures(ctx context.Context, call, key string, kinds map[string]api.Failure_Kind) error {
	for ids := slices.Sorted(maps.Keys(kinds)); len(ids) > 0 && key != ""; {
		records, err := l.GetSandboxes(ctx, ids)
		if err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(s *Sandbox) bool { return s == nil || s.Destroyed || s.Declines(call, key, nil) != nil })
		commits := make([]Commit, len(records))
		for i, s := range records {
			s.rememberWith("failed "+call, key, strconv.Itoa(int(kinds[s.ID])))
			commits[i].Put = []Record{s}
		}
		ids = nil
		for i, err := range l.CommitEach(ctx, commits) {
			if errors.Is(err, ErrConflict) {
				ids = append(ids, records[i].ID)
			} else if err != nil && !errors.Is(err, ErrFull) { // then it does without the key
				return err
			}
		}
	}
	return nil
}

// Declines says why a try of a pause or a resume must leave s alone, if it must. labels are those that the call names.
func (s *Sandbox) Declines(call, key string, labels map[string]string) error {
	if !matches(s.Labels, labels) {
		return api.Errorf(api.NotFound, "sandbox %s no longer has those labels", s.ID)
	}
	if key == "" || len(s.earlierKeys) == 0 {
		return nil
	}
	name := DeriveID("failed "+call, key)
	i := slices.IndexFunc(s.earlierKeys, func(entry string) bool { return strings.HasPrefix(entry, name) })
	if i < 0 {
		return nil
	}
	kind, _ := strconv.ParseInt(suffix(s.earlierKeys[i], name, timeLen), 10, 32) // we wrote it
	if api.Failure_Kind(kind) == api.SandboxLost {
		return s.Lost("an earlier try of this " + call + " has found it so")
	}
	return api.Errorf(api.Failure_Kind(kind), "an earlier try of this %s has failed; make the call again, with a new key", call)
}
