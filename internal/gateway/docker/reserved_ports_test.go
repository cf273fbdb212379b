package docker

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// CON-8. Among 600 ports that are drawn and given back, two are all but certain to be the same.
func TestEachCreatedContainerKeepsItsPortUntilItStarts(t *testing.T) {
	var p Proxy
	ports := map[string]bool{}
	for range 600 {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"HostConfig": {"PortBindings": {"80/tcp": [{}]}}}`))
		var body struct {
			HostConfig struct{ PortBindings portBindings }
		}
		if err := p.chooseAddresses(r); err != nil {
			t.Fatal(err)
		}
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
			t.Fatal(err)
		}
		ports[body.HostConfig.PortBindings["80/tcp"][0].HostPort] = true
	}
	if len(ports) != 600 {
		t.Errorf("600 containers have %d ports", len(ports))
	}
	for port := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:"+port)
		if err != nil {
			t.Fatal(err)
		}
		p.reserved.release(port)
		listener.Close()
	}
}
