package clustertest

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Bucket is as much of S3 as the cluster uses, in memory.
type Bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// NewBucket returns an empty one, which is called "bucket".
func NewBucket() *Bucket { return &Bucket{objects: map[string][]byte{}} }

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bucket"), "/")
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	b.mu.Lock()
	data, found := b.objects[name]
	switch {
	case name == "" && r.Method == http.MethodGet:
		defer b.mu.Unlock()
		b.listLocked(w, r)
		return
	case name != "" && r.Method == http.MethodPut:
		b.objects[name] = body
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	case r.Method == http.MethodDelete:
		delete(b.objects, name)
		w.WriteHeader(http.StatusNoContent)
	}
	b.mu.Unlock()
	switch {
	case r.Method != http.MethodGet:
	case found:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func (b *Bucket) listLocked(w http.ResponseWriter, r *http.Request) {
	type object struct {
		Key          string
		Size         string
		LastModified time.Time
	}
	var page struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []object
	}
	query := r.URL.Query()
	for _, name := range slices.Sorted(maps.Keys(b.objects)) {
		if strings.HasPrefix(name, query.Get("prefix")) && name > query.Get("start-after") {
			page.Contents = append(page.Contents, object{name, strconv.Itoa(len(b.objects[name])), time.Now()})
		}
	}
	_ = xml.NewEncoder(w).Encode(page)
}
