package api

import (
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"
)

// A host adds these headers to each request to a service. A request that is sent again has the same ids.
const (
	SandboxIDHeader = "Forkyard-Sandbox-Id"
	RequestIDHeader = "Forkyard-Request-Id"
)

const maxServices, maxServiceBytes = 16, 16 << 10

var (
	serviceName = regexp.MustCompile(`^([a-z0-9][a-z0-9-]{0,62}\.){0,3}[a-z][a-z0-9-]{0,62}$`)
	// hostsOwnHeaders cannot be given.
	hostsOwnHeaders = []string{SandboxIDHeader, RequestIDHeader, "Host", "Content-Length", "Transfer-Encoding", "Connection", "Upgrade"}
)

// CheckServices fails with Invalid unless a host could serve them all. No error shows a header's value, or a URL, which may have a password.
func CheckServices(services map[string]*Service) error {
	if len(services) > maxServices {
		return Errorf(Invalid, "a sandbox has at most %d services", maxServices)
	}
	if proto.Size(&Spec{Services: services}) > maxServiceBytes {
		return Errorf(Invalid, "services' names, URLs and headers may take at most %d bytes", maxServiceBytes)
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		if !serviceName.MatchString(name) || name == "localhost" || name == "sandbox" || strings.HasSuffix(name, ".localhost") {
			return Errorf(Invalid, "%.80q cannot be a service's name: use a host name in lower case, other than the sandbox's own", name)
		}
		if problem := services[name].problem(); problem != "" {
			return Errorf(Invalid, "the service %q %s", name, problem)
		}
	}
	return nil
}

func (s *Service) problem() string {
	u, err := url.Parse(s.GetUrl())
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return "needs a URL such as http://10.1.2.3:8000"
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return "has a port that is not between 1 and 65535"
	}
	if u.User != nil {
		return "has a login in its URL, which snapshots would keep: give an Authorization header instead"
	}
	if addr, err := netip.ParseAddr(u.Hostname()); strings.EqualFold(u.Hostname(), "localhost") || err == nil && (!addr.Is4() || !addr.IsGlobalUnicast()) {
		return "needs a name or an IPv4 address that is not loopback or link-local, as any host may send its requests"
	}
	for name, value := range s.Headers {
		switch {
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || slices.Contains(hostsOwnHeaders, http.CanonicalHeaderKey(name)):
			return "cannot have the header " + strconv.Quote(name[:min(len(name), 80)]) + " with that value"
		case value == "":
			return "needs a value for its header " + name + ". Snapshots keep none, so give the service again to a fork"
		}
	}
	return ""
}

// WithoutSecrets returns s, or a copy of it whose services' headers have no values.
func (s *Spec) WithoutSecrets() *Spec {
	public := s
	for name, service := range s.GetServices() {
		for header, value := range service.GetHeaders() {
			if value == "" {
				continue
			}
			if public == s {
				public = proto.CloneOf(s)
			}
			public.Services[name].Headers[header] = ""
		}
	}
	return public
}

// WithMoved returns a copy of s in which those of moved that it has are replaced, or s itself if that changes nothing.
// A service keeps its headers unless it is given some.
func (s *Spec) WithMoved(moved map[string]*Service) *Spec {
	next := s
	for name, to := range moved {
		old := s.GetServices()[name]
		if len(to.GetHeaders()) == 0 {
			to = &Service{Url: to.GetUrl(), Headers: old.GetHeaders()}
		}
		if old == nil || proto.Equal(old, to) {
			continue
		}
		if next == s {
			next = proto.CloneOf(s)
		}
		next.Services[name] = to
	}
	return next
}
