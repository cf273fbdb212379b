package image

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/forkyard/forkyard/api"
)

// serveRegistry returns the address of one on loopback. intercept says whether it has answered a request for a manifest.
func serveRegistry(t *testing.T, intercept func(http.ResponseWriter) bool) string {
	blobs := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.Contains(r.URL.Path, "/manifests/") || !intercept(w) {
			blobs.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func pushVariants(t *testing.T, reference string, variants ...string) {
	var index v1.ImageIndex = empty.Index
	for _, variant := range variants {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{
			Add:        imageOfLayers(t, archive(t, file("which", "amd64 "+variant))),
			Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: platform.OS, Architecture: platform.Architecture, Variant: variant}},
		})
	}
	ref, err := name.ParseReference(reference)
	must(t, err)
	must(t, remote.WriteIndex(ref, index))
}

func pullError(t *testing.T, from Registries, reference string) error {
	r, _, err := from.Pull(t.Context(), reference, &Login{}, nil)
	if err == nil {
		must(t, r.Close())
	}
	return err
}

func TestOnlyAMissingImageIsNotFound(t *testing.T) {
	for name, c := range map[string]struct {
		code, times int32
		retryAfter  string
		want        api.Failure_Kind
	}{
		"missing":       {404, 99, "", api.NotFound},
		"private":       {401, 99, "", api.NotFound},
		"rate limit":    {429, 99, "", api.Unavailable},
		"long limit":    {429, 99, "3600", api.Unavailable},
		"a short limit": {429, 4, "1", 0},
		"failing":       {500, 99, "", api.Unavailable},
		"away":          {503, 99, "", api.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Int32
			reference := serveRegistry(t, func(w http.ResponseWriter) bool {
				if asked.Add(1) > c.times {
					return false
				}
				w.Header().Set("Retry-After", c.retryAfter)
				w.WriteHeader(int(c.code))
				return true
			}) + "/task"
			pushVariants(t, reference, "")
			err := pullError(t, Registries{}, reference)
			if api.KindOf(err) != c.want || c.retryAfter == "3600" && api.FailureOf(err).RetryAfter.AsDuration() == 0 {
				t.Errorf("got %v", api.FailureOf(err))
			}
		})
	}
}

func TestAnIndexGivesItsPlainestImage(t *testing.T) {
	reference := serveRegistry(t, func(http.ResponseWriter) bool { return false }) + "/task"
	for _, variants := range [][]string{{"v4", "v3", ""}, {"v4", "v3", "v2"}} {
		pushVariants(t, reference, variants...)
		img, err := importFrom(t, reference)
		must(t, err)
		img.expect(t, map[string]string{"which": "amd64 " + variants[2]})
	}
	pushVariants(t, reference, "v4")
	if err := pullError(t, Registries{}, reference); api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), "amd64/v4") {
		t.Errorf("an index with only amd64/v4 gives %v", err)
	}
}

func TestAPrivateRegistryMustBeAllowed(t *testing.T) {
	var asked atomic.Bool
	host := serveRegistry(t, func(http.ResponseWriter) bool { asked.Store(true); return false })
	pushVariants(t, host+"/task", "")
	for _, reference := range []string{host, strings.Replace(host, "127.0.0.1", "localhost", 1)} {
		err := pullError(t, Registries{OnlyPublic: true, Allowed: []string{"127.0.0.1:1"}}, reference+"/task")
		if api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), "--allow-registry "+reference) || asked.Load() {
			t.Errorf("%s gives %v", reference, err)
		}
	}
	must(t, pullError(t, Registries{OnlyPublic: true, Allowed: []string{host}}, host+"/task"))
}

// Nothing is sent here: these are the decisions alone.
func TestWhereAPullMayGo(t *testing.T) {
	public := Registries{OnlyPublic: true}.routeTo("registry.test")
	for addr, want := range map[string]bool{
		"192.0.2.1": true, "2001:db8::1": true, "10.0.0.1": false, "::ffff:10.0.0.1": false, "100.64.0.1": false, "fd00::1": false, "0.0.0.0": false, "::1": false,
	} {
		if err := public.check(netip.MustParseAddr(addr)); (err == nil) != want {
			t.Errorf("%s: %v", addr, err)
		}
	}
	for _, c := range []struct {
		url, allowed string
		want         bool
	}{
		{"https://registry.test", "", true}, {"http://registry.test", "registry.test", false},
		{"http://registry.test", "http://registry.test", true}, {"http://127.0.0.1", "", true},
	} {
		req := httptest.NewRequest(http.MethodGet, c.url, nil)
		req.Body, req.Header = nil, http.Header{"Authorization": {"Basic"}}
		route := Registries{Allowed: []string{c.allowed}}.routeTo("registry.test")
		route.proxied = &http.Transport{Proxy: http.ProxyURL(nil)}
		if _, err := route.transportFor(req); (err == nil) != c.want {
			t.Errorf("a login for %s, with %q allowed: %v", c.url, c.allowed, err)
		}
	}
}
