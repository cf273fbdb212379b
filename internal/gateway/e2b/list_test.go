package e2b

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestALongListHasEachLastingRecordOnce(t *testing.T) {
	const lasting = 2500
	idOf := func(n int) string { return fmt.Sprintf("sb-%04d", n) }
	for name, change := range map[string]func(created map[string]int64, given []string){
		"Removals": func(created map[string]int64, given []string) {
			for _, id := range given {
				delete(created, id)
			}
		},
		"Additions": func(created map[string]int64, given []string) {
			for _, id := range given {
				created[id+"-new"] = lasting
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			created, times := map[string]int64{}, map[string]int{}
			for n := range lasting {
				created[idOf(n)] = int64(n * 7 % lasting)
			}
			read := func(req *api.ListRequest) (items []listed, end string, err error) {
				var ids []string
				for id := range created {
					if id > req.Page {
						ids = append(ids, id)
					}
				}
				if slices.Sort(ids); len(ids) > int(req.Limit) {
					ids, end = ids[:req.Limit], ids[req.Limit-1]
				}
				for _, id := range ids {
					items = append(items, newListed(time.Unix(created[id], 0), id, object{"id": id}))
				}
				return items, end, nil
			}
			for token, more := "", true; more; more = token != "" {
				w := httptest.NewRecorder()
				if err := page(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?nextToken="+token, nil), nil, read); err != nil {
					t.Fatal(err)
				}
				var items []struct{ ID string }
				if err := json.Unmarshal(w.Body.Bytes(), &items); err != nil {
					t.Fatal(err)
				}
				var given []string
				for _, item := range items {
					if times[item.ID]++; len(item.ID) == len(idOf(0)) {
						given = append(given, item.ID)
					}
				}
				change(created, given)
				token = w.Header().Get("X-Next-Token")
			}
			for n := range lasting {
				if times[idOf(n)] != 1 {
					t.Fatalf("%s is listed %d times", idOf(n), times[idOf(n)])
				}
			}
		})
	}
}
