// Command distant stands on loopback in front of an S3 store, and adds a delay to each request, as a cloud's store has.
// It reads the store's URL from FORKYARD_STORE, and prints the one to use in its place.
// A GET of /_reads at any of its addresses gives the number of reads of packs so far, and their bytes.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/scripts/internal/storefront"
)

var reads, readBytes atomic.Int64

func main() {
	delay := flag.Duration("delay", 30*time.Millisecond, "what to add to each request")
	flag.Parse()
	url, err := storefront.Serve(os.Getenv("FORKYARD_STORE"), func(host string) http.Handler { return delayed(host, *delay) })
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(url)
	select {}
}

func delayed(host string, delay time.Duration) http.Handler {
	proxy := storefront.Proxy(host)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method == http.MethodGet && strings.Contains(r.Request.URL.Path, "/packs/") {
			reads.Add(1)
			readBytes.Add(max(r.ContentLength, 0))
		}
		return nil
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
