package api

import (
	"fmt"
	"testing"
)

func TestNetworkParse(t *testing.T) {
	ranges, names, err := (&Network{Allow: []string{"192.0.2.7", "10.1.2.3/8", "PyPI.org.", "*.example.org", "model"}}).Parse()
	if got, want := fmt.Sprint(ranges, names, err), "[192.0.2.7/32 10.0.0.0/8] [pypi.org *.example.org model] <nil>"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for _, entry := range []string{"", "*", "a.*.org", "10.0.0.256", "10.0.0.0/33", "https://pypi.org", "pypi.org:443"} {
		if _, _, err := (&Network{Allow: []string{entry}}).Parse(); KindOf(err) != Invalid {
			t.Errorf("%q gives %v", entry, err)
		}
	}
}

func TestNetworkCommon(t *testing.T) {
	open := &Network{Open: true}
	list := func(entries ...string) *Network { return &Network{Allow: entries} }
	for _, c := range []struct {
		a, b *Network
		want string
	}{
		{nil, open, "false []"},
		{open, open, "true []"},
		{open, list("a.org"), "false [a.org]"},
		{list("a.org", "b.org"), list("b.org", "c.org"), "false [b.org]"},
	} {
		for _, common := range []*Network{c.a.Common(c.b), c.b.Common(c.a)} {
			if got := fmt.Sprint(common.Open, common.Allow); got != c.want {
				t.Errorf("%v and %v have %s in common, want %s", c.a, c.b, got, c.want)
			}
		}
	}
}
