package clustertest

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Bucket is as much of S3 as the cluster uses, in memory.
type Bucket struct {
	mu sync.Mutex
	// dirs has the objects by directory, so that a large bucket lists a small one quickly.
	dirs map[string]map[string][]byte
}

// NewBucket returns an empty one, which is called "bucket".
func NewBucket() *Bucket { return &Bucket{dirs: map[string]map[string][]byte{}} }

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bucket"), "/")
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	if name == "" && r.Method == http.MethodGet {
		b.list(w, r)
		return
	}
	dir, _ := path.Split(name)
	b.mu.Lock()
	data, found := b.dirs[dir][name]
	switch {
	case name != "" && r.Method == http.MethodPut:
		if b.dirs[dir] == nil {
			b.dirs[dir] = map[string][]byte{}
		}
		b.dirs[dir][name] = body
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	case r.Method == http.MethodDelete:
		delete(b.dirs[dir], name)
		w.WriteHeader(http.StatusNoContent)
	}
	b.mu.Unlock()
	switch {
	case r.Method != http.MethodGet:
	case found && len(data) == 0 && r.Header.Get("Range") != "": // as S3 answers
		http.Error(w, "<Error><Code>InvalidRange</Code></Error>", http.StatusRequestedRangeNotSatisfiable)
	case found:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func (b *Bucket) list(w http.ResponseWriter, r *http.Request) {
	type object struct {
		Key          string
		Size         string
		LastModified time.Time
	}
	var page struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []object
	}
	prefix, after := r.URL.Query().Get("prefix"), r.URL.Query().Get("start-after")
	b.mu.Lock()
	for dir, objects := range b.dirs {
		if !strings.HasPrefix(dir, prefix) && !strings.HasPrefix(prefix, dir) {
			continue
		}
		for name, data := range objects {
			if strings.HasPrefix(name, prefix) && name > after {
				page.Contents = append(page.Contents, object{name, strconv.Itoa(len(data)), time.Now()})
			}
		}
	}
	b.mu.Unlock()
	slices.SortFunc(page.Contents, func(a, b object) int { return strings.Compare(a.Key, b.Key) })
	_ = xml.NewEncoder(w).Encode(page)
}
