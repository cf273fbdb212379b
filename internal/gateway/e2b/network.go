package e2b

import (
	"net/http"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const allTraffic = "0.0.0.0/0"

type networkRules struct {
	AllowOut, DenyOut    []string
	AllowPublicTraffic   *bool
	AllowInternetAccess  *bool `json:"allow_internet_access"`
	ExposeLocalhostPorts *bool
	Rules, EgressProxy   map[string]any
	MaskRequestHost      string
	DNSServers           []string
	HTTPSPorts           []int
}

// network follows E2B: everything is allowed that is not denied, and AllowOut makes exceptions to what is.
func (n networkRules) network() (*api.Network, error) {
	if len(n.Rules)+len(n.EgressProxy)+len(n.MaskRequestHost)+len(n.DNSServers) > 0 {
		return nil, unsupported("network rules, egress proxies, DNS servers or masked hosts")
	}
	if len(n.HTTPSPorts) > 0 || n.ExposeLocalhostPorts != nil && !*n.ExposeLocalhostPorts {
		return nil, unsupported("ports that serve HTTPS, or hiding those on loopback")
	}
	network := &api.Network{Allow: n.AllowOut}
	if slices.Contains(n.DenyOut, allTraffic) || n.AllowInternetAccess != nil && !*n.AllowInternetAccess {
		return network, nil
	}
	if len(n.DenyOut) > 0 {
		return nil, unsupported("denying single addresses (deny " + allTraffic + ", and allow what is needed)")
	}
	_, names, err := network.Parse()
	if len(names) > 0 {
		return nil, invalid("allow_out has host names, so deny_out must have %s (ALL_TRAFFIC) to block all other traffic", allTraffic)
	}
	network.Open = true
	return network, err
}

func (h *Handler) setNetwork(w http.ResponseWriter, r *http.Request) error {
	var req networkRules
	_, box, err := h.open(r, &req)
	if err != nil {
		return err
	}
	network, err := req.network()
	if err == nil {
		_, err = client.Call(r.Context(), h.yard, h.yard.Yard.Update, &api.UpdateRequest{Target: box.Target(), Network: network})
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusNoContent, nil)
}
