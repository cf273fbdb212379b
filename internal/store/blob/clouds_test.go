package blob

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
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

// expressInMemory answers a session and a write, and opens no socket. It notes each request's host and the service in its signature.
type expressInMemory struct{ requests *[]string }

func (e expressInMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	scope, _, _ := strings.Cut(r.Header.Get("Authorization"), "/aws4_request")
	*e.requests = append(*e.requests, r.URL.Host+" "+path.Base(scope))
	const session = `<CreateSessionResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Credentials><AccessKeyId>a</AccessKeyId>` +
		`<SecretAccessKey>b</SecretAccessKey><SessionToken>c</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></CreateSessionResult>`
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(session)), Request: r}, nil
}

func TestADirectoryBucketsObjectsGoToItsZone(t *testing.T) {
	const bucket, zone = "name--usw2-az1--x-s3", "s3express-usw2-az1.us-west-2.amazonaws.com"
	const dualstack = "s3express-usw2-az1.dualstack.us-west-2.amazonaws.com"
	for host, want := range map[string]string{
		zone: zone, zone + ":443": zone, dualstack: dualstack,
		"s3express-control.us-west-2.amazonaws.com": zone, "s3.us-west-2.amazonaws.com": zone,
	} {
		var requests []string
		cfg, err := parseS3("key:secret@" + host + "/" + bucket)
		check(t, err)
		client, err := cfg.newClient(host, cfg.key, expressInMemory{&requests})
		check(t, err)
		_, err = client.PutObject(t.Context(), bucket, "packs/a", strings.NewReader("x"), 1, "", "", minio.PutObjectOptions{DisableContentSha256: true})
		check(t, err)
		want = bucket + "." + want + " s3express"
		if !slices.Equal(requests, []string{want, want}) {
			t.Errorf("for %s, the session and the write were %q", host, requests)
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
