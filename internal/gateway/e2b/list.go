package e2b

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// sortedRun is how many records are read and sorted at once. E2B lists by age
// and our ledger by id, so the order holds only within each run of this many.
const sortedRun = 1000

// listed is one item of a list, with a key that sorts by age.
type listed struct {
	key, id string
	value   object
}

func newListed(created time.Time, id string, value object) listed {
	return listed{fmt.Sprintf("%020d%s", created.UnixNano(), id), id, value}
}

// A runReader returns the wanted items among one run of records, and the id at which that ends, which is empty for the last.
type runReader func(*api.ListRequest) (items []listed, end string, err error)

// again returns what now lies between the ids of a run that was read before. Records may have come and gone since.
func (read runReader) again(labels map[string]string, run, end string) (all []listed, err error) {
	for {
		items, next, err := read(&api.ListRequest{Labels: labels, Limit: sortedRun, Page: run})
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(items, func(item listed) bool { return end != "" && item.id > end })...)
		if run = next; next == "" || end != "" && next >= end {
			return all, nil
		}
	}
}

// page answers with the next items of a list. Its token holds the last key that was given, and both ends of that key's run.
func page(w http.ResponseWriter, r *http.Request, labels map[string]string, read runReader) error {
	query := r.URL.Query()
	limit, _ := strconv.Atoi(query.Get("limit"))
	if limit <= 0 {
		limit = 100
	}
	token, err := base64.RawURLEncoding.DecodeString(query.Get("nextToken"))
	if err != nil {
		return invalid("nextToken is not one of ours")
	}
	after, run, _ := strings.Cut(string(token), " ")
	run, end, _ := strings.Cut(run, " ")
	direction := -1
	if query.Get("order") == "asc" {
		direction = 1
	}
	values := []object{}
	for {
		var items []listed
		if after == "" {
			items, end, err = read(&api.ListRequest{Labels: labels, Limit: sortedRun, Page: run})
		} else {
			items, err = read.again(labels, run, end)
		}
		if err != nil {
			return err
		}
		slices.SortFunc(items, func(a, b listed) int { return direction * cmp.Compare(a.key, b.key) })
		for _, item := range items {
			if after != "" && direction*cmp.Compare(item.key, after) <= 0 {
				continue
			}
			if len(values) == limit {
				w.Header().Set("X-Next-Token", base64.RawURLEncoding.EncodeToString([]byte(after+" "+run+" "+end)))
				return reply(w, http.StatusOK, values)
			}
			values, after = append(values, item.value), item.key
		}
		if run, after = end, ""; end == "" {
			return reply(w, http.StatusOK, values)
		}
	}
}

func (h *Handler) list(w http.ResponseWriter, r *http.Request) error {
	query, labels := r.URL.Query(), map[string]string{}
	wanted, err := url.ParseQuery(query.Get("metadata"))
	if err != nil {
		return invalid("the metadata filter cannot be read: %v", err)
	}
	// The SDKs escape each key and value once more.
	for key := range wanted {
		labels[unescape(key)] = unescape(wanted.Get(key))
	}
	states := strings.Join(query["state"], ",")
	if r.URL.Path == "/sandboxes" {
		states = "running"
	}
	since, _ := time.Parse(time.RFC3339Nano, query.Get("startedAfter"))
	return page(w, r, labels, func(req *api.ListRequest) (items []listed, next string, err error) {
		res, err := client.Call(r.Context(), h.yard, h.yard.Yard.ListSandboxes, req)
		for _, box := range res.GetSandboxes() {
			if !isLost(box) && box.Labels[labelHelper] == "" && !box.Created.AsTime().Before(since) &&
				(states == "" || strings.Contains(states, stateOf(box))) &&
				(!query.Has("template") || imageName(query.Get("template")) == templateOf(box)) {
				items = append(items, newListed(box.Created.AsTime(), box.Id, summary(box)))
			}
		}
		return items, res.GetNextPage(), err
	})
}

func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}
