// Command distant stands on loopback in front of an S3 store, and adds a delay to each request, as a cloud's store has.
// It reads the store's URL from FORKYARD_STORE, and prints the one to use in its place.
// A GET of /_reads at any of its addresses gives the number of reads of packs so far, and their bytes.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

var reads, readBytes atomic.Int64

func main() {
	delay := flag.Duration("delay", 30*time.Millisecond, "what to add to each request")
	flag.Parse()
	store := os.Getenv("FORKYARD_STORE")
	hosts := blob.Hosts(store)
	if len(hosts) == 0 || !strings.Contains(store, "tls=0") {
		log.Fatal("FORKYARD_STORE must be an s3:// URL with tls=0")
	}
	var ours []string
	failed := make(chan error)
	for _, host := range hosts {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			log.Fatal(err)
		}
		ours = append(ours, listener.Addr().String())
		go func() {
			failed <- (&http.Server{Handler: delayed(host, *delay), ReadHeaderTimeout: time.Minute}).Serve(listener)
		}()
	}
	fmt.Println(strings.Replace(store, strings.Join(hosts, ","), strings.Join(ours, ","), 1))
	log.Fatal(<-failed)
}

func delayed(host string, delay time.Duration) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", host, r.In.Host // which is signed
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true},
		ErrorLog:  log.New(io.Discard, "", 0), // every hedged request that loses is cancelled
		ModifyResponse: func(r *http.Response) error {
			if r.Request.Method == http.MethodGet && strings.Contains(r.Request.URL.Path, "/packs/") {
				reads.Add(1)
				readBytes.Add(max(r.ContentLength, 0))
			}
			return nil
		},
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/_reads" {
			_, _ = fmt.Fprintln(w, reads.Load(), readBytes.Load())
			return
		}
		time.Sleep(delay)
		proxy.ServeHTTP(w, r)
	})
}
