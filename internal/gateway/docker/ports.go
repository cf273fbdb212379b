package docker

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// portBindings are by a container's port, such as "8000/tcp". A gateway only keeps them; a Proxy listens.
type portBindings map[string][]portBinding

type portBinding struct {
	HostIp, HostPort string //nolint:revive // Docker's spelling
}

func innerPort(name string) (uint16, bool) {
	port, err := strconv.ParseUint(strings.TrimSuffix(name, "/tcp"), 10, 16)
	return uint16(port), err == nil && port != 0
}

// check is for a create, in which a Proxy has filled in every address.
func (all portBindings) check(r *http.Request) error {
	if len(all) > 0 && r.Header.Get(api.DockerProxyHeader) == "" {
		return unsupportedOption("HostConfig.PortBindings", "except through `forkyard docker-proxy`")
	}
	for name, bindings := range all {
		if _, ok := innerPort(name); !ok {
			return unsupportedOption("HostConfig.PortBindings", name)
		}
		for _, b := range bindings {
			_, badAddress := netip.ParseAddr(b.HostIp)
			if _, ok := innerPort(b.HostPort); !ok || badAddress != nil {
				return api.Errorf(api.Invalid, "the port %s cannot be published at %.80q, port %.20q", name, b.HostIp, b.HostPort)
			}
		}
	}
	return nil
}

// published returns none for a container that is not running.
func (c *container) published(s state) portBindings {
	shown := shownOptions{PortBindings: portBindings{}}
	if s.running() {
		_ = json.Unmarshal([]byte(c.record.Labels[labelOptions]), &shown) // most containers have none
	}
	return shown.PortBindings
}

// listed gives them as a list of containers has them.
func (all portBindings) listed() []object {
	ports := []object{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		for _, b := range all[name] {
			inner, _ := innerPort(name)
			outer, _ := innerPort(b.HostPort)
			ports = append(ports, object{"IP": b.HostIp, "PrivatePort": inner, "PublicPort": outer, "Type": "tcp"})
		}
	}
	return ports
}
