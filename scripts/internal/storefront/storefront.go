// Package storefront puts servers on loopback in front of an S3 store.
package storefront

import (
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// Serve starts a server for each of a store's endpoints, and returns the URL to use in place of the store's.
// The process exits if one of them fails.
func Serve(store string, handlerFor func(endpoint string) http.Handler) (string, error) {
	theirs := blob.Hosts(store)
	if len(theirs) == 0 || !strings.Contains(store, "tls=0") {
		return "", errors.New("the store must be an s3:// URL with tls=0")
	}
	var ours []string
	for _, endpoint := range theirs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		ours = append(ours, listener.Addr().String())
		server := &http.Server{Handler: handlerFor(endpoint), ReadHeaderTimeout: time.Minute}
		go func() { log.Fatal(server.Serve(listener)) }()
	}
	return strings.Replace(store, strings.Join(theirs, ","), strings.Join(ours, ","), 1), nil
}

// Proxy passes requests on to an endpoint of a store.
func Proxy(endpoint string) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", endpoint, r.In.Host // which is signed
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true},
		ErrorLog:  log.New(io.Discard, "", 0), // every hedged request that loses is cancelled
	}
}
