package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
)

// Registries says where a pull may go. No pull reaches a link-local address, where clouds have their metadata servers.
// The zero value is for one that a user makes from their own machine.
type Registries struct {
	// OnlyPublic keeps a pull, with its redirects and its login, from private addresses, unless its registry is in Allowed.
	OnlyPublic bool
	// Allowed has registries as references name them. Only one with http:// before it is sent a login over a network without TLS.
	Allowed []string
	// Mirrors has entries of the form REGISTRY=HOST[:PORT][/PATH]. A mirror is allowed, and is asked in its registry's place
	// by every pull that has no login of its own.
	Mirrors []string
	// Logins names a file like Docker's config.json, which is read for each pull. Without it, the logins are docker's or podman's.
	Logins string
}

const plainScheme = "http://"

// Check fails for an entry that names no registry, or logins that cannot be read.
func (r Registries) Check() error {
	for _, entry := range r.Allowed {
		if _, err := name.NewRegistry(strings.TrimPrefix(entry, plainScheme), name.StrictValidation); err != nil {
			return fmt.Errorf("--allow-registry: %q is not HOST, HOST:PORT, or either after %s", entry, plainScheme)
		}
	}
	for _, entry := range r.Mirrors {
		if _, _, ok := parseMirror(entry); !ok {
			return fmt.Errorf("--registry-mirror: %q is not like docker.io=mirror.example:5000/hub", entry)
		}
	}
	_, err := r.keychain()
	return err
}

// Pull is Registries.Pull for the zero value.
func Pull(ctx context.Context, reference string, login *Login, stored Stored) (io.ReadCloser, *api.Spec, error) {
	return Registries{}.Pull(ctx, reference, login, stored)
}

// Pull is Open for a registry's reference alone: it never reads a local image.
func (r Registries) Pull(ctx context.Context, reference string, login *Login, stored Stored) (io.ReadCloser, *api.Spec, error) {
	found, err := r.Find(ctx, reference, login)
	if err != nil {
		return nil, nil, err
	}
	return found.Open(stored)
}

// A Remote is a registry's image, whose layers have not been fetched.
type Remote struct {
	// Manifest is the digest of its manifest.
	Manifest string

	ref   name.Reference
	image v1.Image
}

// Find reads an image's manifest. The login may be nil.
func (r Registries) Find(ctx context.Context, reference string, login *Login) (Remote, error) {
	ref, err := name.ParseReference(strings.TrimPrefix(reference, "docker://"))
	if err != nil {
		return Remote{}, api.Errorf(api.NotFound, "%q is neither a file nor an image reference: %v", reference, err)
	}
	auth := remote.WithAuth(login)
	if login == nil {
		keychain, err := r.keychain()
		if err != nil {
			return Remote{}, err
		}
		auth = remote.WithAuthFromKeychain(keychain)
		if mirrored, ok := r.mirrored(ref); ok {
			ref, r.OnlyPublic = mirrored, false
		}
	}
	img, err := fetchImage(ref, remote.WithContext(ctx), remote.WithTransport(r.routeTo(ref.Context().RegistryStr())), auth)
	var digest v1.Hash
	if err == nil {
		digest, err = img.Digest()
	}
	return Remote{digest.String(), ref, pulledImage{img, ctx}}, whilePulling(ref, err)
}

// Open is as Registries.Open.
func (r Remote) Open(stored Stored) (io.ReadCloser, *api.Spec, error) {
	layers, spec, err := stackLayers(r.image, false, stored, func() {})
	return layers, spec, whilePulling(r.ref, err)
}

// FirstMissing returns the chain of the lowest large layer that Open would fetch, or "".
// If two images lack any large layer in common, on the same lower ones, this is the same for both.
func (r Remote) FirstMissing(stored Stored) (string, error) {
	layers, digests, err := layersOf(r.image)
	if err != nil {
		return "", whilePulling(r.ref, err)
	}
	chains := chainsOf(digests)
	for i := stored.count(chains); i < len(chains); i++ {
		if size, err := layers[i].Size(); err != nil || size >= leastChainBytes {
			return chains[i], whilePulling(r.ref, err)
		}
	}
	return "", nil
}

func whilePulling(ref name.Reference, err error) error {
	if err == nil {
		return nil
	}
	failure := registryFailure(err)
	failure.Message = fmt.Sprintf("pulling %s: %s", ref, failure.Message)
	return failure.Err()
}

func fetchImage(ref name.Reference, options ...remote.Option) (img v1.Image, err error) {
	found, err := remote.Get(ref, options...)
	if err != nil {
		return nil, err
	}
	if found.MediaType.IsIndex() {
		img, err = fetchFromIndex(found)
	} else {
		img, err = found.Image()
	}
	if err != nil {
		return nil, err
	}
	const maxConfig = 8 << 20 // it is read whole
	manifest, err := img.Manifest()
	if err != nil {
		return nil, err
	}
	if size := manifest.Config.Size; size < 0 || size > maxConfig {
		return nil, api.Errorf(api.Invalid, "the image's configuration claims %d bytes", size)
	}
	return img, nil
}

// highestVariant is the last that every host is taken to run. An image does not say where it is placed.
const highestVariant = "v2"

func fetchFromIndex(found *remote.Descriptor) (v1.Image, error) {
	index, err := found.ImageIndex()
	if err != nil {
		return nil, err
	}
	images, err := plainestImages(index)
	if err != nil {
		return nil, err
	}
	first := images[0]
	if first.variant() > highestVariant {
		return nil, api.Errorf(api.Invalid, "its plainest image is for %s, which not every processor runs; if all your hosts do, name it by its digest, %s", first.Platform, first.Digest)
	}
	return first.index.Image(first.Digest)
}

// registryFailure is NotFound only if the registry says so, or has no address. What may pass is Unavailable, as that is not scored.
func registryFailure(err error) *api.Failure {
	failure := api.FailureOf(err)
	failure.Message = strings.ToValidUTF8(failure.Message, "?")
	if answer, ok := errors.AsType[*transport.Error](err); ok && failure.Kind == api.Unavailable {
		switch code := answer.StatusCode; {
		case code == http.StatusNotFound, code == http.StatusUnauthorized, code == http.StatusForbidden: // Docker Hub says 401 of a name that it lacks
			failure.Kind = api.NotFound
		case code/100 == 4 && code != http.StatusTooManyRequests && code != http.StatusRequestTimeout:
			failure.Kind = api.Invalid
		}
	} else if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.IsNotFound || errors.Is(err, remote.ErrSchema1) {
		failure.Kind = api.NotFound
	}
	return failure
}

// A route makes the requests of one pull.
type route struct {
	registry            string
	private, plainLogin bool
	// direct checks each address that it dials. A proxy is the operator's own, and may be anywhere.
	direct, proxied *http.Transport
}

func (r Registries) routeTo(registry string) *route {
	isIt := func(prefix string) bool {
		return slices.ContainsFunc(r.Allowed, func(entry string) bool { return strings.EqualFold(entry, prefix+registry) })
	}
	usual := remote.DefaultTransport.(*http.Transport)
	t := &route{registry: registry, plainLogin: isIt(plainScheme), direct: usual.Clone(), proxied: usual.Clone()}
	t.direct.ResponseHeaderTimeout, t.proxied.ResponseHeaderTimeout = answerTimeout, answerTimeout
	t.private = !r.OnlyPublic || t.plainLogin || isIt("")
	t.direct.DialContext = (&net.Dialer{Timeout: 30 * time.Second, Control: func(_, address string, _ syscall.RawConn) error {
		to, _ := netip.ParseAddrPort(address) // what is no address is not public
		return t.check(to.Addr())
	}}).DialContext
	return t
}

// cloudRanges are private though package netip does not say so: RFC 6598, and Azure's own services.
var cloudRanges = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("168.63.129.16/32")}

func (t *route) check(to netip.Addr) error {
	to = to.Unmap()
	isPublic := to.IsGlobalUnicast() && !to.IsPrivate() && !slices.ContainsFunc(cloudRanges, func(r netip.Prefix) bool { return r.Contains(to) })
	switch {
	case to.IsLinkLocalUnicast():
		return api.Errorf(api.Invalid, "a registry cannot be at a link-local address")
	case !isPublic && !t.private:
		return api.Errorf(api.Invalid, "it leads to a private address; an operator allows that with the gateway's --allow-registry %s", t.registry)
	}
	return nil
}

// longestWait is how long one request waits, in all, for a registry that says when to come back. After that its caller is told to.
const longestWait = 30 * time.Second

func (t *route) RoundTrip(req *http.Request) (*http.Response, error) {
	return download(req, t.send)
}

func (t *route) send(req *http.Request) (*http.Response, error) {
	via, err := t.transportFor(req)
	if err != nil {
		return nil, err
	}
	for waited := time.Duration(0); ; {
		res, err := via.RoundTrip(req)
		if err != nil || req.Body != nil || res.StatusCode != http.StatusTooManyRequests && res.StatusCode != http.StatusServiceUnavailable {
			return res, err
		}
		seconds, _ := strconv.ParseUint(res.Header.Get("Retry-After"), 10, 16)
		wait := time.Duration(seconds) * time.Second
		if wait == 0 { // the library then backs off by itself
			return res, nil
		}
		res.Body.Close()
		if waited += wait; waited > longestWait {
			message := fmt.Sprintf("the registry answers %d, and asks for a wait of %v", res.StatusCode, wait)
			return nil, (&api.Failure{Kind: api.Unavailable, Message: message, RetryAfter: durationpb.New(longestWait)}).Err()
		}
		select {
		case <-time.After(wait):
		case <-req.Context().Done():
			return nil, req.Context().Err()
		}
	}
}

// transportFor fails for a request that must not be made.
func (t *route) transportFor(req *http.Request) (*http.Transport, error) {
	host := req.URL.Hostname()
	literal, _ := netip.ParseAddr(host) // a name is no loopback address
	hasLogin := req.Header.Get("Authorization") != "" || req.Body != nil
	if req.URL.Scheme != "https" && hasLogin && !t.plainLogin && host != "localhost" && !literal.IsLoopback() {
		return nil, api.Errorf(api.Invalid, "its login would cross the network without TLS; to send it so, give --allow-registry %s%s", plainScheme, t.registry)
	}
	if proxy, err := t.proxied.Proxy(req); proxy == nil || err != nil {
		return t.direct, err
	}
	addrs, _ := net.DefaultResolver.LookupNetIP(req.Context(), "ip", host) // it may be only the proxy that can look names up
	var refusal error
	for _, addr := range addrs {
		refusal = cmp.Or(refusal, t.check(addr))
	}
	return t.proxied, refusal
}
