package ledger

import (
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The files that are salvaged after a crash belong to the lost sandbox's record: Failed has their root, and Running holds
// their packs. So they go when it is resumed or destroyed, and nobody has to delete them.

// NoteSalvage sets how the salvage of a sandbox that has Failed stands. root is zero unless it has succeeded.
func (s *Sandbox) NoteSalvage(salvage *api.Salvage, root snapshot.Root) {
	s.Failed = proto.CloneOf(s.Failed)
	if s.Failed.Salvage = salvage; salvage.By == "" { // until then it needs what the sandbox ran on
		s.Running = root.Packs
	}
	if !root.IsZero() {
		salvage.Digest, salvage.Root = root.Digest().String(), mustMarshal(encodeRoot(root))
	}
}

// Salvaged returns the root that NoteSalvage was given.
func (s *Sandbox) Salvaged() (snapshot.Root, error) {
	var m recordpb.Root
	p := kv.Pair{Key: s.key(), Value: s.Failed.GetSalvage().GetRoot(), Rev: 1}
	if err := unmarshal(p, &m); err != nil {
		return snapshot.Root{}, err
	}
	return decodeRoot(p, &m)
}

// NoteSalvageTaken says that the loss of the present generation ends with its salvaged files.
func (s *Sandbox) NoteSalvageTaken() { s.remember("salvage", strconv.FormatUint(s.Generation, 10)) }

// TookSalvageOf reports whether that was said of a generation, for as long as a call's key is remembered.
func (s *Sandbox) TookSalvageOf(generation uint64) bool {
	return s.remembers("salvage", strconv.FormatUint(generation, 10))
}

// CheckRecovery fails if another call has recovered s since a resume's caller saw it, and not in the way that this one asks for.
func (s *Sandbox) CheckRecovery(req *api.HostBatch) error {
	seen, how := req.Generations[s.ID], ""
	switch {
	case seen == 0 || seen >= s.Generation || s.ResumedBy(req.Key):
		return nil
	case req.Salvaged && (!s.TookSalvageOf(seen) || s.Generation > seen+1):
		how = "its salvaged files may be gone"
	case !req.Salvaged && s.TookSalvageOf(seen):
		how = "it has its files alone"
	default:
		return nil
	}
	message := "sandbox " + s.ID + " has been recovered by another call, and " + how + "; resume it, without `salvaged`, to carry on from there"
	return (&api.Failure{Kind: api.SandboxLost, Message: message, Saved: s.Saved}).Err()
}

// salvageOffer is what a loss says of the salvage, as a field and in words.
func (s *Sandbox) salvageOffer() (*api.Salvage, string) {
	salvage := s.Failed.GetSalvage()
	if salvage == nil || salvage.Failure != "" {
		return nil, ""
	}
	return &api.Salvage{Digest: salvage.Digest}, ", or with `salvaged` gives it its files as they were"
}
