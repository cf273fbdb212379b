package ledger

import (
	"slices"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestPagesOfManyFamiliesHaveEachSandboxOnce(t *testing.T) {
	f, labels := setUp(t), map[string]string{"run": "job"}
	var want []string
	for i := range 5 * familiesAtOnce {
		if i%7 == 0 { // two of these get the label later
			for _, s := range f.fork(3, Sandbox{})[1:] {
				s.Update(&api.UpdateRequest{Labels: labels})
				wantErr(t, "update", f.put(nil, s), nil)
				want = append(want, s.ID)
			}
			continue
		}
		size := 1 + i%5
		if i%100 == 1 {
			size = 300
		}
		forked := ids(f.fork(size, Sandbox{Labels: labels}))
		must(f.Destroy(f.ctx, forked[:i%2]))
		want = append(want, forked[i%2:]...)
	}
	slices.Sort(want)
	for _, limit := range []int{50, 333, DefaultPage, MaxPage} {
		var got []string
		for page, more := "", true; more; more = page != "" {
			found, next, err := f.ListSandboxes(f.ctx, labels, page, limit)
			wantErr(t, "listing", err, nil)
			got, page = append(got, ids(found)...), next
		}
		if !slices.Equal(got, want) {
			t.Errorf("pages of %d have %d sandboxes, and not the %d in order", limit, len(got), len(want))
		}
	}
}
