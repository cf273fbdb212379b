// Command slicestore serves what scripts/slice.py needs beside the real roles: one member of etcd, and an S3 store that counts
// its requests. It prints one line: the address of etcd, the store's URL for the hosts, and that for the janitor.
//
// The store is the one that FORKYARD_STORE names, if that is set, and otherwise a model in memory (model.go).
// etcd does not sync, as it shares the hosts' disk.
//
//	GET /_counts                 requests and bytes so far, by method, as JSON
//	GET /_slow?nodes=1&mib=1.5   caps that many of the model's nodes, and empties all their queues; mib=0 is no cap
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/scripts/internal/storefront"
)

// counter counts requests and bytes by their method. The janitor's are counted apart.
type counter struct {
	mu     sync.Mutex
	counts map[string]int64
}

func (c *counter) around(who string, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/_counts", func(w http.ResponseWriter, _ *http.Request) {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = json.NewEncoder(w).Encode(c.counts) // its caller notices
	})
	mux.Handle("/_slow", next)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		kind := who + " " + r.Method
		c.add(kind, 1)
		c.add(kind+" bytes", max(r.ContentLength, 0))
		defer func() { // a proxy panics if its caller has gone
			if r.Context().Err() != nil {
				c.add(kind+" abandoned", 1)
			}
		}()
		next.ServeHTTP(countedReply{w, c, kind + " bytes"}, r)
	})
	return mux
}

type countedReply struct {
	http.ResponseWriter
	counter *counter
	name    string
}

func (w countedReply) Write(p []byte) (int, error) {
	w.counter.add(w.name, int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func (c *counter) add(name string, n int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[name] += n
}

func main() {
	dir := flag.String("dir", "", "etcd's directory")
	nodes := flag.Int("nodes", 12, "the model's storage nodes")
	flag.Parse()
	etcd, err := embedded.Start(context.Background(), embedded.Config{Dir: *dir, NoSync: true})
	if err != nil {
		log.Fatal(err)
	}
	store, behind := os.Getenv("FORKYARD_STORE"), func(host string) http.Handler { return storefront.Proxy(host) }
	if store == "" {
		model := newModel(*nodes)
		store, behind = "s3://key:secret@first,second/bucket?tls=0", func(string) http.Handler { return model }
	}
	counts := &counter{counts: map[string]int64{}}
	words := []string{etcd.Endpoints()[0]}
	for _, who := range []string{"hosts", "janitor"} {
		url, err := storefront.Serve(store, func(host string) http.Handler { return counts.around(who, behind(host)) })
		if err != nil {
			log.Fatal(err)
		}
		words = append(words, url)
	}
	fmt.Println(strings.Join(words, " "))
	select {}
}
