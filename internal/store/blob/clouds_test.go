package blob

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTheRegionIsTheHostsOwn(t *testing.T) {
	t.Setenv("AWS_REGION", "of-the-machine")
	for url, want := range map[string]string{
		"s3.eu-west-1.amazonaws.com/b":                    "eu-west-1",
		"s3.dualstack.ap-south-1.amazonaws.com:443/b":     "ap-south-1",
		"s3express-usw2-az1.us-west-2.amazonaws.com/b":    "us-west-2",
		"s3.eu-west-1.amazonaws.com/b?region=of-the-link": "of-the-link",
		"ceph.example:7480/b":                             "of-the-machine",
	} {
		if cfg, err := parseS3(url); cfg.region != want {
			t.Errorf("%s is in %s: %v", url, cfg.region, err)
		}
	}
}

// The server has the rules of AWS's "Differences for directory buckets", and fails once in the middle.
func TestADirectoryBucketIsListed(t *testing.T) {
	const count = 2*listPage + 500
	var failed atomic.Bool
	host := gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		from, _ := strconv.Atoi(query.Get("continuation-token"))
		switch {
		case !query.Has("list-type"):
		case query.Has("start-after") || !strings.HasSuffix(query.Get("prefix"), "/"):
			http.Error(w, "<Error><Code>InvalidRequest</Code></Error>", http.StatusBadRequest)
		case from > 0 && !failed.Swap(true):
			w.WriteHeader(http.StatusInternalServerError)
		default:
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", from+listPage < count, from+listPage)
			for i := from; i < min(from+listPage, count); i++ {
				fmt.Fprintf(w, "<Contents><Key>packs/%c%d</Key><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", "ba"[i%2], i)
			}
			fmt.Fprint(w, "</ListBucketResult>")
		}
		return true
	})
	s, err := Open(t.Context(), "s3://key:secret@"+host+"/yard--usw2-az1--x-s3?tls=0")
	check(t, err)
	for prefix, want := range map[string]int{"packs/": count, "packs/a": count / 2} {
		if got := len(names(t, s, prefix)); got != want {
			t.Errorf("%q: listed %d, want %d", prefix, got, want)
		}
	}
}

func TestAnEncryptedStoreWithoutChecksumsIsReadBack(t *testing.T) {
	data := randomBytes(1000)
	for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusNotImplemented} {
		var readBack sync.Map
		s := openHosts(t, gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut {
				readBack.Store(r.URL.Path, true)
				return false
			}
			w.Header().Set("ETag", `"5f3a"`)
			if r.Header.Get("X-Amz-Checksum-Crc32c") != "" {
				w.Header().Set("X-Amz-Checksum-Crc32c", "b3RoZXI=")
				w.WriteHeader(status)
			}
			return true
		}))
		for _, name := range []string{"a", "b", "c"} {
			check(t, s.Put(t.Context(), name, data))
			if _, ok := readBack.Load("/bucket/" + name); !ok {
				t.Errorf("with %d for a checksum, %s was acknowledged without proof", status, name)
			}
		}
	}
}

func TestWhatABatchLeavesIsDeletedSingly(t *testing.T) {
	const partly = "<DeleteResult><Deleted><Key>a</Key></Deleted><Error><Key>b</Key><Code>InternalError</Code></Error></DeleteResult>"
	for reply, status := range map[string]int{partly: 200, "": 200, "<html/>": 200, "<Error/>": 501, "<Error><Code>InvalidArgument</Code></Error>": 400} {
		var deleted sync.Map
		s := openHosts(t, gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
			switch r.Method {
			case http.MethodPost:
				w.WriteHeader(status)
				fmt.Fprint(w, reply)
			case http.MethodDelete:
				deleted.Store(r.URL.Path, true)
				w.WriteHeader(http.StatusNoContent)
			}
			return true
		}))
		check(t, DeleteAll(t.Context(), s, []string{"a", "b", "c"}))
		for name, want := range map[string]bool{"a": reply != partly, "b": true, "c": true} {
			if _, got := deleted.Load("/bucket/" + name); got != want {
				t.Errorf("after %q, %s was deleted singly: %v", reply, name, got)
			}
		}
	}
}
