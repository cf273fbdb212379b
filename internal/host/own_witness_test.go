package host

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// OP-3. Another member has been there for a minute.
func TestAKeptWitnessDeclaresOnlyALikelyRestore(t *testing.T) {
	for _, test := range []struct {
		other           ledger.Role
		witness         string
		age             time.Duration
		declares, stops bool
		running         bool
	}{
		{ledger.Host, "mark/0-9", time.Hour, true, false, false},
		{ledger.Host, "mark/7-9", time.Hour, false, true, false},
		{ledger.Janitor, "mark/7-9", time.Hour, true, false, false},
		{ledger.Janitor, "mark/0-9", time.Second, false, false, false},
		{ledger.Host, "mark/7-9", time.Second, false, false, false},
		{ledger.Host, "mark/0-9", time.Hour, false, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			records, err := ledger.OpenStore(ctx, kvtest.New())
			if err != nil {
				t.Fatal(err)
			}
			defer records.Close()
			other, err := records.Register(ctx, ledger.Member{Name: "other", Role: test.other})
			if test.running {
				runOne(t, records, other)
			}
			go records.KeepRenewing(ctx, other, func() (*api.Load, func(error)) { return nil, func(error) {} })
			time.Sleep(time.Minute)
			h, written := &Host{ledger: records, config: Config{Dir: t.TempDir()}}, time.Now().Add(-test.age)
			err = errors.Join(err, os.WriteFile(h.witnessFile(), []byte(records.ClusterID()+" "+test.witness), 0o600), os.Chtimes(h.witnessFile(), written, written))
			refusal := h.judgeKeptWitness(ctx)
			if mark, readErr := records.Guard.GetStoreMark(ctx); errors.Join(err, readErr) != nil || mark.Restored != test.declares || (refusal != nil) != test.stops {
				t.Errorf("%+v: declared: %v; %v", test, mark.Restored, errors.Join(err, readErr, refusal))
			}
		})
	}
}

func runOne(t *testing.T, records *ledger.Ledger, on *ledger.Incarnation) {
	upload, err := records.Uploads.OpenUpload(t.Context(), on)
	image := &ledger.Image{Name: "base"}
	image.Root.Manifest.Pack, image.Root.Packs = pack.ID{Upload: upload}, []pack.ID{{Upload: upload}}
	err = errors.Join(err, records.Commit(t.Context(), ledger.Commit{By: on, Upload: upload, Put: []ledger.Record{image}}))
	_, _, forkErr := records.Fork(t.Context(), "key", image, []*ledger.Sandbox{{Incarnation: on.ID}})
	if err := errors.Join(err, forkErr); err != nil {
		t.Fatal(err)
	}
}
