// Package console is the gateway's web page. The page holds no data and loads
// nothing from elsewhere: it asks for the API key, and uses the public API.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"github.com/forkyard/forkyard/api"
)

// Path is where Handler must be served.
const Path = "/console/"

//go:embed static
var static embed.FS

// Yard is the part of the API that a survey reads.
type Yard interface {
	ListSandboxes(context.Context, *api.ListRequest) (*api.ListSandboxesResponse, error)
	ListSnapshots(context.Context, *api.ListRequest) (*api.ListSnapshotsResponse, error)
	ListImages(context.Context, *api.ListImagesRequest) (*api.ListImagesResponse, error)
}

// Handler serves the page, and behind guard a survey of the cluster.
func Handler(yard Yard, guard func(http.Handler) http.Handler) http.Handler {
	files, _ := fs.Sub(static, "static") // it is embedded
	page := http.StripPrefix(Path, http.FileServerFS(files))
	surveys := &surveyor{yard: yard}

	mux := http.NewServeMux()
	mux.HandleFunc(Path, func(w http.ResponseWriter, r *http.Request) {
		// Labels and terminal output come from untrusted code.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'")
		page.ServeHTTP(w, r)
	})
	mux.Handle(Path+"survey", guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(surveys.latest()) // the browser has gone
	})))
	return mux
}
